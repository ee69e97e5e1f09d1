#include "bench/replay/trace.h"

#include <algorithm>
#include <fstream>
#include <unordered_set>

#include "common/json.h"
#include "common/path.h"
#include "common/settings.h"

namespace fta::bench {
namespace {

constexpr int kTraceVersion = 1;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr ErrorCode kInvalid = ErrorCode::invalid_argument;

template <class T>
Result<T> get_member(const json::object& line, const char* name) {
  const json::value* member = line.if_contains(name);
  if (member == nullptr) return make_error(kInvalid, "{} is missing", name);
  Result<T> value = from_json<T>(*member);
  if (!value) return make_error(kInvalid, "{}: {}", name, value.error().message);
  if constexpr (std::is_arithmetic_v<T>) {
    if (*value < 0) return make_error(kInvalid, "{} must not be negative, but is {}", name, *value);
  }
  return value;
}

Result<std::string> get_path(const json::object& line) {
  return normalize_path(FTA_TRY(get_member<std::string>(line, "path")));
}

Result<std::vector<std::string>> get_distinct_paths(const json::object& line) {
  std::vector<std::string> paths;
  std::unordered_set<std::string> seen_paths;
  for (const std::string& spelling : FTA_TRY(get_member<std::vector<std::string>>(line, "paths"))) {
    std::string path = FTA_TRY(normalize_path(spelling));
    if (seen_paths.insert(path).second) paths.push_back(std::move(path));
  }
  return paths;
}

Status parse_header(const json::object& line, Trace& trace) {
  if (!line.contains("version")) return make_error(kInvalid, "expected the header, with version and cluster");
  const int version = FTA_TRY(get_member<int>(line, "version"));
  if (version != kTraceVersion) return make_error(kInvalid, "version is {}, expected {}", version, kTraceVersion);
  const json::value cluster = FTA_TRY(get_member<json::value>(line, "cluster"));
  if (!cluster.is_object()) return make_error(kInvalid, "cluster: expected an object");
  trace.settings = {{"flush_s", "0.1"}, {"reclaim_deadline_s", "600"}, {"libraries", "2"}};
  for (const auto& [key, value] : cluster.get_object()) {
    std::string text = value.is_string() ? std::string(value.get_string()) : json::serialize(value);
    if (value.is_double()) text = fmt::to_string(value.get_double());
    FTA_TRY(trace.apply_assignment(std::string(key) + "=" + text));
  }
  return {};
}

Result<Operation> parse_operation(const json::object& line, const std::string& name) {
  static const std::map<std::string, OperationKind> kKinds = {{"put", OperationKind::put},
                                                              {"recall", OperationKind::recall},
                                                              {"get", OperationKind::get},
                                                              {"delete", OperationKind::delete_paths},
                                                              {"delete_prefix", OperationKind::delete_prefix},
                                                              {"set_drives_up", OperationKind::set_drives_up},
                                                              {"kill", OperationKind::kill}};
  if (!kKinds.contains(name)) return make_error(kInvalid, "unknown op {}", format_json(name));
  Operation operation{.time_s = FTA_TRY(get_member<double>(line, "t")), .kind = kKinds.at(name)};
  if (operation.kind == OperationKind::set_drives_up) {
    operation.drive_count = FTA_TRY(get_member<int>(line, "count"));
    return operation;
  }
  if (operation.kind == OperationKind::kill) {
    operation.role = FTA_TRY(get_member<Role>(line, "role"));
    operation.restart_after_s = FTA_TRY(get_member<double>(line, "restart_after_s"));
    return operation;
  }
  operation.user = FTA_TRY(get_member<std::string>(line, "user"));
  if (operation.user.empty() || !is_printable_text(operation.user)) {
    return make_error(kInvalid, "user must be a non-empty name without control characters");
  }
  if (operation.kind == OperationKind::recall || operation.kind == OperationKind::delete_paths) {
    operation.paths = FTA_TRY(get_distinct_paths(line));
  } else {
    operation.paths.push_back(FTA_TRY(get_path(line)));
  }
  if (operation.kind == OperationKind::put) operation.size = FTA_TRY(get_member<int64_t>(line, "size"));
  return operation;
}

Status parse_line(std::string_view text, int64_t line_number, Trace& trace) {
  const json::value value = FTA_TRY(parse_json(text));
  if (!value.is_object()) return make_error(kInvalid, "expected an object");
  const json::object& line = value.get_object();
  if (trace.settings.empty()) return parse_header(line, trace);
  const std::string name = FTA_TRY(get_member<std::string>(line, "op"));
  if (name == "preload") {
    Preload preload{.line_number = line_number};
    preload.path = FTA_TRY(get_path(line));
    preload.size = FTA_TRY(get_member<int64_t>(line, "size"));
    preload.tape = FTA_TRY(get_member<int64_t>(line, "tape"));
    trace.preloads.push_back(std::move(preload));
  } else {
    trace.operations.push_back(FTA_TRY(parse_operation(line, name)));
    trace.operations.back().line_number = line_number;
  }
  return {};
}

Status check_preloads_distinct(const std::vector<Preload>& preloads) {
  std::unordered_set<std::string_view> paths(preloads.size());
  for (const Preload& preload : preloads) {
    if (!paths.insert(preload.path).second) {
      return make_error(kInvalid, "line {}: {} is already preloaded", preload.line_number, preload.path);
    }
  }
  return {};
}

}  // namespace

bool Trace::has_faults() const {
  return std::ranges::any_of(operations, [](const Operation& entry) { return entry.kind == OperationKind::kill; });
}

Status Trace::apply_assignment(const std::string& assignment) {
  const size_t separator = assignment.find('=');
  const std::string key = assignment.substr(0, separator);
  const std::string value = separator == std::string::npos ? "" : assignment.substr(separator + 1);
  if (key == "preload_capacity_bytes") {
    const double capacity_bytes = FTA_TRY(parse_quantity(key, value));
    if (capacity_bytes < 0 || capacity_bytes > 1e18) {
      return make_error(ErrorCode::invalid_argument, "{} is {}, expected 0 to 1e18", key, value);
    }
    preload_capacity_bytes = static_cast<int64_t>(capacity_bytes);
    return {};
  }
  Settings parsed_settings;
  FTA_TRY(fta::apply_assignment(parsed_settings, assignment));
  settings[key] = value;
  return {};
}

Result<Trace> parse_trace(std::istream& input) {
  Trace trace;
  int64_t line_number = 0;
  for (std::string text; std::getline(input, text);) {
    if (++line_number == 1 && text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    const Status status = parse_line(text, line_number, trace);
    if (!status) return make_error(kInvalid, "line {}: {}", line_number, status.error().message);
  }
  if (input.bad()) return make_error(kInvalid, "line {}: cannot be read", line_number + 1);
  if (trace.settings.empty()) return make_error(kInvalid, "line 1: the trace is empty");
  FTA_TRY(check_preloads_distinct(trace.preloads));
  std::ranges::stable_sort(trace.operations, {}, &Operation::time_s);
  return trace;
}

Result<Trace> load_trace(const std::filesystem::path& path) {
  std::ifstream input(path);
  if (!input) return make_system_error("open", path.string());
  Result<Trace> trace = parse_trace(input);
  if (!trace) return make_error(kInvalid, "{}: {}", path.string(), trace.error().message);
  return trace;
}

}  // namespace fta::bench
