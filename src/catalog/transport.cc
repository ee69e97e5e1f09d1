#include "catalog/transport.h"

#include <spdlog/spdlog.h>

#include "catalog/address_cache.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "common/progress.h"

namespace fta::catalog {
namespace {

constexpr double kMinRetryDelayS = 0.002;
constexpr double kMaxRetryDelayS = 0.25;
constexpr double kSessionRetryDelayS = 0.05;

}  // namespace

Transport::Transport(const ClusterConfig& config, CatalogOptions options)
    : config_{.cluster_id = config.cluster_id,
              .catalog_password = config.catalog_password,
              .settings = config.settings},
      options_(std::move(options)),
      position_(options_.seen_position) {
  saved_addresses_ = read_cached_addresses();
  for (const NodeConfig& member : select_nodes(config.nodes, Role::catalog))
    saved_addresses_.push_back({member.host, member.port + kCatalogServerPort});
  loop_.schedule(0, [this] {
    const std::lock_guard lock(mutex_);
    for (const ServerAddress& address : saved_addresses_) add_link(address);
  });
}

Transport::~Transport() { loop_.stop(); }

Result<std::string> Transport::execute_with_retries(const MessageHeader& header, const std::string& request,
                                                    double deadline_s, const std::stop_token& stop) {
  std::string first_problem;  // The last attempt often ends only because of deadline_s.
  for (double delay_s = 0;;) {
    Result<std::string> response = attempt_call(header, request, delay_s, deadline_s, stop);
    if (response && header.lane != Lane::control && FTA_INJECT_ERROR(("catalog.lose_reply." + header.name).c_str())) {
      response = make_error(ErrorCode::unavailable, "injected loss of the reply");
    }
    if (response || header.lane == Lane::utility) return response;
    Error& error = response.error();
    const bool is_repeat = delay_s > 0;
    if (error.code == ErrorCode::halted && options_.on_halt) options_.on_halt(error);
    if (error.code != ErrorCode::unavailable) {
      spdlog::error("catalog function {} failed: {}", header.name, error.message);
      // The earlier attempt may have committed.
      if (is_repeat && error.code != ErrorCode::corrupt) error.code = ErrorCode::unavailable;
      return response;
    }
    if (!is_repeat) first_problem = error.message;
    delay_s = std::clamp(2 * delay_s, kMinRetryDelayS, kMaxRetryDelayS);
    if (is_shut_down_ || get_monotonic_s() + delay_s >= deadline_s) {
      if (first_problem != error.message) error.message = fmt::format("{}; then {}", first_problem, error.message);
      return make_error(ErrorCode::unavailable, "the catalog is unavailable: {}", error.message);
    }
    if (!is_repeat && header.lane != Lane::control) {
      spdlog::info("repeating catalog function {}: {}", header.name, error.message);
    }
  }
}

// Waits for `delay_s` and a session, or for a new session, and then sends the call once.
Result<std::string> Transport::attempt_call(MessageHeader header, const std::string& request, double delay_s,
                                            double deadline_s, const std::stop_token& stop) {
  const auto shared_attempt = std::make_shared<Attempt>();
  Attempt& attempt = *shared_attempt;
  const std::stop_callback wake_on_stop(stop, [&] {
    const std::lock_guard lock(mutex_);
    attempt.changed.notify_one();
  });
  std::unique_lock lock(mutex_);
  const auto has_ended = [&] { return attempt.outcome || is_shut_down_ || stop.stop_requested(); };
  const auto wait_until = [&](double time_s, auto condition) {
    const ExpectedWait wait;
    attempt.changed.wait_for(lock, Seconds(time_s - get_monotonic_s()), [&] { return has_ended() || condition(); });
  };
  header.call_id = ++last_call_id_;
  const auto entry = attempts_.emplace(header.call_id, shared_attempt).first;
  if (delay_s > 0) {
    wait_until(get_monotonic_s() + delay_s, [&, first_count = session_count_] { return session_count_ > first_count; });
  }
  wait_until(deadline_s, [&] { return session_.has_value(); });
  if (session_ && !has_ended()) {
    attempt.is_sent = true;
    const http::Channel channel = *session_;
    lock.unlock();
    header.timeout_ms = static_cast<int64_t>(1000 * (deadline_s - get_monotonic_s()));
    channel.send(encode_message(std::move(header), request));
    lock.lock();
    wait_until(deadline_s, [] { return false; });
  }
  attempts_.erase(entry);
  if (attempt.outcome) return std::move(*attempt.outcome);
  if (has_ended()) return make_error(ErrorCode::unavailable, "the process is stopping");
  return make_error(ErrorCode::unavailable, "{}", attempt.is_sent ? "the primary has not answered" : problem_);
}

void Transport::handle_status(MemberLink& link) {
  const std::lock_guard lock(mutex_);
  // A standby's list leads to a primary that the configuration lacks.
  for (const ServerAddress& address : link.get_status().members) add_link(address);
  follow_highest_term();
  if (!session_ || &link != primary_) return;
  remove_former_members();
  save_new_members();
}

void Transport::add_link(const ServerAddress& address) {
  if (links_.contains(address)) return;
  const Hello hello{.node_name = options_.node_name, .waits_for_backup = options_.waits_for_backup};
  MemberLink::Listener& listener = *this;
  (links_[address] = std::make_shared<MemberLink>(config_, address, hello, loop_, listener))->connect();
}

void Transport::remove_former_members() {
  const std::vector<ServerAddress>& members = primary_->get_status().members;
  std::erase_if(links_, [&](const auto& entry) {
    if (entry.second.get() == primary_ || std::ranges::count(members, entry.first) > 0) return false;
    entry.second->disconnect();
    return true;
  });
}

// Another thread writes the file, so that a slow disk delays no call.
void Transport::save_new_members() {
  const std::vector<ServerAddress>& members = primary_->get_status().members;
  const auto is_saved = [&](const ServerAddress& address) { return std::ranges::count(saved_addresses_, address) > 0; };
  if (std::ranges::all_of(members, is_saved)) return;
  saved_addresses_ = members;
  save_thread_ = std::jthread([previous = std::move(save_thread_), name = options_.node_name, members]() mutable {
    if (previous.joinable()) previous.join();
    if (const Status status = save_cached_addresses(name, members); !status)
      spdlog::warn("the catalog's new members are not saved: {}", status.error().message);
  });
}

// It remembers no term, because a restored catalog starts with a lower one. A deposed primary cannot commit, so it
// opens no session.
void Transport::follow_highest_term() {
  MemberLink* highest = nullptr;
  std::vector<std::string> problems;
  for (const auto& [address, link] : links_) {
    const ServerStatus& status = link->get_status();
    if (!status.term_id.empty() && (!highest || status.term > highest->get_status().term)) highest = link.get();
    problems.push_back(format_address(address.host, address.port) + ": " + link->get_problem());
  }
  problem_ = fmt::format("{}", fmt::join(problems, "; "));
  const std::string term_id = highest ? highest->get_status().term_id : "";
  if (highest == primary_ && term_id == term_id_) return;
  primary_ = highest;
  term_id_ = term_id;
  session_.reset();
  for (const auto& [call_id, attempt] : attempts_) {
    if (!attempt->is_sent || attempt->outcome) continue;
    attempt->outcome = make_error(ErrorCode::unavailable, "the primary was lost: {}", problem_);
    attempt->changed.notify_one();
  }
  open_session();
}

void Transport::open_session() {
  opening_call_id_ = ++last_call_id_;
  if (!primary_) return;
  const MessageHeader header{.name = OpenSession::kFunction,
                             .call_id = opening_call_id_,
                             .lane = OpenSession::kLane,
                             .timeout_ms = static_cast<int64_t>(1000 * config_.settings.catalog_wait_s)};
  const OpenSession request{config_.cluster_id, options_.node_name, position_, options_.can_change_data};
  primary_->get_channel().send(encode_message(header, format_json(request)));
}

void Transport::finish_opening(const Status& status) {
  if (status) {
    session_ = primary_->get_channel();
    ++session_count_;
    for (const std::string& topic : topics_) session_->send(encode_message({MessageKind::subscribe, topic}));
    remove_former_members();
    save_new_members();
  } else {
    problem_ = status.error().message;
    loop_.schedule(kSessionRetryDelayS, [this, failed_call_id = opening_call_id_] {
      const std::lock_guard lock(mutex_);
      if (opening_call_id_ == failed_call_id) open_session();
    });
  }
  for (const auto& [call_id, attempt] : attempts_) {
    if (!status && status.error().code == ErrorCode::halted && !attempt->outcome) {
      attempt->outcome = tl::unexpected(status.error());
    }
    attempt->changed.notify_one();
  }
}

void Transport::handle_message(MemberLink& link, MessageHeader& header, std::string_view body) {
  // Only this thread writes primary_, term_id_ and session_.
  if (&link != primary_ || header.term_id != term_id_) return;
  if (header.kind == MessageKind::push) {
    if (session_ && !FTA_INJECT_ERROR("catalog.drop_wake_up")) subscriptions_->deliver_push(header.name, body);
    return;
  }
  Result<std::string> outcome = std::string(body);
  if (header.error_code) outcome = make_error(*header.error_code, "{}", body);
  std::unique_lock lock(mutex_);
  if (header.call_id == opening_call_id_) {
    finish_opening(outcome.and_then(parse_response).map([](const json::value&) {}));
  }
  // The session has shown that this term's history contains the previous position.
  if (session_ && header.lsn > (position_.term_id == term_id_ ? position_.lsn : 0)) position_ = {term_id_, header.lsn};
  const auto entry = attempts_.find(header.call_id);
  if (entry == attempts_.end() || entry->second->outcome) return;
  const std::shared_ptr<Attempt> attempt = entry->second;
  attempt->outcome = std::move(outcome);
  lock.unlock();  // Or the caller would wake only to wait for it.
  attempt->changed.notify_one();
}

Subscription Transport::subscribe(const std::string& topic, PushCallback callback) {
  Subscription subscription = subscriptions_->add_callback(topic, std::move(callback));
  const std::lock_guard lock(mutex_);
  topics_.insert(topic);
  if (session_) session_->send(encode_message({MessageKind::subscribe, topic}));
  return subscription;
}

CatalogPosition Transport::get_position() const {
  const std::lock_guard lock(mutex_);
  return position_;
}

void Transport::shut_down() {
  const std::lock_guard lock(mutex_);
  is_shut_down_ = true;
  for (const auto& [call_id, attempt] : attempts_) attempt->changed.notify_one();
}

}  // namespace fta::catalog
