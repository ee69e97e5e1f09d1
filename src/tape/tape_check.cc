#include "tape/tape_check.h"

#include <algorithm>

namespace fta::tape {
namespace {

using Kind = TapeFinding::Kind;

// Fails with `error` unless that can be the cartridge's fault.
Result<TapeFinding> describe_unreadable_record(const std::string& record, const Error& error, int64_t intact_length) {
  if (error.code != ErrorCode::corrupt && error.code != ErrorCode::io_error) return tl::unexpected(error);
  return TapeFinding{.kind = Kind::unreadable,
                     .detail = record + ": " + error.message,
                     .intact_length = intact_length,
                     .is_io_error = error.code == ErrorCode::io_error};
}

Result<TapeFinding> check_label(Drive& drive, const Label& expected, const catalog::TapeInfo& tape) {
  const bool is_label_recorded = tape.end_position > 0;
  if (FTA_TRY(drive.get_device().get_end_of_data()) < kLabelBytes) {
    return is_label_recorded ? TapeFinding{Kind::loss, "the tape is missing or blank"} : TapeFinding{};
  }
  if (drive.get_checked_state().label == expected) return TapeFinding{};
  FTA_TRY(drive.locate(0));
  const Result<Label> label = read_label(drive.make_source());
  if (!label) {
    const TapeFinding finding = FTA_TRY(describe_unreadable_record("label", label.error(), 0));
    // A crash can tear a label that was never recorded, and a failed write can make it unreadable.
    const std::optional<CartridgeMemory> memory = drive.get_device().read_memory();
    const bool is_explained = !finding.is_io_error || (memory && memory->label.tape_id == tape.tape_id);
    return !is_label_recorded && is_explained ? TapeFinding{} : finding;
  }
  if (auto conflict = find_catalog_conflict({*label, 0}, expected.cluster_id, tape)) {
    return TapeFinding{Kind::catalog_conflict, *conflict, 0, {*label, 0}};
  }
  if (label->tape_id != tape.tape_id) {
    return TapeFinding{Kind::other_tape, fmt::format("the label has tape id {}", label->tape_id)};
  }
  if (is_label_recorded && label->generation != expected.generation) {
    return TapeFinding{Kind::loss,
                       fmt::format("the label has generation {}, expected {}", label->generation, expected.generation)};
  }
  drive.get_checked_state() = {*label, kLabelBytes};
  return TapeFinding{};
}

Result<TapeFinding> check_last_trailer(Drive& drive, const catalog::MountedTape& mounted) {
  const int64_t end_position = mounted.tape.end_position;
  if (end_position <= kLabelBytes || drive.get_checked_state().end_position == end_position) return TapeFinding{};
  // An unreadable trailer must not keep the deleted files after it: those of a repack's truncation, or those that
  // follow a lost file. Its segment is not overwritten, and the memory shows that the cartridge is not an old disk's.
  const catalog::TapeInfo& tape = mounted.tape;
  const std::optional<CartridgeMemory> memory = drive.get_device().read_memory();
  const bool is_exempt = mounted.is_last_file_lost || (!tape.is_repacking && tape.repack_position == end_position);
  if (is_exempt && memory && get_intact_length(end_position, memory, tape) == end_position) return TapeFinding{};
  FTA_TRY(drive.locate(end_position - kTrailerBytes));
  const Result<FileHeader> trailer = read_trailer(drive.make_source());
  if (!trailer || trailer->file_id != mounted.last_file_id) {
    const std::string detail =
        fmt::format("no trailer of file {} ends at position {}", mounted.last_file_id, end_position);
    const int64_t length = get_intact_length(end_position - 1, memory, tape);
    return trailer ? TapeFinding{Kind::loss, detail, length}
                   : describe_unreadable_record(detail, trailer.error(), length);
  }
  drive.get_checked_state().end_position = end_position;
  return TapeFinding{};
}

// The prefix that no relabel or truncation has discarded since `generation`.
int64_t get_retained_length(int64_t generation, const catalog::TapeInfo& tape) {
  if (generation == tape.generation) return INT64_MAX;
  if (generation > tape.generation || generation < tape.get_label_generation()) return 0;
  return *std::min_element(tape.truncated_lengths.end() - (tape.generation - generation), tape.truncated_lengths.end());
}

}  // namespace

bool has_missed_writes(const std::optional<CartridgeMemory>& memory, const catalog::TapeInfo& tape) {
  return memory && memory->label.generation < tape.generation &&
         get_retained_length(memory->label.generation, tape) < tape.end_position;
}

std::optional<std::string> find_catalog_conflict(const CartridgeMemory& seen, const std::string& cluster_id,
                                                 const catalog::TapeInfo& tape) {
  if (seen.label.cluster_id != cluster_id) {
    return fmt::format("tape {} belongs to cluster {}, not {}", tape.name, seen.label.cluster_id, cluster_id);
  }
  if (seen.label.tape_id != tape.tape_id) return std::nullopt;
  // R10: a reclaim or truncation that did not know all the data of the cartridge's generation is void.
  const int64_t lag = tape.generation - seen.label.generation;
  const auto recorded = lag > 0 && lag <= std::ssize(tape.past_end_positions)
                            ? std::pair(seen.label.generation, *(tape.past_end_positions.end() - lag))
                            : std::pair(tape.generation, tape.end_position);
  if (std::pair(seen.label.generation, seen.end_position) > recorded) {
    return fmt::format("the catalog is older than tape {}: it has generation {} and end {}, the tape has {} and {}",
                       tape.name, recorded.first, recorded.second, seen.label.generation, seen.end_position);
  }
  return std::nullopt;
}

int64_t get_intact_length(int64_t limit, const std::optional<CartridgeMemory>& memory, const catalog::TapeInfo& tape) {
  if (!memory) return limit;
  return std::min({limit, memory->end_position, get_retained_length(memory->label.generation, tape)});
}

Result<TapeFinding> check_tape(Drive& drive, const std::string& cluster_id, const catalog::MountedTape& mounted,
                               bool will_write) {
  const catalog::TapeInfo& tape = mounted.tape;
  const std::optional<CartridgeMemory> memory = drive.get_device().read_memory();
  if (auto conflict = memory ? find_catalog_conflict(*memory, cluster_id, tape) : std::nullopt) {
    return TapeFinding{Kind::catalog_conflict, *conflict, 0, *memory};
  }
  TapeFinding finding = FTA_TRY(check_label(drive, {cluster_id, tape.tape_id, tape.get_label_generation()}, tape));
  if (finding.kind != Kind::consistent) return finding;
  if (const int64_t end_of_data = FTA_TRY(drive.get_device().get_end_of_data()); end_of_data < tape.end_position) {
    return TapeFinding{Kind::loss, fmt::format("the tape has {} of {} bytes", end_of_data, tape.end_position),
                       get_intact_length(end_of_data, memory, tape)};
  }
  if (has_missed_writes(memory, tape)) {
    return TapeFinding{
        Kind::loss,
        fmt::format("the cartridge memory has generation {}, expected {}", memory->label.generation, tape.generation),
        get_intact_length(tape.end_position, memory, tape)};
  }
  // Nothing else tells a truncated tape from an old disk's.
  if (const int64_t length = get_retained_length(tape.get_label_generation(), tape);
      !memory && length < tape.end_position) {
    return TapeFinding{Kind::unreadable, "the cartridge memory of a truncated tape is blank", length};
  }
  // A memory that lags the catalog can be an old disk's, on which only the trailer shows whether the data is current.
  const bool is_memory_behind = memory && std::pair(memory->label.generation, memory->end_position) !=
                                              std::pair(tape.generation, tape.end_position);
  return will_write || is_memory_behind ? check_last_trailer(drive, mounted) : TapeFinding{};
}

}  // namespace fta::tape
