#include "launcher/tape_acceptance.h"

#include <fcntl.h>

#include <set>

#include "tape/cartridge_files.h"
#include "tape/cartridge_reader.h"
#include "tape/segment_check.h"
#include "tape/tape_check.h"

namespace fta::launcher {
namespace {

namespace fs = std::filesystem;
using Segments = std::vector<catalog::Segment>;

// What the catalog is to record of a cartridge.
struct TapeContent {
  int64_t generation = 0;
  int64_t truncation_count = 0;                 // Since its label was written.
  int64_t retained_length = tape::kLabelBytes;  // The end of the last recorded segment that it still has.
  int64_t end_position = 0;                     // Zero if it has no file of the catalog.
  FileId last_file_id;
  std::vector<FileId> erased_file_ids;
  Segments adopted;
  FTA_FIELDS(TapeContent, generation, truncation_count, retained_length, end_position, last_file_id, erased_file_ids,
             adopted)
};

// Returns the copies of the catalog's files from start_position on, in position order.
Result<Segments> list_known_segments(catalog::Connection& connection, const tape::CartridgeReader& reader,
                                     int64_t start_position) {
  Segments stored;
  const Status listing = reader.list_files([&](int64_t position, const tape::FileHeader& header) -> Status {
    if (position < start_position) return {};
    stored.push_back({header.file_id, header.copy_number, position, header.get_length(), header.size, header.adler32});
    return {};
  });
  if (!listing && listing.error().code != ErrorCode::corrupt) FTA_TRY(listing);  // A crash leaves an incomplete file.
  return run_query(connection, "SELECT fta.select_known_segments($1)", {format_json(stored).c_str()})
      .and_then(parse_json<Segments>);
}

// A read error is no evidence that the segment is gone.
Result<bool> matches_segment(const Result<tape::FileHeader>& header, const catalog::Segment& segment) {
  if (!header && header.error().code != ErrorCode::corrupt) FTA_TRY(header);
  return header && tape::check_header(*header, segment) && header->get_length() == segment.length;
}

Result<TapeContent> read_content(catalog::Connection& connection, const tape::CartridgeReader& reader,
                                 const catalog::TapeInfo& record, int64_t generation) {
  TapeContent content{generation, generation - reader.get_label().generation};
  const auto extend_to_segment = [&](const catalog::Segment& segment) {
    if (segment.position < content.end_position) return;
    content.end_position = segment.position + segment.length;
    content.last_file_id = segment.file_id;
  };
  const bool is_only_appended = generation == record.generation;
  std::set<FileId> retained_ids;
  if (!is_only_appended) {
    const std::string sql = fmt::format(
        "SELECT coalesce(json_agg(segment), '[]') FROM (SELECT segments.*, size, adler32 "
        "FROM segments JOIN files USING (file_id) WHERE tape_id = {}) segment",
        record.tape_id);
    for (const catalog::Segment& segment : FTA_TRY(run_query(connection, sql).and_then(parse_json<Segments>))) {
      if (FTA_TRY(matches_segment(reader.read_file_header(segment.position), segment))) {
        retained_ids.insert(segment.file_id);
        extend_to_segment(segment);
      } else {
        content.erased_file_ids.push_back(segment.file_id);
      }
    }
    content.retained_length = std::max(content.retained_length, content.end_position);
  }
  for (const catalog::Segment& segment :
       FTA_TRY(list_known_segments(connection, reader, is_only_appended ? record.end_position : 0))) {
    if (retained_ids.contains(segment.file_id)) continue;
    if (!FTA_TRY(matches_segment(reader.extract_file(segment.position, tape::discard_bytes), segment))) continue;
    content.adopted.push_back(segment);
    extend_to_segment(segment);
  }
  return content;
}

// Returns nothing unless the cartridge is ahead of `record`, and the record must change for a file of the catalog.
Result<std::optional<TapeContent>> find_newer_content(catalog::Connection& connection, const fs::path& path,
                                                      const catalog::TapeInfo& record,
                                                      const std::optional<tape::CartridgeMemory>& memory) {
  const Result<tape::CartridgeReader> reader = tape::CartridgeReader::open(path);
  if (!reader || reader->get_label().tape_id != record.tape_id) return std::nullopt;
  const tape::Label& label = reader->get_label();
  const int64_t generation = std::max(label.generation, memory ? memory->label.generation : 0);
  const bool is_appended = generation == record.generation && !record.intact_length &&
                           std::cmp_greater(fs::file_size(path), record.end_position);
  if (label.generation < record.get_label_generation() || !(is_appended || generation > record.generation)) {
    return std::nullopt;
  }
  TapeContent content = FTA_TRY(read_content(connection, *reader, record, generation));
  return content.end_position == 0 ? std::nullopt : std::optional(std::move(content));
}

// Returns the default if the catalog has no such tape.
Result<catalog::TapeInfo> read_tape_record(catalog::Connection& connection, const fs::path& path) {
  return run_query(connection, "SELECT coalesce((SELECT to_json(tapes) FROM tapes WHERE name = $1), '{}')",
                   {path.stem().c_str()})
      .and_then(parse_json<catalog::TapeInfo>);
}

// Returns the id of a tape that the catalog lacks, if it has a copy of one of the catalog's files.
Result<TapeId> find_needed_tape_id(catalog::Connection& connection, const fs::path& path,
                                   const std::string& cluster_id) {
  if (FTA_TRY(read_tape_record(connection, path)).tape_id) return TapeId();
  const Result<tape::CartridgeReader> reader = tape::CartridgeReader::open(path);
  if (!reader || reader->get_label().cluster_id != cluster_id) return TapeId();
  return FTA_TRY(list_known_segments(connection, *reader, 0)).empty() ? TapeId() : reader->get_label().tape_id;
}

// False for a blank cartridge, and for one whose file is missing or already quarantined.
bool has_tape_data(const fs::path& path) { return fs::exists(path) && fs::file_size(path) > 0; }

// Returns the path of NAME.tape for each cartridge that has data or a memory file.
std::set<fs::path> list_tape_paths(const fs::path& library_directory) {
  std::set<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(library_directory)) {
    const fs::path& path = entry.path();
    if (path.extension() == ".memory" || (path.extension() == ".tape" && has_tape_data(path))) {
      paths.insert(tape::get_tape_path(library_directory, path.stem()));
    }
  }
  return paths;
}

// True if the catalog has reclaimed or truncated the tape, and no mount has applied that yet. Its deleted files can
// still be extracted.
bool is_behind_record(const std::optional<tape::CartridgeMemory>& memory, const std::string& cluster_id,
                      const catalog::TapeInfo& record) {
  return memory && memory->label.tape_id == record.tape_id && memory->label.generation < record.generation &&
         !tape::find_catalog_conflict(*memory, cluster_id, record);
}

Status accept_tape(const fs::path& path, const std::string& cluster_id, catalog::Connection& connection,
                   const Quarantine& quarantine) {
  const fs::path library = path.parent_path();
  const catalog::TapeInfo record = FTA_TRY(read_tape_record(connection, path));
  const File memory_file = FTA_TRY(File::open(tape::get_memory_path(library, path.stem()), O_RDWR | O_CREAT));
  tape::CartridgeState state = FTA_TRY(tape::read_cartridge_state(memory_file));
  const bool has_data = has_tape_data(path);
  if (!has_data && !state.memory) return {};  // Even without data, a memory that is ahead of the catalog halts it.
  const std::optional<TapeContent> content = FTA_TRY(find_newer_content(connection, path, record, state.memory));
  if (!content && is_behind_record(state.memory, cluster_id, record)) return {};
  const int64_t generation = content ? content->generation : record.generation;
  const int64_t end_position = content ? content->end_position : record.end_position;
  if (end_position == 0 || (state.memory && (state.memory->label.tape_id != record.tape_id ||
                                             state.memory->label.generation > generation))) {
    if (has_data) FTA_TRY(quarantine.add_file(path, library, false, "the catalog does not record its generation"));
    state = {};
  } else if (has_data &&
             (std::cmp_greater(fs::file_size(path), record.end_position) || generation != record.generation)) {
    FTA_TRY(
        quarantine.add_file(path, library, true, fmt::format("the catalog records its first {} bytes", end_position)));
  }
  if (content) {
    fmt::print("update the records of {}: it has gained {} and lost {} copies of the catalog's files\n", path.string(),
               content->adopted.size(), content->erased_file_ids.size());
  }
  if (quarantine.is_dry_run) return {};
  if (content) {
    FTA_TRY(run_query(connection, fmt::format("SELECT fta.adopt_tape_content({}, $1)", record.tape_id),
                      {format_json(*content).c_str()}));
  }
  if (state.memory) {
    state.memory->label.generation = content ? generation : state.memory->label.generation;
    state.memory->end_position = content ? end_position : std::min(state.memory->end_position, end_position);
  }
  FTA_TRY(tape::write_cartridge_state(memory_file, state));
  return memory_file.sync();
}

// A tape server would report them only after the scheduler can have dropped a newer copy in favour of one on them.
Status report_blank_tapes(const LibraryConfig& library, catalog::Connection& connection) {
  const std::string rows =
      FTA_TRY(run_query(connection,
                        "SELECT coalesce(json_agg(tapes), '[]') FROM tapes JOIN libraries USING (library_id) "
                        "WHERE libraries.name = $1 AND live_file_count > 0",
                        {library.name.c_str()}));
  for (const catalog::TapeInfo& record : FTA_TRY(parse_json<std::vector<catalog::TapeInfo>>(rows))) {
    if (has_tape_data(tape::get_tape_path(library.directory, record.name))) continue;
    const catalog::ReportTapeLoss loss{record.tape_id, record.generation, 0};
    FTA_TRY(run_query(connection, "SELECT fta.report_tape_loss($1)", {format_json(loss).c_str()}));
  }
  return {};
}

}  // namespace

Status accept_library(const ClusterConfig& config, const LibraryConfig& library, catalog::Connection& connection,
                      const Quarantine& quarantine) {
  if (!fs::exists(library.directory)) return {};  // It has never been started.
  const std::string library_json = format_json(library);
  const int64_t capacity_bytes = config.settings.tape_capacity_bytes;
  bool has_added_tape = false;
  for (const fs::path& path : list_tape_paths(library.directory)) {
    if (const TapeId tape_id = FTA_TRY(find_needed_tape_id(connection, path, config.cluster_id))) {
      fmt::print("add {} to the catalog: it has copies of the catalog's files\n", path.string());
      if (quarantine.is_dry_run) continue;
      const std::string sql = fmt::format("SELECT fta.add_unrecorded_tape($1, {}, {}, $2, {})", capacity_bytes, tape_id,
                                          fs::file_size(path));
      FTA_TRY(run_query(connection, sql, {library_json.c_str(), path.stem().c_str()}));
      has_added_tape = true;
    }
    FTA_TRY(accept_tape(path, config.cluster_id, connection, quarantine));
  }
  if (!quarantine.is_dry_run) FTA_TRY(report_blank_tapes(library, connection));
  if (!has_added_tape) return {};
  // A tape server creates the initial tapes only together with their library.
  FTA_TRY(run_query(connection,
                    fmt::format("SELECT fta.extend_library($1, {}, {})", capacity_bytes, library.tape_count),
                    {library_json.c_str()}));
  return {};
}

}  // namespace fta::launcher
