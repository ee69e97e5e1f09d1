#include "bench/control_plane/command.h"

#include <spdlog/spdlog.h>

#include "bench/control_plane/measures.h"
#include "common/clock.h"
#include "launcher/cluster.h"

namespace fta::control_bench {
namespace {

constexpr double kStallTimeoutS = 120;
constexpr int64_t kBlankTapeCount = 1000;

Status measure_audit(const Run& run, const FileSets&) {
  const double start_s = get_monotonic_s();
  const AuditOutcome audit = FTA_TRY(run.client.run_audit(false));
  if (!audit.is_complete || !audit.violations.empty()) {
    return make_error(ErrorCode::corrupt, "the audit failed: {}", format_json(audit));
  }
  print_figure("audit_s", get_monotonic_s() - start_s);
  return {};
}

struct Measure {
  std::string name;
  std::function<Status(const Run&, const FileSets&)> run;
  bool is_default = true;
};

// In the order in which they run: the deletes remove the files that the others use.
const std::vector<Measure>& get_measures() {
  static const std::vector<Measure> measures = {
      {"load", load_file_sets},
      {"lookup", measure_lookups},
      {"queue", [](const Run& run, const FileSets& sets) { return measure_recalls(run, "bulk", {sets.campaign}, 0); },
       false},
      {"recall-tenth",
       [](const Run& run, const FileSets& sets) {
         return measure_recalls(run, "recall_tenth", {sets.campaign.get_prefix(0.1)}, run.options.window_s);
       }},
      {"recall",
       [](const Run& run, const FileSets& sets) {
         return measure_recalls(run, "recall", {sets.campaign}, run.options.window_s,
                                run.config.settings.schedulers > 1);
       }},
      {"recall-skewed",
       [](const Run& run, const FileSets& sets) {
         // The hot tapes are queued first, or older queues would keep them from being mounted.
         return measure_recalls(run, "recall_skewed", {sets.hot, sets.campaign.get_prefix(0.5)}, run.options.window_s);
       }},
      {"put", [](const Run& run, const FileSets&) { return measure_puts(run); }},
      {"delete-directory",
       [](const Run& run, const FileSets& sets) {
         return measure_delete(run, "delete_directory", {sets.campaign}, false);
       }},
      {"delete-list",
       [](const Run& run, const FileSets& sets) {
         const double fraction =
             static_cast<double>(sets.hot.get_file_count()) / static_cast<double>(sets.rest.get_file_count());
         return measure_delete(run, "delete_list", {sets.hot, sets.rest.get_prefix(std::min(1.0, fraction))}, true);
       }},
      {"audit", measure_audit}};
  return measures;
}

Status print_peak_memory(const Run& run) {
  for (const Role role : {Role::buffer, Role::tape, Role::scheduler}) {
    double max_bytes = 0;
    for (const auto& sample : FTA_TRY(scrape_metric(run, role, "fta_process_peak_resident_bytes"))) {
      max_bytes = std::max(max_bytes, sample.second);
    }
    print_figure(fmt::format("peak_{}_memory_mib", get_name(role)), max_bytes / (1 << 20));
  }
  return {};
}

Status run_measures(const Options& options, bool is_new_cluster, const std::stop_token& stop) {
  const ClusterConfig config = FTA_TRY(launcher::read_cluster_config(options.directory));
  const FileSets sets = FTA_TRY(plan_file_sets(options, config.settings.tape_copies));
  const auto authority = FTA_TRY(auth::TokenAuthority::load(config));
  client::Client client(FTA_TRY(client::load_client_options(options.directory)));
  catalog::Catalog catalog(config);
  bench::Recorder recorder;
  const bench::Trace empty_trace;
  bench::History history(empty_trace, recorder);
  const Run run{{options.directory, config, *authority, client, catalog, history, recorder, kStallTimeoutS, stop},
                options};
  for (const Measure& measure : get_measures()) {
    const bool is_selected =
        options.measures.empty() ? measure.is_default : std::ranges::count(options.measures, measure.name) > 0;
    if (!is_selected && !(is_new_cluster && measure.name == "load")) continue;
    spdlog::info("Measuring {}", measure.name);
    FTA_TRY(measure.run(run, sets));
  }
  return print_peak_memory(run);
}

}  // namespace

CLI::App* add_command(CLI::App& app, Options& options) {
  CLI::App* command = app.add_subcommand("control-plane", "Measure queueing, recall, PUT and delete with tiny files");
  std::vector<std::string> names;
  for (const Measure& measure : get_measures()) names.push_back(measure.name);
  command->option_defaults()->always_capture_default();
  command->add_option("measures", options.measures, "Default: all but queue")->check(CLI::IsMember(names));
  command->add_option("--dir", options.directory, "A new directory, or that of a running cluster")->required();
  command->add_option("--set", options.assignments, "KEY=VALUE for a new cluster")->allow_extra_args(false);
  const auto add_number = [&](const std::string& name, auto& value, const std::string& description) {
    command->add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  add_number("--files", options.file_count, "Files to load");
  add_number("--bulk-files", options.bulk_file_count, "Files to queue and to delete; default: half, at most 5 million");
  add_number("--tapes", options.tape_count, "Tapes to load, over all copies");
  add_number("--window-s", options.window_s, "Duration of each measurement of the recall rate");
  add_number("--put-duration-s", options.put_duration_s, "Duration of the PUT measure");
  add_number("--clients", options.client_count, "Concurrent PUTs and lookups");
  return command;
}

Status run_command(const Options& options, const std::stop_token& stop) {
  if (launcher::read_cluster_config(options.directory)) {
    if (!options.assignments.empty()) return make_error(ErrorCode::invalid_argument, "--set needs a new --dir");
    return run_measures(options, false, stop);
  }
  launcher::UpOptions up{.directory = options.directory,
                         .assignments = {"drives=400", "tape_servers=8", "mount_s=3", "unmount_s=1", "full_locate_s=1",
                                         "catalog_shared_buffers_bytes=4GiB", "catalog_max_wal_bytes=4GiB",
                                         fmt::format("tapes={}", options.tape_count + kBlankTapeCount)}};
  up.assignments.insert(up.assignments.end(), options.assignments.begin(), options.assignments.end());
  FTA_TRY(launcher::start_cluster(up));
  Status status = run_measures(options, true, stop);
  FTA_TRY(launcher::stop_cluster(options.directory));
  return status;
}

}  // namespace fta::control_bench
