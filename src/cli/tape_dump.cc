#include "cli/tape_dump.h"

#include <algorithm>

#include "cli/extraction.h"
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
  return write_extracted_file(output_directory, row.path, row.position, [&](const File& file) -> Status {
    int64_t offset = 0;
    FTA_TRY(reader.extract_file(row.position, [&](std::string_view data) {
      return file.write_at(std::exchange(offset, offset + std::ssize(data)), data);
    }));
    return {};
  });
}

}  // namespace

Status dump_tape(const DumpOptions& options, bool is_json) {
  std::optional<Error> label_error;
  auto opened = tape::CartridgeReader::open(options.tape_file);
  if (!opened && opened.error().code == ErrorCode::corrupt) {
    label_error = opened.error();
    opened = tape::CartridgeReader::open_without_label(options.tape_file);
  }
  const auto reader = FTA_TRY(std::move(opened));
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
  if (label_error) {
    if (rows.empty()) return tl::unexpected(*label_error);
    listed = make_error(ErrorCode::corrupt, "{}{}", label_error->message, listed ? "" : "; " + listed.error().message);
  }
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
