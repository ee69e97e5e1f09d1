#include "cluster/data_files.h"

#include <map>

#include "cluster/table_lengths.h"

namespace fta::cluster {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kIdsPerByte = 4;
constexpr uint32_t kIdsPerSegment = 1 << 20;

using FileSizes = std::map<std::string, uintmax_t>;  // By the path relative to the data directory.

Result<FileSizes> list_file_sizes(const fs::path& data_directory) {
  FileSizes sizes;
  std::error_code error;
  for (const char* name : {"base", "global", "pg_xact"}) {
    for (fs::recursive_directory_iterator entry(data_directory / name, error), end; !error && entry != end;) {
      if (entry->is_regular_file(error))
        sizes[entry->path().lexically_relative(data_directory)] = entry->file_size(error);
      if (!error) entry.increment(error);
    }
    if (error) return make_error(ErrorCode::io_error, "list {}/{}: {}", data_directory.string(), name, error.message());
  }
  return sizes;
}

// A checkpoint syncs the status of every earlier transaction. Vacuum removes the oldest segments, and ids wrap around.
Status check_transaction_status_files(const FileSizes& sizes, uint32_t last_id) {
  const auto format_name = [](uint32_t id) { return fmt::format("pg_xact/{:04X}", id / kIdsPerSegment); };
  bool has_segment = false;
  for (uint32_t id = last_id + (1U << 31);; id += kIdsPerSegment) {
    const auto file = sizes.find(format_name(id));
    has_segment |= file != sizes.end() || (id == last_id && !sizes.contains(format_name(id + kIdsPerSegment)));
    const uint32_t id_count = id == last_id ? id % kIdsPerSegment + 1 : kIdsPerSegment;
    if (has_segment && (file == sizes.end() || file->second * kIdsPerByte < id_count)) {
      return make_error(ErrorCode::corrupt, "the file {} is missing or truncated", format_name(id));
    }
    if (id == last_id) return {};
  }
}

// Only tables have a visibility map (NUMBER_vm), and the catalog drops none. A crash can leave part of a dropped index.
Status check_table_files(const FileSizes& sizes) {
  for (const auto& [name, size] : sizes) {
    const std::string first_name = name.substr(0, name.find_first_of("._", name.rfind('/')));
    if (!sizes.contains(first_name + "_vm")) continue;
    const int segment_index = name[first_name.size()] == '.' ? std::atoi(&name[first_name.size() + 1]) : 0;
    const std::string previous_name = first_name + (segment_index > 1 ? fmt::format(".{}", segment_index - 1) : "");
    if (!sizes.contains(previous_name)) return make_error(ErrorCode::corrupt, "the file {} is missing", previous_name);
  }
  return {};
}

Status check_table_lengths(const FileSizes& sizes, const TableLengths& lengths) {
  for (const auto& [name, length] : lengths) {
    const auto size = static_cast<int64_t>(sizes.contains(name) ? sizes.at(name) : 0);
    if (size < length) {
      return make_error(ErrorCode::corrupt, "the file {} has {} bytes, but {} records {}", name, size,
                        kTableLengthsPath, length);
    }
  }
  return {};
}

}  // namespace

Status check_data_files(const fs::path& data_directory, uint32_t next_transaction_id) {
  const FileSizes sizes = FTA_TRY(list_file_sizes(data_directory));
  FTA_TRY(check_transaction_status_files(sizes, next_transaction_id - 1));
  FTA_TRY(check_table_files(sizes));
  return check_table_lengths(sizes, read_table_lengths(data_directory));
}

}  // namespace fta::cluster
