// One thread's sessions to the two members of a comparison.
#pragma once

#include <array>

#include "catalog_member/session.h"

namespace fta::catalog_member {

struct MemberPair {
  std::array<Session, 2> sessions;

  // Runs `query` in both sessions, even if it fails in the first.
  template <class Query, class Value = typename std::invoke_result_t<Query, Session&>::value_type>
  Result<std::array<Value, 2>> query_both(const Query& query) {
    std::array results{query(sessions[0]), query(sessions[1])};
    std::array<Value, 2> values;
    for (const size_t index : {0, 1}) values[index] = FTA_TRY(std::move(results[index]));
    return values;
  }

  Result<std::array<std::string, 2>> query_texts(const std::string& sql) {
    return query_both([&](Session& session) { return session.query_text(sql); });
  }

  template <class Row>
  Result<std::array<std::vector<Row>, 2>> query_rows(const std::string& sql) {
    return query_both([&](Session& session) { return session.query_rows<Row>(sql); });
  }

  // Returns the error of the member's last query, if it is corruption, or a rejection while the other member answers:
  // a damaged system catalog can cause any error.
  std::optional<std::string> get_damage(size_t index) const {
    const std::optional<Error>& error = sessions[index].get_last_error();
    if (!error) return {};
    const bool is_sole_rejection = error->code == ErrorCode::internal && !sessions[1 - index].get_last_error();
    return error->code == ErrorCode::corrupt || is_sole_rejection ? std::optional(error->message) : std::nullopt;
  }

  // Waits until each member shows every change that the other one showed before the call.
  Status synchronize_members() {
    FTA_TRY(sessions[0].catch_up_with(sessions[1]));
    return sessions[1].catch_up_with(sessions[0]);
  }
};

}  // namespace fta::catalog_member
