// Carries calls to the catalog server that announces the highest term.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "catalog/catalog.h"
#include "catalog/member_link.h"

namespace fta::catalog {

// Thread-safe. It has one thread, and one connection to each member.
class Transport final : MemberLink::Listener {
 public:
  Transport(const ClusterConfig& config, CatalogOptions options);
  ~Transport() override;

  // Returns the function's response. Sends the call again after a transient error, and at once to a new primary, until
  // the monotonic time `deadline_s`. Fails at once with `corrupt` if it reads a damaged page. As after `unavailable`,
  // an earlier attempt can have committed.
  Result<std::string> execute_with_retries(const MessageHeader& header, const std::string& request, double deadline_s,
                                           const std::stop_token& stop = {});

  Subscription subscribe(const std::string& topic, PushCallback callback);
  CatalogPosition get_position() const;
  void shut_down();

 private:
  struct Attempt {
    bool is_sent = false;
    std::optional<Result<std::string>> outcome;
    std::condition_variable changed;
  };

  Result<std::string> attempt_call(MessageHeader header, const std::string& request, double delay_s, double deadline_s,
                                   const std::stop_token& stop);

  void handle_status(MemberLink& link) override;
  void handle_message(MemberLink& link, MessageHeader& header, std::string_view body) override;

  // These run on the loop's thread, with mutex_ held.
  void add_link(const ServerAddress& address);
  void follow_highest_term();
  void open_session();
  void finish_opening(const Status& status);
  void remove_former_members();
  void save_new_members();

  const ClusterConfig config_;
  const CatalogOptions options_;
  const std::shared_ptr<Subscriptions> subscriptions_ = std::make_shared<Subscriptions>();
  http::EventLoop loop_{1};

  mutable std::mutex mutex_;
  std::map<ServerAddress, std::shared_ptr<MemberLink>> links_;
  std::vector<ServerAddress> saved_addresses_;  // In the configuration or the address cache.
  std::jthread save_thread_;
  MemberLink* primary_ = nullptr;
  std::string term_id_;                   // That primary_ announced.
  int64_t opening_call_id_ = 0;           // Of the OpenSession that was sent to primary_.
  std::optional<http::Channel> session_;  // The channel of primary_, once that has succeeded.
  int64_t session_count_ = 0;
  std::string problem_ = "no member has answered";  // Why there is no session.
  int64_t last_call_id_ = 0;
  std::map<int64_t, std::shared_ptr<Attempt>> attempts_;  // By call id.
  std::set<std::string> topics_;
  CatalogPosition position_;
  std::atomic<bool> is_shut_down_ = false;
};

}  // namespace fta::catalog
