#include "cli/command_set.h"

#include <boost/algorithm/string.hpp>

#include "common/path.h"
#include "common/settings.h"
#include "http/message.h"

namespace fta::cli {
namespace {

constexpr double kDefaultTimeoutS = 20;  // Outlasts a catalog failover.
constexpr double kMinAttemptTimeoutS = 5;

std::string get_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : boost::trim_copy(std::string(value));
}

}  // namespace

CommandSet::CommandSet(CLI::App& app) {
  app.add_option("--dir", directory_, "The directory of a cluster on this machine")->type_name("DIR");
  app.add_flag("--json", is_json_, "Print JSON");
  app.add_option("--timeout", timeout_s_, "How long to retry and to wait, such as 30s or 2h")
      ->transform(make_unit_parser("timeout_s"))
      ->type_name("DURATION");
  app.footer(
      "Every command takes --dir DIR, --json and --timeout DURATION. Without --dir, FTA_ENDPOINT (URLs, separated\n"
      "by commas) and BEARER_TOKEN select the cluster. Exit status: 0 success, 1 failure, 2 usage, 75 try again.");
  app.fallthrough()->require_subcommand(1);
}

CLI::App& CommandSet::add_group(CLI::App& parent, std::string name, std::string description) {
  return *parent.add_subcommand(std::move(name), std::move(description))->require_subcommand(1);
}

CLI::App& CommandSet::add_local_command(CLI::App& parent, std::string name, std::string description,
                                        std::function<Status()> run) {
  return *parent.add_subcommand(std::move(name), std::move(description))->callback([this, run = std::move(run)] {
    outcome_ = run();
  });
}

CLI::App& CommandSet::add_command(CLI::App& parent, std::string name, std::string description,
                                  std::function<Status(const Session&)> run) {
  return add_local_command(parent, std::move(name), std::move(description), [this, run = std::move(run)]() -> Status {
    client::ClientOptions options = FTA_TRY(mark_as_local(find_cluster()));
    options.timeout_s = timeout_s_.value_or(kDefaultTimeoutS);
    if (timeout_s_ > 0)
      options.attempt_timeout_s = std::clamp(*timeout_s_, kMinAttemptTimeoutS, options.attempt_timeout_s);
    client::Client client(std::move(options));
    return run({client, is_json_, timeout_s_});
  });
}

const std::string& CommandSet::get_directory() const {
  if (directory_.empty()) throw CLI::RequiredError("--dir");
  return directory_;
}

Result<client::ClientOptions> CommandSet::find_cluster() const {
  if (!directory_.empty()) return client::load_client_options(directory_);
  client::ClientOptions options{.token = get_environment("BEARER_TOKEN"), .ca_file = get_environment("FTA_CA_FILE")};
  boost::split(options.endpoints, get_environment("FTA_ENDPOINT"), boost::is_any_of(", "));
  std::erase(options.endpoints, "");
  if (options.endpoints.empty() || options.token.empty()) {
    throw CLI::ValidationError("No cluster is selected: pass --dir DIR, or set FTA_ENDPOINT and BEARER_TOKEN");
  }
  for (std::string& endpoint : options.endpoints) {
    boost::trim_right_if(endpoint, boost::is_any_of("/"));
    if (const auto url = http::parse_url(endpoint); !url)
      throw CLI::ValidationError("FTA_ENDPOINT", url.error().message);
  }
  return options;
}

CLI::Validator make_path_normalizer() {
  return {[](std::string& path) -> std::string {
            const auto normalized = normalize_path(path);
            if (!normalized) return normalized.error().message;
            path = *normalized;
            return "";
          },
          ""};
}

CLI::Validator make_unit_parser(const std::string& key) {
  return {[key](std::string& text) -> std::string {
            const Result<double> quantity = parse_quantity(key, text);
            if (!quantity) return quantity.error().message;
            if (*quantity < 0) return "expected a value that is not negative, got " + text;
            text = key.ends_with("_bytes") ? fmt::format("{:.0f}", *quantity) : fmt::format("{}", *quantity);
            return "";
          },
          ""};
}

}  // namespace fta::cli
