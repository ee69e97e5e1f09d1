// ModelCatalog's dead bytes and their reclaim, as in repack.sql.
#include <algorithm>

#include "bench/simulator/model_catalog.h"

namespace fta::simulator {

void ModelCatalog::add_dead_bytes(ModelTape& tape, int64_t position, int64_t byte_count) {
  catalog::TapeInfo& info = tape.info;
  dead_bytes += byte_count;
  info.dead_bytes += byte_count;
  info.oldest_delete_at_s = info.oldest_delete_at_s.value_or(now_s);
  info.first_dead_position = std::min(position, info.first_dead_position.value_or(position));
  if (position < info.repack_position) info.prefix_delete_at_s = info.prefix_delete_at_s.value_or(now_s);
}

void ModelCatalog::start_repacks(const catalog::ApplyDecisions& decisions) {
  for (const TapeId tape_id : decisions.repack_tape_ids) {
    catalog::TapeInfo& info = change_tape(tape_id).info;
    info.is_repacking = !info.is_scratch;
    info.repack_position = 0;
    info.prefix_delete_at_s.reset();
  }
  for (const TapeId tape_id : decisions.suffix_repack_tape_ids) {
    catalog::TapeInfo& info = get_tape(tape_id).info;
    info.repack_position = info.first_dead_position.value_or(0);
  }
  for (const TapeId tape_id : decisions.repack_tape_ids) {
    const ModelTape& tape = get_tape(tape_id);
    for (const auto& [position, file_index] : tape.segments) {
      if (position >= tape.info.repack_position) reconcile_file(file_index);
    }
  }
}

// Makes an empty tape scratch, and truncates one whose repack has emptied its suffix.
void ModelCatalog::reclaim_tape(ModelTape& tape) const {
  catalog::TapeInfo& info = tape.info;
  if (info.is_scratch || tape.mount_kind) return;
  if (tape.segments.empty()) {
    info.end_position = info.repack_position = 0;
    info.is_scratch = true;
    info.first_dead_position.reset();
    info.prefix_delete_at_s.reset();
  } else {
    const auto& [position, file_index] = *tape.segments.rbegin();
    if (!info.is_repacking || position >= info.repack_position) return;
    info.end_position = info.repack_position = position + files_[file_index].length;
    info.tail_since_s = info.tail_since_s.value_or(now_s);
  }
  info.is_full = info.is_repacking = false;
}

void ModelCatalog::record_erasure(ModelTape& tape) {
  catalog::TapeInfo& info = change_tape(tape.info.tape_id).info;
  if (!info.oldest_delete_at_s || info.is_repacking || info.end_position != info.repack_position) return;
  report.reclaim_delay_max_s = std::max(report.reclaim_delay_max_s.value_or(0), now_s - *info.oldest_delete_at_s);
  int64_t gap_bytes = info.end_position;
  for (const auto& [position, file_index] : tape.segments) gap_bytes -= files_[file_index].length;
  const int64_t erased_bytes = std::max<int64_t>(0, info.dead_bytes - gap_bytes);
  dead_bytes -= erased_bytes;
  info.dead_bytes -= erased_bytes;
  info.oldest_delete_at_s = gap_bytes > 0 ? info.prefix_delete_at_s : std::nullopt;
  if (gap_bytes == 0) {
    info.first_dead_position.reset();
    info.last_purge_uptime_s.reset();
  }
  info.repack_position = 0;
  info.prefix_delete_at_s = info.tail_since_s = std::nullopt;
}

}  // namespace fta::simulator
