#include "catalog/wake_ups.h"

#include <utility>

#include "common/clock.h"

namespace fta::catalog {

WakeUps::Listener::Listener(WakeUps& wake_ups, WakeUp wake_up) : mutex_(&wake_ups.mutex_) {
  const std::lock_guard lock(*mutex_);
  channel_ = &wake_ups.channels_[wake_up];
  seen_count_ = channel_->notification_count;
}

bool WakeUps::Listener::wait_for_wake_up(double timeout_s, const std::stop_token& stop) {
  std::unique_lock lock(*mutex_);
  if (timeout_s > 0) {
    channel_->notified.wait_for(lock, stop, Seconds(timeout_s),
                                [&] { return channel_->notification_count != seen_count_; });
  }
  return std::exchange(seen_count_, channel_->notification_count) != channel_->notification_count;
}

void WakeUps::notify_listeners(WakeUp wake_up) {
  const std::lock_guard lock(mutex_);
  Channel& channel = channels_[wake_up];
  ++channel.notification_count;
  channel.notified.notify_all();
}

}  // namespace fta::catalog
