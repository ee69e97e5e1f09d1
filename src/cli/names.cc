#include "cli/names.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "cli/walk.h"
#include "common/path.h"

namespace fta::cli {
namespace {

struct UsageRow {
  int64_t size = 0;
  int64_t file_count = 0;
  std::string path;
  FTA_FIELDS(UsageRow, size, file_count, path)
};

// As in the Tape REST API.
std::string format_locality(catalog::Locality locality) {
  return boost::to_upper_copy(std::string(get_name(locality)));
}

json::object describe_entry(const std::string& path, const catalog::Entry& entry) {
  json::object description{
      {"path", path}, {"name", entry.name}, {"is_directory", entry.is_directory}, {"created_at_s", entry.created_at_s}};
  if (entry.is_directory) {
    description["is_protected"] = entry.is_protected;
  } else {
    description["file_id"] = entry.file_id.value;
    description["size"] = entry.size;
    description["adler32"] = fmt::format("{:08x}", entry.adler32);
    description["locality"] = format_locality(entry.locality);
  }
  if (!entry.storage_class.empty()) description["storage_class"] = entry.storage_class;
  return description;
}

std::string format_entry(const std::string& label, const catalog::Entry& entry, bool is_long) {
  std::string name = escape_for_terminal(label) + (entry.is_directory ? "/" : "");
  if (!is_long) return name;
  const std::string state = !entry.is_directory  ? format_locality(entry.locality)
                            : entry.is_protected ? "protected"
                                                 : "-";
  return fmt::format("{:<13}  {:>7}  {}  {}", state, entry.is_directory ? "-" : format_bytes(entry.size),
                     format_time(entry.created_at_s), name);
}

}  // namespace

Status list_entries(const Session& session, const std::string& path, const ListOptions& options) {
  const catalog::Entry root = FTA_TRY(session.client.get_entry(path));
  const char* separator = "";
  const auto print_entry = [&](const std::string& entry_path, const catalog::Entry& entry) {
    if (!options.localities.empty() &&
        (entry.is_directory || std::ranges::count(options.localities, format_locality(entry.locality)) == 0))
      return;
    if (session.is_json) {
      fmt::print("{}{}", std::exchange(separator, ",\n"), json::serialize(describe_entry(entry_path, entry)));
    } else {
      fmt::print("{}\n", format_entry(options.is_recursive ? entry_path : entry.name, entry, options.is_long));
    }
  };
  if (session.is_json) fmt::print("[");
  const bool is_names_only = !options.is_long && !session.is_json && options.localities.empty();
  const auto list_directory = [&](const std::string& directory, std::vector<std::string>& subdirectories) {
    const auto visit_entry = [&](const catalog::Entry& entry) -> Status {
      std::string entry_path = join_path(directory, entry.name);
      print_entry(entry_path, entry);
      if (options.is_recursive && entry.is_directory) subdirectories.push_back(std::move(entry_path));
      return {};
    };
    return session.client.list_directory(directory, visit_entry, {}, is_names_only);
  };
  std::vector<Error> omissions;
  if (root.is_directory) {
    FTA_TRY(walk_directories(path, /*thread_count=*/1, omissions, list_directory));
  } else {
    print_entry(path, root);
  }
  if (session.is_json) fmt::print("]\n");
  return report_omissions(omissions);
}

Status show_entry(const Session& session, const std::string& path) {
  const catalog::Entry entry = FTA_TRY(session.client.get_entry(path));
  json::object description = describe_entry(path, entry);
  std::string text = "Path:           " + escape_for_terminal(path);
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("\n{:<16}{}", label, value);
  };
  add_line("Created:", format_time(entry.created_at_s));
  add_line("Storage class:", entry.storage_class.empty() ? "inherited" : entry.storage_class);
  if (entry.is_directory) {
    add_line("Type:", entry.is_protected ? "protected directory" : "directory");
  } else {
    description["disk_replica_count"] = entry.replicas.size();
    description["tape_copies"] = to_json(entry.tape_copies);
    add_line("File id:", std::to_string(entry.file_id.value));
    add_line("Size:", fmt::format("{} ({} bytes)", format_bytes(entry.size), entry.size));
    add_line("Adler-32:", fmt::format("{:08x}", entry.adler32));
    add_line("Locality:", format_locality(entry.locality));
    add_line("Disk replicas:", std::to_string(entry.replicas.size()));
    add_line("Tape copies:", std::to_string(entry.tape_copies.size()));
    for (const catalog::TapeCopy& copy : entry.tape_copies) {
      add_line(fmt::format("  Copy {}:", copy.copy_number),
               fmt::format("tape {} in {}, position {}{}", copy.tape, copy.library, copy.position,
                           copy.is_healthy ? "" : ", DAMAGED"));
    }
  }
  session.print_outcome(description, text);
  return {};
}

Status show_usage(const Session& session, const std::string& path, int max_depth) {
  const catalog::Entry entry = FTA_TRY(session.client.get_entry(path));
  std::map<std::string, Usage> totals{{path, {1, entry.size}}};
  std::vector<Error> omissions;
  if (entry.is_directory) totals = FTA_TRY(measure_tree(session.client, path, max_depth, omissions));
  std::vector<UsageRow> rows;
  rows.reserve(totals.size());
  for (const auto& [directory, usage] : totals) rows.push_back({usage.size, usage.file_count, directory});
  return session.print_rows<UsageRow>(std::move(rows)).and_then([&] { return report_omissions(omissions); });
}

Status move_entry(const Session& session, const std::string& source, const std::string& typed_destination,
                  bool may_replace) {
  std::string destination = FTA_TRY(normalize_path(typed_destination));
  const auto existing = session.client.get_entry(destination);
  if (!existing && existing.error().code != ErrorCode::not_found) return tl::unexpected(existing.error());
  if (typed_destination.ends_with('/') || (existing && existing->is_directory)) {
    destination = join_path(destination, source.substr(source.rfind('/') + 1));
  }
  Status status = session.client.move_entry(source, destination, may_replace);
  if (!status && status.error().code == ErrorCode::already_exists && !may_replace) {
    status.error().message += "; --force replaces a file";
  }
  return status;
}

}  // namespace fta::cli
