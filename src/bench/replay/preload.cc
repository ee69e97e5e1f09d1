#include "bench/replay/preload.h"

#include "common/parallel.h"
#include "tape/cartridge_writer.h"

namespace fta::bench {
namespace {

constexpr int kThreadCount = 16;
constexpr int64_t kChecksumBlockBytes = 256 << 10;
constexpr double kImportTimeoutS = 600;

struct TapeCopy {
  const LibraryConfig* library = nullptr;
  catalog::TapeInfo tape;
};

// One tape of the trace.
struct TapeGroup {
  std::vector<const Preload*> files;
  std::vector<TapeCopy> copies;
  int64_t capacity_bytes = 0;
};

Result<std::vector<catalog::TapeInfo>> list_tapes(catalog::Catalog& catalog, const LibraryConfig& library) {
  return catalog.call(catalog::ListTapes{.library = library.name, .limit = library.tape_count});
}

Result<int64_t> compute_capacity(int64_t tape, const std::vector<const Preload*>& files, int64_t payload_limit) {
  int64_t payload_bytes = 0;
  int64_t framing_bytes = tape::kLabelBytes;
  for (const Preload* file : files) {
    payload_bytes += file->size;
    framing_bytes += tape::get_segment_length(file->size, file->path.size()) - file->size;
    if (payload_bytes > payload_limit) {
      return make_error(ErrorCode::invalid_argument, "line {}: the files of tape {} exceed its capacity of {} bytes",
                        file->line_number, tape, payload_limit);
    }
  }
  return payload_limit + framing_bytes;
}

Result<std::vector<TapeGroup>> assign_tapes(const Testbed& testbed, const Trace& trace) {
  std::map<int64_t, std::vector<const Preload*>> files_by_tape;
  for (const Preload& preload : trace.preloads) {
    if (preload.size > 0) files_by_tape[preload.tape].push_back(&preload);
  }
  const Settings& settings = testbed.config.settings;
  const std::vector<LibraryConfig>& libraries = testbed.config.libraries;
  std::vector<std::vector<catalog::TapeInfo>> blank_tapes;
  for (const LibraryConfig& library : libraries) {
    blank_tapes.push_back(FTA_TRY(list_tapes(testbed.catalog, library)));
    std::erase_if(blank_tapes.back(), [](const catalog::TapeInfo& tape) { return !tape.is_scratch; });
    std::ranges::reverse(blank_tapes.back());
  }
  const int64_t payload_limit =
      trace.preload_capacity_bytes > 0 ? trace.preload_capacity_bytes : settings.tape_capacity_bytes;
  const int64_t library_group_count = std::ssize(libraries) / settings.tape_copies;
  std::vector<TapeGroup> groups;
  for (auto& [tape, files] : files_by_tape) {
    TapeGroup& group = groups.emplace_back();
    group.capacity_bytes = FTA_TRY(compute_capacity(tape, files, payload_limit));
    group.files = std::move(files);
    for (int copy_index = 0; copy_index < settings.tape_copies; ++copy_index) {
      const int64_t library_index = tape % library_group_count * settings.tape_copies + copy_index;
      if (blank_tapes[library_index].empty()) {
        return make_error(ErrorCode::invalid_argument, "line {}: tapes={} leaves no blank tape in {} for tape {}",
                          group.files.front()->line_number, settings.tapes, libraries[library_index].name, tape);
      }
      group.copies.push_back({&libraries[library_index], std::move(blank_tapes[library_index].back())});
      blank_tapes[library_index].pop_back();
    }
  }
  return groups;
}

uint32_t compute_content_adler32(const Preload& file) {
  uint32_t adler32 = kInitialAdler32;
  std::string block;
  for (int64_t offset = 0; offset < file.size; offset += kChecksumBlockBytes) {
    block.resize(std::min(kChecksumBlockBytes, file.size - offset));
    generate_content(file.line_number, offset, block);
    adler32 = compute_adler32(block, adler32);
  }
  return adler32;
}

Status write_group(const Testbed& testbed, const TapeGroup& group, IdGenerator& ids) {
  catalog::ImportTapes import{.capacity_bytes = group.capacity_bytes};
  std::vector<tape::CartridgeWriter> writers;
  for (const TapeCopy& copy : group.copies) {
    const tape::Label label{testbed.config.cluster_id, copy.tape.tape_id, copy.tape.generation};
    writers.push_back(
        FTA_TRY(tape::CartridgeWriter::create(copy.library->directory, copy.tape.name, label, group.capacity_bytes)));
    import.tape_ids.push_back(copy.tape.tape_id);
  }
  for (const Preload* file : group.files) {
    if (testbed.stop.stop_requested()) return make_error(ErrorCode::cancelled, "interrupted");
    tape::FileHeader header{ids.generate_id<FileId>(), file->size, compute_content_adler32(*file), 0, file->path};
    import.files.emplace_back();
    for (tape::CartridgeWriter& writer : writers) {
      ++header.copy_number;
      int64_t offset = 0;
      const auto source = [&](std::span<char> buffer) {
        generate_content(file->line_number, std::exchange(offset, offset + std::ssize(buffer)), buffer);
        return Status();
      };
      import.files.back() = FTA_TRY(writer.append(header, source));
    }
  }
  for (tape::CartridgeWriter& writer : writers) FTA_TRY(writer.finish());
  FTA_TRY(testbed.catalog.call(import, kImportTimeoutS));
  return {};
}

// Empty files live in the catalog alone.
Status put_empty_files(const Testbed& testbed, const Trace& trace) {
  for (const Preload& preload : trace.preloads) {
    if (preload.size > 0) continue;
    const client::Upload upload{.path = preload.path, .source = [](int64_t, std::span<char>) { return Status(); }};
    FTA_TRY(testbed.client.put_file(upload, {.stop = testbed.stop}));
  }
  return {};
}

}  // namespace

Status preload_tapes(const Testbed& testbed, const Trace& trace) {
  const std::vector<TapeGroup> groups = FTA_TRY(assign_tapes(testbed, trace));
  IdGenerator ids(FTA_TRY(testbed.catalog.call(catalog::BeginImport{})).incarnation);
  FTA_TRY(run_in_parallel(groups.size(), kThreadCount,
                          [&](size_t index) { return write_group(testbed, groups[index], ids); }));
  return put_empty_files(testbed, trace);
}

}  // namespace fta::bench
