// Finds damage to a catalog member's PostgreSQL files, through SQL connections alone.
#pragma once

#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "common/result.h"

namespace fta::catalog_member {

// libpq's keywords for a superuser's connection to the database `fta` of one member.
using ConnectionParameters = std::map<std::string, std::string>;

struct PassOptions {
  int thread_count = 1;
  double duty_cycle = 1;  // The fraction of its time for which each thread has a query running.
};

struct Comparison {
  // Set if that member's own PostgreSQL reported corruption or an I/O error. The pass then ends early.
  std::optional<std::string> first_damage;
  std::optional<std::string> second_damage;
  // Empty unless the members persistently differ. Names the first relations and blocks, for an operator.
  std::string difference;
  // The files and tapes that the differing rows refer to, on either member.
  std::vector<int64_t> file_ids;
  std::vector<int64_t> tape_ids;
  int64_t row_count = 0;  // Compared.
};

// Compares the visible rows of all tables of two members, which can be under writes. Each is a primary or a hot
// standby, and both must be on one WAL history. Fails with `unavailable` if a member does not answer, or does not
// replay up to the other's position. Writes no row.
Result<Comparison> compare_members(const ConnectionParameters& first, const ConnectionParameters& second,
                                   const PassOptions& options, const std::stop_token& stop);

// Reads every table and index of one primary or hot standby, and checks that each index agrees with its table. Returns
// a description of the damage, if there is any. Fails with `unavailable` if the check could not finish.
Result<std::optional<std::string>> check_member_structure(const ConnectionParameters& member,
                                                          const PassOptions& options, const std::stop_token& stop);

}  // namespace fta::catalog_member
