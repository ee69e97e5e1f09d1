#include "tape/library_audit.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "node/audit_route.h"
#include "tape/cartridge_files.h"
#include "tape/cartridge_reader.h"
#include "tape/segment_check.h"
#include "tape/tape_check.h"

namespace fta::tape {
namespace {

using catalog::TapeInfo;
using Kind = TapeFinding::Kind;

constexpr size_t kMaxViolationCount = 10'000;

Status visit_tapes(catalog::Catalog& catalog, const LibraryConfig& library,
                   const std::function<Status(const TapeInfo&)>& visit) {
  catalog::ListTapes request{.library = library.name};
  while (true) {
    const std::vector<TapeInfo> tapes = FTA_TRY(catalog.call(request));
    for (const TapeInfo& tape : tapes) FTA_TRY(visit(tape));
    if (std::ssize(tapes) < request.limit) return {};
    request.after_tape_id = tapes.back().tape_id;
  }
}

Result<TapeInfo> refresh_tape(catalog::Catalog& catalog, const TapeInfo& tape) {
  const std::vector<TapeInfo> tapes = FTA_TRY(catalog.call(catalog::ListTapes{.tape_id = tape.tape_id}));
  if (tapes.empty()) return make_error(ErrorCode::not_found, "tape {} has left the catalog", tape.name);
  return tapes.front();
}

// Returns `absent` if there is no such file.
template <class T, class Reader>
Result<T> read_optional_file(const std::filesystem::path& path, T absent, Reader read) {
  const Result<File> file = File::open(path, O_RDONLY);
  if (file) return read(*file);
  return file.error().code == ErrorCode::not_found ? Result<T>(absent) : tl::unexpected(file.error());
}

Result<int64_t> get_end_of_data(const LibraryConfig& library, const TapeInfo& tape) {
  return read_optional_file(get_tape_path(library.directory, tape.name), int64_t{0}, std::mem_fn(&File::get_size));
}

// True if the catalog records copies of `tape` as absent, but its cartridge has the recorded label and length again.
bool has_cartridge_returned(const node::NodeContext& context, const LibraryConfig& library, const TapeInfo& tape) {
  if (!tape.intact_length || tape.has_salvageable_data || tape.live_file_count == 0) return false;
  const Result<CartridgeState> state =
      read_optional_file(get_memory_path(library.directory, tape.name), CartridgeState{}, read_cartridge_state);
  const Result<CartridgeReader> reader = CartridgeReader::open(get_tape_path(library.directory, tape.name));
  return state && state->memory && reader &&
         reader->get_label() == Label{context.config.cluster_id, tape.tape_id, tape.get_label_generation()} &&
         get_intact_length(get_end_of_data(library, tape).value_or(0), state->memory, tape) >= tape.end_position;
}

Status report_tail(node::NodeContext& context, const LibraryConfig& library, const TapeInfo& tape) {
  const int64_t end_of_data = get_end_of_data(library, tape).value_or(0);
  if (end_of_data > tape.end_position && !tape.tail_since_s) {
    const auto incarnation = context.membership.get_incarnation();
    FTA_TRY(
        context.get_catalog().call(catalog::ReportTapeTail{tape.tape_id, tape.generation, end_of_data, incarnation}));
  }
  return {};
}

// A memory that lags the catalog follows a crash, or is an old disk's, whose tail can be as long as what was recorded
// since. Only the headers after `start_position`, the remembered end of data, tell them apart.
Result<TapeFinding> check_recent_headers(catalog::Catalog& catalog, const LibraryConfig& library, const TapeInfo& tape,
                                         int64_t start_position) {
  const Result<CartridgeReader> reader = CartridgeReader::open(get_tape_path(library.directory, tape.name));
  if (!reader) return TapeFinding{Kind::inaccessible, reader.error().message};
  if (reader->get_label().generation < tape.get_label_generation()) {
    return TapeFinding{Kind::loss, fmt::format("the label has the old generation {}", reader->get_label().generation)};
  }
  catalog::ListSegments request{.tape_id = tape.tape_id, .start_position = start_position};
  while (true) {
    const std::vector<catalog::Segment> segments = FTA_TRY(catalog.call(request));
    for (const catalog::Segment& segment : segments) {
      const Result<FileHeader> header = reader->read_file_header(segment.position);
      const Status status = header.and_then([&](const FileHeader& found) { return check_header(found, segment); });
      if (status || segment.is_damaged) continue;
      if (status.error().code != ErrorCode::corrupt) return TapeFinding{Kind::inaccessible, status.error().message};
      return TapeFinding{header ? Kind::loss : Kind::unreadable, status.error().message, segment.position};
    }
    if (std::ssize(segments) < request.limit) return TapeFinding{};
    request.start_position = segments.back().position + 1;
  }
}

// Finds what needs no drive, except a loss that the catalog knows. `tape` was listed before the files are read, so a
// suspect is compared with a listing made afterwards: a writer or a relabel may have come in between. Only a catalog
// call fails it, so that one cartridge's error hides no other's.
Result<TapeFinding> inspect_cartridge(node::NodeContext& context, const LibraryConfig& library, const TapeInfo& tape) {
  const Result<CartridgeState> state =
      read_optional_file(get_memory_path(library.directory, tape.name), CartridgeState{}, read_cartridge_state);
  std::optional<CartridgeMemory> memory = state ? state->memory : std::nullopt;
  if (tape.is_foreign) {  // A mount can have found that from the label alone.
    const Result<CartridgeReader> reader = CartridgeReader::open(get_tape_path(library.directory, tape.name));
    if (reader && reader->get_label().cluster_id != context.config.cluster_id) memory = {reader->get_label(), 0};
  }
  const Result<int64_t> size = get_end_of_data(library, tape);
  const auto find_conflict = [&](const TapeInfo& record) {
    return memory ? find_catalog_conflict(*memory, context.config.cluster_id, record) : std::nullopt;
  };
  TapeFinding finding;
  if (!size) {
    finding = {Kind::inaccessible, size.error().message};
  } else if (*size < tape.end_position || has_missed_writes(memory, tape)) {
    const int64_t length = get_intact_length(*size, memory, tape);
    finding = {Kind::loss, fmt::format("{} of {} recorded bytes are present", length, tape.end_position), length};
  } else if (!state) {
    finding = {Kind::inaccessible, state.error().message};
  } else if (memory && memory->end_position < tape.end_position) {
    finding = FTA_TRY(check_recent_headers(context.get_catalog(), library, tape, memory->end_position));
  }
  if (finding.kind == Kind::consistent && !find_conflict(tape)) return finding;

  const TapeInfo current = FTA_TRY(refresh_tape(context.get_catalog(), tape));
  if (auto conflict = find_conflict(current)) return TapeFinding{Kind::catalog_conflict, *conflict, 0, *memory};
  const bool is_known = current.intact_length.value_or(INT64_MAX) <= finding.intact_length;
  return is_known || current.generation != tape.generation ? TapeFinding{} : finding;
}

class LibraryAudit {
 public:
  LibraryAudit(node::NodeContext& context, const LibraryConfig& library, std::stop_token stop)
      : context_(context), library_(library), stop_(std::move(stop)) {}

  Status audit_tape(const TapeInfo& tape, bool is_deep) {
    FTA_TRY(check_not_cancelled());
    ++report.checked_count;
    const TapeFinding finding = FTA_TRY(inspect_cartridge(context_, library_, tape));
    if (finding.kind != TapeFinding::Kind::consistent) {
      const char* damage = finding.kind == Kind::loss ? "short_tape" : "unreadable_tape";
      add_violation(finding.kind == Kind::catalog_conflict ? "catalog_conflict" : damage, tape, finding.detail);
      return {};
    }
    return is_deep && tape.live_file_count > 0 && tape.intact_length != 0 ? audit_content(tape) : Status{};
  }

  AuditReport report;

 private:
  Status check_not_cancelled() const { return node::check_audit_not_cancelled(stop_, report); }

  Status audit_content(const TapeInfo& tape) {
    const Result<CartridgeReader> reader = CartridgeReader::open(get_tape_path(library_.directory, tape.name));
    if (!reader ||
        reader->get_label() != Label{context_.config.cluster_id, tape.tape_id, tape.get_label_generation()}) {
      const TapeInfo current = FTA_TRY(refresh_tape(context_.get_catalog(), tape));
      if (current.generation == tape.generation && current.intact_length != 0) {
        add_violation("wrong_label", tape, reader ? "the label differs from the catalog" : reader.error().message);
      }
      return {};
    }
    catalog::ListSegments request{.tape_id = tape.tape_id};
    while (true) {
      const std::vector<catalog::Segment> segments = FTA_TRY(context_.get_catalog().call(request));
      for (const catalog::Segment& segment : segments) FTA_TRY(audit_segment(*reader, tape, segment));
      if (std::ssize(segments) < request.limit) return {};
      request.start_position = segments.back().position + 1;
    }
  }

  Status audit_segment(const CartridgeReader& reader, const TapeInfo& tape, const catalog::Segment& segment) {
    if (segment.is_damaged) return {};
    ++report.checked_count;
    const auto sink = [&](std::string_view) { return check_not_cancelled(); };
    const Status status = reader.extract_file(segment.position, sink).and_then([&](const FileHeader& header) {
      return check_header(header, segment);
    });
    FTA_TRY(check_not_cancelled());  // A cancelled read is not a violation.
    if (status) return {};
    const auto current = FTA_TRY(context_.get_catalog().call(catalog::ListSegments{tape.tape_id, segment.position, 1}));
    const bool is_live = !current.empty() && current[0].position == segment.position && !current[0].is_damaged;
    if (is_live && FTA_TRY(refresh_tape(context_.get_catalog(), tape)).generation == tape.generation) {
      add_violation(
          "corrupt_segment", tape,
          fmt::format("file {} at position {}: {}", segment.file_id, segment.position, status.error().message));
    }
    return {};
  }

  void add_violation(const char* kind, const TapeInfo& tape, const std::string& detail) {
    if (report.violations.size() < kMaxViolationCount) report.violations.push_back({kind, tape.name, detail});
  }

  node::NodeContext& context_;
  const LibraryConfig& library_;
  const std::stop_token stop_;
};

}  // namespace

bool is_foreign_cartridge(const node::NodeContext& context, const TapeFinding& finding) {
  return finding.kind == Kind::catalog_conflict && finding.seen.label.cluster_id != context.config.cluster_id;
}

Status resolve_catalog_conflict(node::NodeContext& context, TapeId tape_id, const TapeFinding& conflict) {
  const auto [tape, is_stale] = FTA_TRY(context.get_catalog().call(catalog::CheckTapeRecords{tape_id}));
  if (!is_stale && find_catalog_conflict(conflict.seen, context.config.cluster_id, tape)) {
    context.membership.halt_cluster(conflict.detail);
  }
  spdlog::error("the records of tape {} are damaged, so it is only read: {}", tape.name, conflict.detail);
  return {};
}

Status scan_library(node::NodeContext& context, const LibraryConfig& library) {
  const auto incarnation = context.membership.get_incarnation();
  return visit_tapes(context.get_catalog(), library, [&](const TapeInfo& tape) -> Status {
    const TapeFinding finding = FTA_TRY(inspect_cartridge(context, library, tape));
    const auto error = finding.kind == Kind::inaccessible ? std::optional(finding.detail) : std::nullopt;
    if (error != tape.scan_error) {
      FTA_TRY(context.get_catalog().call(catalog::ReportScanError{tape.tape_id, error, incarnation}));
    }
    const bool is_foreign = is_foreign_cartridge(context, finding);
    if (is_foreign != tape.is_foreign && finding.kind != Kind::inaccessible) {
      if (is_foreign) spdlog::error("{}", finding.detail);
      FTA_TRY(context.get_catalog().call(
          catalog::ReportForeignCartridge{tape.tape_id, tape.generation, is_foreign, incarnation}));
    }
    if (is_foreign) return {};
    if (finding.kind == TapeFinding::Kind::catalog_conflict) {
      return resolve_catalog_conflict(context, tape.tape_id, finding);
    }
    if (finding.kind == Kind::inaccessible) spdlog::error("cannot scan tape {}: {}", tape.name, finding.detail);
    if (finding.kind == Kind::consistent && has_cartridge_returned(context, library, tape)) {
      spdlog::info("the cartridge of lost tape {} is complete again", tape.name);
      FTA_TRY(context.get_catalog().call(catalog::ReportTapeLoss{tape.tape_id, tape.generation, *tape.intact_length,
                                                                 true, incarnation, /*has_returned=*/true}));
    }
    if (finding.kind == Kind::consistent || finding.kind == Kind::inaccessible) {
      return report_tail(context, library, tape);
    }
    spdlog::error("tape {} has lost data: {}", tape.name, finding.detail);
    FTA_TRY(context.get_catalog().call(catalog::ReportTapeLoss{tape.tape_id, tape.generation, finding.intact_length,
                                                               finding.kind == Kind::unreadable, incarnation}));
    return {};
  });
}

Result<AuditReport> audit_library(node::NodeContext& context, const LibraryConfig& library, bool is_deep,
                                  const std::stop_token& stop) {
  LibraryAudit audit(context, library, stop);
  FTA_TRY(visit_tapes(context.get_catalog(), library,
                      [&](const TapeInfo& tape) { return audit.audit_tape(tape, is_deep); }));
  return std::move(audit.report);
}

}  // namespace fta::tape
