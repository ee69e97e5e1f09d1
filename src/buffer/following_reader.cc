#include "buffer/following_reader.h"

#include "common/clock.h"
#include "common/progress.h"

namespace fta::buffer {
namespace {

constexpr double kPollIntervalS = 0.05;
// A partial read holds no reference, so a long one could outlast upload_commit_timeout_s of the complete replica.
constexpr int64_t kMaxPartialReadBytes = 256 << 20;

}  // namespace

FollowingReader::FollowingReader(const ReadRequest& range, Outcome outcome, Opener opener)
    : remainder_(range), outcome_(std::move(outcome)), opener_(std::move(opener)) {
  remainder_.is_partial = true;
}

// A partial file does not exist at first, and is renamed or unlinked at the end. So its errors only mean "not yet":
// the outcome, or the read of the complete replica, reports those that last.
Result<std::string_view> FollowingReader::read() {
  for (double delay_s = 0; remainder_.length > 0; delay_s = kPollIntervalS) {
    if (source_ != nullptr) {
      Result<std::string_view> part = source_->read();
      const int64_t byte_count = part ? std::ssize(*part) : 0;
      remainder_.offset += byte_count;
      remainder_.length -= byte_count;
      if (byte_count > 0 || !remainder_.is_partial) return part;
    }
    report_progress();  // The writer may be waiting for a peer.
    FTA_TRY(open_source(delay_s));
  }
  return std::string_view();
}

Status FollowingReader::open_source(double delay_s) {
  source_.reset();
  if (outcome_.wait_for(Seconds(delay_s)) == std::future_status::ready) {
    remainder_.file = FTA_TRY(outcome_.get());
    remainder_.length = std::min(remainder_.length, remainder_.file.size - remainder_.offset);
    remainder_.is_partial = false;
    source_ = FTA_TRY(opener_(remainder_));
    return {};
  }
  ReadRequest range = remainder_;
  range.length = std::min(range.length, kMaxPartialReadBytes);
  if (auto source = opener_(range)) source_ = std::move(*source);
  return {};
}

}  // namespace fta::buffer
