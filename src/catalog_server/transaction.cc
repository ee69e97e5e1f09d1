#include "catalog_server/transaction.h"

namespace fta::catalog_server {
namespace {

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> parts;
  while (!text.empty()) {
    const std::string& part = parts.emplace_back(text.substr(0, text.find(separator)));
    text.remove_prefix(std::min(text.size(), part.size() + 1));
  }
  return parts;
}

const char* format_boolean(bool value) { return value ? "t" : "f"; }

}  // namespace

Result<Commit> execute_transaction(catalog::Connection& connection, const Batch& batch,
                                   const TransactionOptions& options, const catalog::AbandonCheck& should_abandon) {
  if (batch.get_lane() == catalog::Lane::utility) {
    FTA_TRY(connection.execute_sql("RESET ALL", {}, should_abandon));  // Undoes fta.apply_settings.
    const std::string value = FTA_TRY(connection.execute_sql(batch.calls.front().request, {}, should_abandon));
    return Commit{.responses = {value.empty() ? "null" : value}};
  }
  std::string requests;
  for (const Call& call : batch.calls) requests.append(requests.empty() ? "[" : ",").append(call.request);
  requests += ']';
  const std::string lock_timeout = fmt::format("{:.0f}ms", 1000 * options.lock_timeout_s);
  const std::vector<const char*> parameters{batch.get_function().c_str(), requests.c_str(),
                                            format_boolean(options.requires_standby),
                                            format_boolean(options.is_replicated), lock_timeout.c_str()};
  const std::string text =
      FTA_TRY(connection.execute_prepared("SELECT fta.serve_batch($1, $2, $3, $4, $5)", parameters, should_abandon));

  // The topics, and then the JSON array of execute_batch, each of whose parts ends in one delimiter. PostgreSQL writes
  // no tab into JSON.
  std::vector<std::string> parts = split_text(text, '\t');
  if (parts.size() != batch.calls.size() + 2) {
    return make_error(ErrorCode::unavailable, "outcome unknown: {} returned {} parts for {} requests",
                      batch.get_function(), parts.size(), batch.calls.size());
  }
  Commit commit{.lsn = options.is_replicated ? std::stoll(parts[1].substr(1)) : 0, .topics = split_text(parts[0], ',')};
  commit.responses.assign(std::move_iterator(parts.begin() + 2), std::move_iterator(parts.end()));
  for (std::string& response : commit.responses) response.pop_back();
  return commit;
}

bool has_met_conflict(const catalog::Connection& connection) {
  return connection.get_sql_state() == "55P03" || connection.get_sql_state().starts_with("40");
}

}  // namespace fta::catalog_server
