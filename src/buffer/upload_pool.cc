#include "buffer/upload_pool.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "common/clock.h"

namespace fta::buffer {
namespace {

// The pool holds as many uploads as were requested in the last kDemandWindowS, and is refilled when half are left.
constexpr double kDemandWindowS = 1;
constexpr size_t kMinPoolSize = 6;  // Below it, the refills would save few catalog calls.
constexpr size_t kMaxPoolSize = 256;
constexpr double kUploadLifetimeS = 2;  // Bounds the age of a placement.
constexpr double kExpiryIntervalS = 0.5;

}  // namespace

UploadPool::UploadPool(ReplicaClient& client)
    : client_(client), thread_(std::bind_front(&UploadPool::maintain_pool, this)) {}

std::unique_ptr<Upload> UploadPool::open_upload(int64_t size) {
  const std::optional<catalog::PlacedUpload> placed = take_upload();
  if (!placed) return nullptr;
  auto upload = std::make_unique<ReplicatedUpload>(client_.get_router(), size, placed->file_id);
  const Status status = upload->open_placed_replicas(placed->replicas);
  if (status) return upload;
  spdlog::debug("file_id={} discarding the upload pool after: {}", placed->file_id, status.error().message);
  const std::lock_guard lock(mutex_);
  unused_file_ids_.push_back(placed->file_id);
  suspend_pool();
  return nullptr;
}

void UploadPool::discard_uploads() {
  const std::lock_guard lock(mutex_);
  suspend_pool();
}

void UploadPool::suspend_pool() {
  suspended_until_s_ = get_monotonic_s() + kUploadLifetimeS;
  remove_expired_entries(INFINITY);
  changed_.notify_one();
}

std::optional<catalog::PlacedUpload> UploadPool::take_upload() {
  const std::lock_guard lock(mutex_);
  const double now_s = get_monotonic_s();
  if (now_s < suspended_until_s_) return {};
  remove_expired_entries(now_s);
  request_times_s_.push_back(now_s);
  if (request_times_s_.size() > kMaxPoolSize) request_times_s_.pop_front();
  std::optional<catalog::PlacedUpload> upload;
  if (!uploads_.empty()) {
    upload = std::move(uploads_.front().upload);
    uploads_.pop_front();
  }
  if (get_refill_count() > 0) changed_.notify_one();
  return upload;
}

void UploadPool::remove_expired_entries(double now_s) {
  while (!request_times_s_.empty() && request_times_s_.front() + kDemandWindowS < now_s) request_times_s_.pop_front();
  for (; !uploads_.empty() && uploads_.front().expires_at_s < now_s; uploads_.pop_front()) {
    unused_file_ids_.push_back(uploads_.front().upload.file_id);
  }
}

size_t UploadPool::get_refill_count() const {
  const size_t pool_size = request_times_s_.size();
  return pool_size >= kMinPoolSize && uploads_.size() <= pool_size / 2 ? pool_size - uploads_.size() : 0;
}

std::vector<catalog::PlacedUpload> UploadPool::place_uploads(size_t count) const {
  std::vector<catalog::PlacedUpload> uploads;
  while (uploads.size() < count) {
    Result<catalog::PlacedUpload> upload = client_.place_future_upload(kMaxPooledUploadBytes);
    if (!upload) return {};
    uploads.push_back(std::move(*upload));
  }
  return uploads;
}

void UploadPool::maintain_pool(const std::stop_token& stop) {
  catalog::Membership& membership = client_.get_router().get_context().membership;
  const auto has_work = [this] { return get_refill_count() > 0 || !unused_file_ids_.empty(); };
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return has_work() || !uploads_.empty(); })) {
    changed_.wait_for(lock, stop, Seconds(kExpiryIntervalS), has_work);
    const double started_at_s = get_monotonic_s();
    remove_expired_entries(started_at_s);
    if (stop.stop_requested()) return;
    const size_t refill_count = get_refill_count();
    catalog::RegisterUploads request{membership.get_incarnation(), {}, std::exchange(unused_file_ids_, {})};
    lock.unlock();
    request.uploads = place_uploads(refill_count);
    const bool is_empty = request.uploads.empty() && request.unused_file_ids.empty();
    const Result<catalog::Empty> outcome = is_empty ? catalog::Empty{} : membership.get_catalog().call(request);
    if (!outcome) sleep_for(kExpiryIntervalS, stop);
    lock.lock();
    for (catalog::PlacedUpload& upload : request.uploads) {
      uploads_.push_back({std::move(upload), started_at_s + kUploadLifetimeS});
    }
    if (!outcome && outcome.error().code == ErrorCode::unavailable) {
      std::ranges::copy(request.unused_file_ids, std::back_inserter(unused_file_ids_));
    }
    // After an unknown outcome, the new uploads are aborted before any caller can take one.
    if (!outcome || request.uploads.size() < refill_count) suspend_pool();
  }
}

}  // namespace fta::buffer
