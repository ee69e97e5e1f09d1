#include "bench/simulator/model_buffer.h"

namespace fta::simulator {

ModelBuffer::ModelBuffer(const Settings& settings)
    : capacity_bytes_(settings.buffer_nodes * settings.buffer_capacity_bytes),
      replica_count_(std::min(2, settings.buffer_nodes)),
      floor_fractions_{settings.ingest_floor_fraction, settings.recall_floor_fraction, settings.repack_floor_fraction} {
}

int64_t ModelBuffer::get_available_bytes(SpaceClass space_class) const {
  const auto own_index = static_cast<size_t>(space_class);
  int64_t free_bytes = capacity_bytes_;
  int64_t available_bytes = capacity_bytes_;
  for (size_t index = 0; index < class_bytes_.size(); ++index) {
    double floor_fraction = floor_fractions_[index];
    if (index == static_cast<size_t>(SpaceClass::repack))
      floor_fraction = std::max(floor_fraction, repack_reserve_fraction_);
    const int64_t floor_bytes = index == own_index ? 0 : floor_fraction * capacity_bytes_;
    free_bytes -= class_bytes_[index];
    available_bytes -= std::max(class_bytes_[index], floor_bytes);
  }
  const int64_t unused_floor_bytes = floor_fractions_[own_index] * capacity_bytes_ - class_bytes_[own_index];
  return std::max<int64_t>({0, available_bytes, std::min(free_bytes, unused_floor_bytes)});
}

scheduler::BufferState ModelBuffer::get_state() const {
  scheduler::BufferState state;
  state.node_count = 1;
  state.capacity_bytes = capacity_bytes_;
  state.ingest_bytes = class_bytes_[static_cast<size_t>(SpaceClass::ingest)];
  state.repack_bytes = class_bytes_[static_cast<size_t>(SpaceClass::repack)];
  state.ingest_available_bytes = get_available_bytes(SpaceClass::ingest);
  state.max_recall_file_bytes = state.recall_available_bytes = get_available_bytes(SpaceClass::recall);
  state.max_repack_file_bytes = state.repack_available_bytes = get_available_bytes(SpaceClass::repack);
  state.max_unheld_repack_bytes = capacity_bytes_;  // The model has no streaming mounts.
  state.recall_limit_bytes = (1 - floor_fractions_[0] - floor_fractions_[2]) * capacity_bytes_;
  return state;
}

void ModelBuffer::store_file(size_t file_index, int64_t size, std::optional<SpaceClass> space_class,
                             buffer::CacheSegment segment) {
  remove_file(file_index);
  Replica replica{space_class == SpaceClass::ingest ? get_ingest_bytes(size) : size, space_class, segment};
  while (used_bytes_ + replica.byte_count > capacity_bytes_) {
    const std::list<size_t>& victims = cache_[buffer::select_victim_segment(segment_bytes_)];
    if (victims.empty()) break;
    remove_file(victims.front());
  }
  used_bytes_ += replica.byte_count;
  if (space_class) {
    class_bytes_[static_cast<size_t>(*space_class)] += replica.byte_count;
  } else {
    replica.cache_entry = cache_[segment].insert(cache_[segment].end(), file_index);
    segment_bytes_[segment] += size;
  }
  replicas_[file_index] = replica;
}

void ModelBuffer::remove_file(size_t file_index) {
  const auto entry = replicas_.find(file_index);
  if (entry == replicas_.end()) return;
  const Replica& replica = entry->second;
  used_bytes_ -= replica.byte_count;
  if (replica.space_class) {
    class_bytes_[static_cast<size_t>(*replica.space_class)] -= replica.byte_count;
  } else {
    cache_[replica.segment].erase(replica.cache_entry);
    segment_bytes_[replica.segment] -= replica.byte_count;
  }
  replicas_.erase(entry);
}

}  // namespace fta::simulator
