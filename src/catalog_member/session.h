// One thread's queries to one member.
#pragma once

#include "catalog/connection.h"
#include "catalog_member/comparison.h"
#include "common/json.h"

namespace fta::catalog_member {

// Connects on demand. Not thread-safe.
class Session {
 public:
  static constexpr double kQueryTimeoutS = 30;

  Session(ConnectionParameters parameters, std::stop_token stop);

  // Returns the first value of the result, or "" for none or null. Has the errors of Connection::execute_sql, and
  // `timeout` if the member did not answer in `timeout_s` or a stop was requested. Only a `corrupt` that recurs is
  // evidence of damage.
  Result<std::string> query_text(const std::string& sql, double timeout_s = kQueryTimeoutS);

  // Returns the rows of `sql`, whose column names are the fields of Row.
  template <class Row>
  Result<std::vector<Row>> query_rows(const std::string& sql) {
    return parse_json<std::vector<Row>>(
        FTA_TRY(query_text(fmt::format("SELECT coalesce(json_agg(result), '[]') FROM ({}) result", sql))));
  }

  // Waits until every change that an earlier query of `source` saw is visible in this session. Fails with `timeout` if
  // the member stops advancing before that.
  Status catch_up_with(Session& source);

  // Returns the error of the last query, if it failed.
  const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  Result<bool> is_standby();
  Status wait_for_replay(Session& source);
  Status wait_for_commits(Session& standby);
  Status wait_until_empty(const std::string& backlog_sql, std::string_view description);

  ConnectionParameters parameters_;
  std::stop_token stop_;
  std::unique_ptr<catalog::Connection> connection_;
  std::optional<Error> last_error_;
};

}  // namespace fta::catalog_member
