#include "gateway/stage_status_cache.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "common/clock.h"
#include "common/progress.h"
#include "gateway/paths.h"

namespace fta::gateway {
namespace {

using StatusPointer = StageStatusCache::StatusPointer;

constexpr size_t kBlockFileCount = 256;
constexpr size_t kMaxRequestBytes = 16 << 20;
constexpr size_t kEntryOverheadBytes = 1024;
constexpr double kLoadWaitTimeoutS = 10;

std::string format_stage_file(const catalog::StageFile& file, int64_t started_at_s) {
  json::object object{{"path", decode_spelling(file.path)},
                      {"state", boost::to_upper_copy(std::string(get_name(file.state)))}};
  if (file.finished_at_s) {
    object["startedAt"] = started_at_s;
    object["finishedAt"] = static_cast<int64_t>(*file.finished_at_s);
  }
  // For gfal2, any "error" member means failure.
  if (file.state == catalog::StageState::failed) object["error"] = file.error;
  std::string entries = "," + json::serialize(object);
  for (const std::string& spelling : file.other_spellings) {
    object["path"] = decode_spelling(spelling);
    entries += "," + json::serialize(object);
  }
  return entries;
}

size_t get_memory_bytes(const StageStatus& status) {
  size_t byte_count = kEntryOverheadBytes;
  for (const auto& block : status.blocks) byte_count += block->get_memory_bytes();
  return byte_count;
}

// The version is that of the first page. A change that a later page already shows is applied again, with no effect.
Result<StatusPointer> load_status(catalog::Catalog& catalog, const std::string& request_id, const std::string& user) {
  auto status = std::make_shared<StageStatus>();
  status->loaded_at_s = get_monotonic_s();
  do {
    const catalog::StagePage page =
        FTA_TRY(catalog.call(catalog::GetStageRequest{request_id, user, status->next_cursor}));
    if (status->version.empty()) status->version = page.version;
    status->created_at_s = static_cast<int64_t>(page.created_at_s);
    status->next_cursor = page.next_cursor;
    for (size_t index = 0; index < page.files.size(); index += kBlockFileCount) {
      const auto files = std::span(page.files).subspan(index, std::min(kBlockFileCount, page.files.size() - index));
      status->blocks.push_back(std::make_shared<StageBlock>(files, status->created_at_s));
    }
  } while (!status->next_cursor.empty() && get_memory_bytes(*status) < kMaxRequestBytes);
  return status;
}

// Copies only the blocks that change.
StatusPointer apply_changes(const StageStatus& base, const catalog::StageChanges& changes) {
  auto status = std::make_shared<StageStatus>(base);
  status->version = changes.version;
  std::map<ptrdiff_t, std::shared_ptr<StageBlock>> copies_by_index;
  for (const catalog::StageFile& file : changes.files) {
    const auto block = std::ranges::lower_bound(status->blocks, file.key, {}, &StageBlock::get_last_key);
    if (block == status->blocks.end()) continue;
    std::shared_ptr<StageBlock>& copy = copies_by_index[block - status->blocks.begin()];
    if (!copy) *block = copy = std::make_shared<StageBlock>(**block);
    copy->replace_file(file);
  }
  return status;
}

}  // namespace

StageBlock::StageBlock(std::span<const catalog::StageFile> files, int64_t created_at_s) : created_at_s_(created_at_s) {
  members_.reserve(files.size());
  for (const catalog::StageFile& file : files) store_file(members_.emplace_back(Member{file.key}), text_.size(), file);
  text_.shrink_to_fit();
}

void StageBlock::replace_file(const catalog::StageFile& file) {
  size_t text_offset = 0;
  for (Member& member : members_) {
    if (member.key == file.key) return store_file(member, text_offset, file);
    text_offset += member.text_bytes;
  }
}

void StageBlock::store_file(Member& member, size_t text_offset, const catalog::StageFile& file) {
  const std::string text = format_stage_file(file, created_at_s_);
  text_.replace(text_offset, std::exchange(member.text_bytes, text.size()), text);
  if (member.is_waiting) --waiting_count_;
  member.is_waiting = file.state == catalog::StageState::submitted;
  if (member.is_waiting) ++waiting_count_;
  completed_at_s_ = std::max(completed_at_s_, static_cast<int64_t>(file.finished_at_s.value_or(0)));
}

size_t StageBlock::get_memory_bytes() const {
  return text_.capacity() + members_.size() * (sizeof(Member) + get_last_key().capacity());
}

std::optional<int64_t> StageBlock::get_completion_time_s() const {
  return waiting_count_ == 0 ? std::optional(completed_at_s_) : std::nullopt;
}

Result<StatusPointer> StageStatusCache::fetch_status(catalog::Catalog& catalog, const std::string& request_id,
                                                     const std::string& user) {
  if (StatusPointer status = FTA_TRY(refresh_status(catalog, request_id, user))) return status;
  const bool has_claim = claim_load(request_id);
  if (!has_claim) {
    if (StatusPointer status = FTA_TRY(refresh_status(catalog, request_id, user))) return status;
  }
  Result<StatusPointer> status = load_status(catalog, request_id, user);
  if (status) statuses_.store_status(request_id, *status, get_monotonic_s());
  if (has_claim) release_load(request_id);
  return status;
}

Result<StatusPointer> StageStatusCache::refresh_status(catalog::Catalog& catalog, const std::string& request_id,
                                                       const std::string& user) {
  StatusPointer status = statuses_.find_status(request_id, get_monotonic_s());
  if (!status || get_monotonic_s() > status->loaded_at_s + kReloadIntervalS) return nullptr;
  const auto changes = FTA_TRY(catalog.call(catalog::GetStageChanges{request_id, user, status->version}));
  if (changes.needs_reload) return nullptr;
  if (!changes.files.empty()) {
    status = apply_changes(*status, changes);
    statuses_.store_status(request_id, status, get_monotonic_s());
  }
  return status;
}

bool StageStatusCache::claim_load(const std::string& request_id) {
  std::unique_lock lock(mutex_);
  if (loading_ids_.insert(request_id).second) return true;
  const ExpectedWait wait;
  load_finished_.wait_for(lock, Seconds(kLoadWaitTimeoutS), [&] { return !loading_ids_.contains(request_id); });
  return false;
}

void StageStatusCache::release_load(const std::string& request_id) {
  const std::lock_guard lock(mutex_);
  loading_ids_.erase(request_id);
  load_finished_.notify_all();
}

StatusPointer StageStatusStore::find_status(const std::string& request_id, double now_s) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_id_.find(request_id);
  if (found == entries_by_id_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  entries_.front().used_at_s = now_s;
  return entries_.front().status;
}

// A concurrent poll can replace a status with an older one, which is still right for its own version.
void StageStatusStore::store_status(const std::string& request_id, const StatusPointer& status, double now_s) {
  const size_t memory_bytes = get_memory_bytes(*status);
  const std::lock_guard lock(mutex_);
  const auto remove_entry = [&](std::list<Entry>::iterator entry) {
    memory_bytes_ -= entry->memory_bytes;
    entries_by_id_.erase(entry->request_id);
    entries_.erase(entry);
  };
  if (const auto found = entries_by_id_.find(request_id); found != entries_by_id_.end()) remove_entry(found->second);
  entries_by_id_[request_id] = entries_.insert(entries_.begin(), {request_id, status, memory_bytes, now_s});
  memory_bytes_ += memory_bytes;
  while (!entries_.empty() && (memory_bytes_ > max_bytes_ || now_s > entries_.back().used_at_s + idle_timeout_s_)) {
    remove_entry(std::prev(entries_.end()));
  }
}

}  // namespace fta::gateway
