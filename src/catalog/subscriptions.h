// The callbacks for the topics to which one client subscribes.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace fta::catalog {

// Its callback is not running, and never runs again, once it has been destroyed.
using Subscription = std::shared_ptr<void>;
using PushCallback = std::function<void(std::string_view payload)>;

// Thread-safe.
class Subscriptions : public std::enable_shared_from_this<Subscriptions> {
 public:
  Subscription add_callback(const std::string& topic, PushCallback callback) {
    const std::lock_guard lock(mutex_);
    return {this, [self = shared_from_this(), entry = callbacks_.emplace(topic, std::move(callback))](void*) {
              const std::lock_guard erase_lock(self->mutex_);
              self->callbacks_.erase(entry);
            }};
  }

  void deliver_push(const std::string& topic, std::string_view payload) const {
    const std::lock_guard lock(mutex_);
    for (auto [entry, end] = callbacks_.equal_range(topic); entry != end; ++entry) entry->second(payload);
  }

 private:
  mutable std::mutex mutex_;
  std::multimap<std::string, PushCallback> callbacks_;
};

}  // namespace fta::catalog
