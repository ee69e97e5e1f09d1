// Applies the steps of test_simulator_rules.py, given as one line of JSON input, to the simulator's catalog. Prints
// the files of each claim and the tape of each recall.
#include <fmt/format.h>

#include <iostream>

#include "bench/simulator/model_catalog.h"
#include "common/json.h"

namespace fta::simulator {
namespace {

struct Step {
  std::string action;  // put, claim or recall.
  double time_s = 0;
  std::string path;
  TapeId tape_id;  // Of the claim's mount.
  std::vector<TapeId> written_tape_ids;
  std::vector<TapeId> loaded_tape_ids;
  std::vector<catalog::LibraryCost> library_costs;
  catalog::ClaimArchiveJobs claim;
  FTA_FIELDS(Step, action, time_s, path, tape_id, written_tape_ids, loaded_tape_ids, library_costs, claim)
};

constexpr int kTapeCount = 6;
constexpr int64_t kFileBytes = 100;

void set_conditions(ModelCatalog& model, const Step& step) {
  model.now_s = step.time_s;
  model.apply_decisions({.library_costs = step.library_costs});
  model.write_tapes.clear();
  for (int id = 1; id <= kTapeCount; ++id) {
    ModelTape& tape = model.get_tape(TapeId{id});
    tape.is_loaded = std::ranges::count(step.loaded_tape_ids, TapeId{id}) > 0;
    tape.mount_kind.reset();
    if (std::ranges::count(step.written_tape_ids, TapeId{id}) == 0) continue;
    tape.mount_kind = catalog::MountKind::write;
    model.write_tapes.insert(&tape);
  }
}

std::vector<int64_t> claim_and_record(ModelCatalog& model, const Step& step) {
  const catalog::ClaimArchiveJobs& request = step.claim;
  Claim claim{.max_bypass_s = request.max_bypass_s,
              .size = {request.min_bytes, request.max_bytes, request.max_batch_bytes, request.batch_bytes_per_s},
              .tape_free_bytes = request.tape_free_bytes};
  const std::vector<size_t> indexes = model.claim_jobs(model.get_tape(step.tape_id), claim);
  model.record_segments(model.get_tape(step.tape_id), {indexes.begin(), indexes.end()});
  for (const size_t index : indexes) {
    if (model.get_file(index).is_archived) model.buffer.remove_file(index);
  }
  return {indexes.begin(), indexes.end()};
}

std::vector<std::vector<int64_t>> run_steps(const std::vector<Step>& steps) {
  Settings settings;
  settings.tapes = kTapeCount;
  ModelCatalog model(settings, {});
  std::map<std::string, size_t> file_indexes;
  std::vector<std::vector<int64_t>> results;
  for (const Step& step : steps) {
    set_conditions(model, step);
    if (step.action == "put") {
      FTA_CHECK(model.put_file(step.path, kFileBytes));
      file_indexes.emplace(step.path, file_indexes.size());
    } else if (step.action == "claim") {
      results.push_back(claim_and_record(model, step));
    } else {
      model.recall_files("user", {step.path});
      results.push_back({model.get_file(file_indexes.at(step.path)).recall_job.value().key});
    }
  }
  return results;
}

}  // namespace
}  // namespace fta::simulator

int main() {
  std::string line;
  std::getline(std::cin, line);
  const auto steps = fta::parse_json<std::vector<fta::simulator::Step>>(line);
  fmt::print("{}\n", fta::format_json(fta::simulator::run_steps(steps.value())));
}
