// The formatted files of recently polled stage requests, so that a poll costs the catalog only what has changed.
#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "catalog/catalog.h"
#include "catalog/stage_operations.h"

namespace fta::gateway {

// Consecutive files of a stage request, as elements of the array "files" of the Tape REST API.
class StageBlock {
 public:
  // Precondition: `files` is not empty, and is sorted by key.
  StageBlock(std::span<const catalog::StageFile> files, int64_t created_at_s);

  // Does nothing if the block has no file with that key.
  void replace_file(const catalog::StageFile& file);

  std::string_view get_text() const { return text_; }  // A comma precedes each element.
  const std::string& get_last_key() const { return members_.back().key; }
  size_t get_memory_bytes() const;
  // When its last file finished. Empty while one is waiting.
  std::optional<int64_t> get_completion_time_s() const;

 private:
  struct Member {
    std::string key;
    size_t text_bytes = 0;
    bool is_waiting = false;
  };

  void store_file(Member& member, size_t text_offset, const catalog::StageFile& file);

  int64_t created_at_s_;
  int64_t completed_at_s_ = 0;
  int waiting_count_ = 0;
  std::string text_;
  std::vector<Member> members_;
};

struct StageStatus {
  double loaded_at_s = 0;  // Monotonic.
  std::string version;
  int64_t created_at_s = 0;
  std::vector<std::shared_ptr<const StageBlock>> blocks;
  std::string next_cursor;  // If the request is too large to cache, GetStageRequest returns the rest from here.
};

// Statuses by request id. Storing one evicts the least recently used ones that exceed `max_bytes`, or have not been
// used for `idle_timeout_s`. Each `now_s` is monotonic. Thread-safe.
class StageStatusStore {
 public:
  using StatusPointer = std::shared_ptr<const StageStatus>;

  StageStatusStore(size_t max_bytes, double idle_timeout_s) : max_bytes_(max_bytes), idle_timeout_s_(idle_timeout_s) {}

  // Returns null if the request has no entry.
  StatusPointer find_status(const std::string& request_id, double now_s);
  void store_status(const std::string& request_id, const StatusPointer& status, double now_s);

 private:
  struct Entry {
    std::string request_id;
    StatusPointer status;
    size_t memory_bytes = 0;
    double used_at_s = 0;
  };

  const size_t max_bytes_;
  const double idle_timeout_s_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The most recently used first.
  std::map<std::string, std::list<Entry>::iterator> entries_by_id_;
  size_t memory_bytes_ = 0;
};

// Thread-safe, and bounded in bytes.
class StageStatusCache {
 public:
  using StatusPointer = StageStatusStore::StatusPointer;

  // Every result is confirmed by a catalog call that began after this one (R1). Errors: those of GetStageRequest.
  Result<StatusPointer> fetch_status(catalog::Catalog& catalog, const std::string& request_id, const std::string& user);

 private:
  static constexpr size_t kMaxCacheBytes = 64 << 20;
  // Bounds how long a change that a damaged page has hidden stays unseen. It is also the idle timeout, so that an idle
  // entry's eviction never costs the catalog an additional load.
  static constexpr double kReloadIntervalS = 600;

  // Returns null if the request must be loaded.
  Result<StatusPointer> refresh_status(catalog::Catalog& catalog, const std::string& request_id,
                                       const std::string& user);
  // If another thread is loading the request, waits for that instead, and returns false.
  bool claim_load(const std::string& request_id);
  void release_load(const std::string& request_id);

  StageStatusStore statuses_{kMaxCacheBytes, kReloadIntervalS};
  std::mutex mutex_;
  std::set<std::string> loading_ids_;
  std::condition_variable load_finished_;
};

}  // namespace fta::gateway
