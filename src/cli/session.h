// What every command that talks to a cluster receives.
#pragma once

#include <optional>

#include "cli/format.h"
#include "cli/progress.h"
#include "client/client.h"

namespace fta::cli {

struct Session {
  client::Client& client;
  bool is_json = false;
  std::optional<double> timeout_s;  // --timeout.

  // Options for an upload or a download, which retries for longer than other calls and reports why it waits.
  client::CallOptions make_transfer_options(Progress& progress, int64_t file_size = INT64_MAX) const;

  // Calls `poll` at growing intervals until it returns true. Fails with `timeout` after --timeout, if that is set.
  Status wait_until(std::string_view description, const std::function<Result<bool>()>& poll) const;

  // Prints structs as JSON or as a table.
  template <class Row>
  Status print_rows(const Result<std::vector<Row>>& rows) const {
    if (!rows) return tl::unexpected(rows.error());
    fmt::print("{}", is_json ? format_json(*rows) + '\n' : format_table(to_json(*rows).as_array()));
    return {};
  }

  void print_outcome(const json::value& outcome, std::string_view text) const {
    fmt::print("{}\n", is_json ? json::serialize(outcome) : text);
  }
};

// For an operation on this machine, whose ENOSPC or EIO must not pass for the archive's retryable errors.
template <class T>
Result<T> mark_as_local(Result<T> result) {
  if (!result && result.error().is_retryable()) result.error().code = ErrorCode::internal;
  return result;
}

}  // namespace fta::cli
