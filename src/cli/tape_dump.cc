#include "cli/tape_dump.h"

#include <fcntl.h>

#include <algorithm>

#include "cli/session.h"
#include "common/path.h"
#include "tape/cartridge_reader.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

struct FileRow {
  int64_t position = 0;
  FileId file_id;
  int copy_number = 0;
  int64_t size = 0;
  std::string adler32;
  std::string path;
  FTA_FIELDS(FileRow, position, file_id, copy_number, size, adler32, path)
};

Status extract_file(const tape::CartridgeReader& reader, const FileRow& row, const fs::path& output_directory) {
  // The tape is input like any other: its paths must not leave output_directory.
  fs::path output_path = output_directory / FTA_TRY(normalize_path(row.path)).substr(1);
  std::error_code error;
  fs::create_directories(output_path.parent_path(), error);
  if (error)
    return make_error(ErrorCode::io_error, "create {}: {}", output_path.parent_path().string(), error.message());
  if (fs::exists(output_path, error)) output_path += fmt::format(".{}", row.position);
  if (fs::exists(output_path, error)) return make_error(ErrorCode::already_exists, "{} exists", output_path.string());

  const fs::path partial_path = output_path.parent_path() / fmt::format(".fta-{}.partial", row.file_id);
  const File file = FTA_TRY(File::open(partial_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, 0666));
  int64_t offset = 0;
  const auto header = reader.extract_file(row.position, [&](std::string_view data) {
    return file.write_at(std::exchange(offset, offset + std::ssize(data)), data);
  });
  if (header) return rename_file(partial_path, output_path);
  FTA_TRY(remove_file(partial_path));
  return tl::unexpected(header.error());
}

}  // namespace

Status dump_tape(const DumpOptions& options, bool is_json) {
  const auto reader = FTA_TRY(tape::CartridgeReader::open(options.tape_file));
  std::vector<FileRow> rows;
  int64_t total_bytes = 0;
  Status listed = reader.list_files([&](int64_t position, const tape::FileHeader& header) -> Status {
    const auto contains_file = [&](const std::string& path) { return is_within_directory(header.path, path); };
    if (!options.paths.empty() && std::ranges::none_of(options.paths, contains_file)) return {};
    rows.push_back({position, header.file_id, header.copy_number, header.size, fmt::format("{:08x}", header.adler32),
                    header.path});
    total_bytes += header.size;
    return {};
  });
  const tape::Label& label = reader.get_label();
  const json::value listing = json::object{{"cluster_id", label.cluster_id},
                                           {"tape_id", label.tape_id.value},
                                           {"generation", label.generation},
                                           {"files", to_json(rows)}};
  if (is_json) {
    fmt::print("{}\n", json::serialize(listing));
  } else {
    fmt::print("Tape {}, generation {}, of cluster {}: {} ({})\n{}", label.tape_id, label.generation,
               escape_for_terminal(label.cluster_id), format_count(std::ssize(rows), "file"), format_bytes(total_bytes),
               format_table(listing.at("files").as_array()));
  }
  if (options.output_directory.empty()) return listed;

  std::fflush(stdout);
  Progress progress(std::ssize(rows), total_bytes);
  for (const FileRow& row : rows) {
    const Status extracted = extract_file(reader, row, options.output_directory);
    extracted ? progress.add_files() : progress.add_failure(row.path, extracted.error());
    progress.add_bytes(row.size);
  }
  FTA_TRY(progress.report_outcome());
  return listed;
}

}  // namespace fta::cli
