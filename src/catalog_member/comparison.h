// Finds damage to a catalog member's PostgreSQL files, through SQL connections alone. Pages are read through the
// server's buffers, so damage to the file under a cached page is found once that page has been evicted.
#pragma once

#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "catalog_member/difference.h"
#include "common/result.h"

namespace fta::catalog_member {

// libpq's keywords for a superuser's connection to the database `fta` of one member.
using ConnectionParameters = std::map<std::string, std::string>;

struct PassOptions {
  int thread_count = 1;   // Each thread has one connection to each member.
  double duty_cycle = 1;  // The fraction of its time for which each thread has a query running.
  // For check_member_structure: set it if compare_members also covers the member. Checking an index against its table
  // holds one snapshot throughout, which delays vacuum on a primary and replay on a standby. If set, that check is left
  // out for tables above 64 MiB.
  bool is_compared = false;
};

struct Comparison {
  // Set if that member's own PostgreSQL reported corruption or an I/O error, or persistently fails a query that the
  // other member answers. The pass then ends early.
  std::optional<std::string> first_damage;
  std::optional<std::string> second_damage;
  Difference difference;  // Empty unless the members persistently differ.
  // The files and tapes that the differing rows refer to, on either member, in ascending order. The pass ends after a
  // million files.
  std::vector<int64_t> file_ids;
  std::vector<int64_t> tape_ids;
  int64_t row_count = 0;  // Compared.
};

// Creates the extensions amcheck, pageinspect and pg_visibility, if they are missing. It does not wait for a standby.
// Without them, compare_members leaves out index pages, and check_member_structure uses plain scans only.
Status install_extensions(const ConnectionParameters& primary, const std::stop_token& stop);

// Compares the visible rows of all tables, the sequences, the index pages and the transaction statuses of two members,
// which can be under writes. Each is a primary or a hot standby, and both must be on one WAL history. Fails with
// `unavailable` if a member does not answer, does not replay up to the other's position, or differs and has learnt of a
// new timeline during the pass. Writes no row, but commits empty local transactions on a primary. Two standbys leave
// out a table that unfinished DDL has locked.
Result<Comparison> compare_members(const ConnectionParameters& first, const ConnectionParameters& second,
                                   const PassOptions& options, const std::stop_token& stop);

// Reads every table and index of one primary or hot standby, and checks that each index and visibility map agrees with
// its table, and pg_xact with the commit timestamps. Returns a description of the damage, if there is any. Fails with
// `unavailable` if the check could not finish.
Result<std::optional<std::string>> check_member_structure(const ConnectionParameters& member,
                                                          const PassOptions& options, const std::stop_token& stop);

}  // namespace fta::catalog_member
