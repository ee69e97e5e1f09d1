#include "bench/replay/load_generator.h"

#include <spdlog/spdlog.h>

#include "bench/replay/operator_actions.h"
#include "bench/replay/put_flow.h"
#include "bench/replay/read_flow.h"
#include "common/clock.h"
#include "launcher/cluster.h"

namespace fta::bench {
namespace {

void finish_operation(LoadRun& run, const Operation& operation, const Status& status) {
  if (!status) return run.fail_items(operation, status.error());
  run.finish_item(operation);
}

// The root itself cannot be deleted, so its children are.
Status delete_directory(client::Client& client, const std::string& path, const client::CallOptions& options) {
  if (path != "/") return client.delete_entry(path, true, options);
  const auto delete_child = [&](const catalog::Entry& child) {
    const Status status = client.delete_entry("/" + child.name, true, options);
    return !status && status.error().code == ErrorCode::not_found ? Status() : status;
  };
  return client.list_directory(path, delete_child, options);
}

Status send_delete(LoadRun& run, const Operation& deletion) {
  const Testbed& testbed = run.get_testbed();
  const client::CallOptions options = run.make_call_options(deletion, deletion.kind);
  const double start_s = get_monotonic_s();
  testbed.history.record_start(deletion, start_s);
  if (deletion.kind == OperationKind::delete_paths) {
    for (const std::string& path : FTA_TRY(testbed.client.delete_files(deletion.paths, options)).not_found) {
      testbed.history.check_absence(path, {start_s, get_monotonic_s()}, "a delete", &deletion);
    }
  } else if (Status status = delete_directory(testbed.client, deletion.paths.front(), options); !status) {
    if (status.error().code != ErrorCode::not_found) return status;
    testbed.history.check_directory_absence(deletion, {start_s, get_monotonic_s()});
  }
  testbed.history.record_acknowledgement(deletion, get_monotonic_s());
  run.record_delete(deletion);
  return {};
}

void kill_and_restart(LoadRun& run, const Operation& kill) {
  const Result<std::string> name = kill_busiest_node(run.get_testbed(), kill.role);
  if (!name) return run.fail_items(kill, name.error());
  if (name->empty()) {
    spdlog::warn("line {}: every {} node is already down", kill.line_number, get_name(kill.role));
    return run.finish_item(kill);
  }
  spdlog::info("killed {} for {:g} s", *name, kill.restart_after_s);
  run.get_testbed().recorder.add_count("killed_nodes");
  run.get_kill_pool().schedule_task(get_monotonic_s() + kill.restart_after_s, [&run, &kill, name = *name] {
    spdlog::info("restarting {}", name);
    finish_operation(run, kill, launcher::start_node(run.get_testbed().directory, name));
  });
}

void schedule_operation(LoadRun& run, PutFlow& puts, ReadFlow& reads, const Operation& operation) {
  const double due_s = run.get_due_s(operation);
  switch (operation.kind) {
    case OperationKind::put:
      return run.get_put_pool(operation).schedule_task(due_s, [&] { puts.send_put(operation); });
    case OperationKind::recall:
      return run.get_poll_pool(operation).schedule_task(due_s, [&] { reads.send_recall(operation); });
    case OperationKind::get:
      return run.get_read_pool(operation).schedule_task(due_s, [&] { reads.send_get(operation); });
    case OperationKind::delete_paths:
    case OperationKind::delete_prefix:
      return run.get_delete_pool(operation).schedule_task(
          due_s, [&] { finish_operation(run, operation, send_delete(run, operation)); });
    case OperationKind::set_drives_up:
      return run.get_drive_pool().schedule_task(due_s, [&] {
        spdlog::info("setting {} drives up", operation.drive_count);
        finish_operation(run, operation,
                         set_drives_up(run.get_testbed(), operation.drive_count, run.make_call_options()));
      });
    case OperationKind::kill:
      return run.get_kill_pool().schedule_task(due_s, [&] { kill_and_restart(run, operation); });
  }
}

}  // namespace

Result<LoadOutcome> generate_load(const Testbed& testbed, std::span<const Operation> operations) {
  LoadRun run(testbed, operations, FTA_TRY(UserTokens::create(testbed.authority, operations)));
  PutFlow puts(run);
  ReadFlow reads(run);
  for (const Operation& operation : operations) schedule_operation(run, puts, reads, operation);
  LoadOutcome outcome = run.wait_for_outcome();
  if (testbed.stop.stop_requested()) return make_error(ErrorCode::cancelled, "interrupted");
  return outcome;
}

}  // namespace fta::bench
