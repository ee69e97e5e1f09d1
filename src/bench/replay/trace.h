// The trace format of `fta-bench replay` and of the scheduling simulator; see docs/benchmarks.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <map>
#include <string>
#include <vector>

#include "common/config.h"
#include "common/result.h"

namespace fta::bench {

// A file that is on tape, and only there, before the clock starts.
struct Preload {
  int64_t line_number = 0;  // From 1; seeds the content.
  std::string path;         // Canonical.
  int64_t size = 0;
  int64_t tape = 0;
};

BOOST_DEFINE_ENUM_CLASS(OperationKind, put, recall, get, delete_paths, delete_prefix, set_drives_up, kill)

struct Operation {
  int64_t line_number = 0;  // From 1; seeds the content of a put.
  double time_s = 0;
  OperationKind kind = OperationKind::put;
  std::string user;
  std::vector<std::string> paths;  // Canonical and distinct. Exactly one for put, get and delete_prefix.
  int64_t size = 0;                // put
  int drive_count = 0;             // set_drives_up
  Role role = Role::buffer;        // kill
  double restart_after_s = 0;      // kill
};

struct Trace {
  std::map<std::string, std::string> settings;  // The header's keys and their defaults, as values of `--set`.
  int64_t preload_capacity_bytes = 0;           // Zero: tape_capacity_bytes.
  std::vector<Preload> preloads;                // In the order written.
  std::vector<Operation> operations;            // In time order; ties keep the order written.

  bool has_faults() const;

  // Overrides a key of the header. `assignment` is KEY=VALUE.
  Status apply_assignment(const std::string& assignment);
};

// Accepts CRLF, a byte order mark and blank lines. An error is invalid_argument and starts with "line N: ".
Result<Trace> parse_trace(std::istream& input);
Result<Trace> load_trace(const std::filesystem::path& path);

}  // namespace fta::bench
