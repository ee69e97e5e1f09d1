#include "catalog_server/server.h"

#include <spdlog/spdlog.h>

#include <latch>

#include "auth/crypto.h"
#include "catalog_server/primary_term.h"
#include "common/clock.h"
#include "common/fault_point.h"
#include "common/random.h"

namespace fta::catalog_server {
namespace {

using catalog::encode_message;
using catalog::MessageKind;

constexpr double kProgressIntervalS = 0.25;
constexpr int kLoggedRefusalInterval = 100;
constexpr double kBeginDurationS = 10;  // After that, a term that has not begun counts as stalled.
constexpr double kMinBeginRetryDelayS = 0.005;
constexpr double kMaxBeginRetryDelayS = 0.5;

std::map<std::string, std::string> make_backend_parameters(const ServerOptions& options) {
  auto parameters = catalog::make_client_parameters(options.config, options.member);
  // A cancelled commit differs from a replicated one only by its warning (R1).
  // The connection check rolls back an abandoned transaction. PostgreSQL suspends it once the commit has begun.
  parameters.insert({{"application_name", "fta:server"},
                     {"options", "-c client_min_messages=warning -c client_connection_check_interval=1s"}});
  return parameters;
}

}  // namespace

class Server::ClientHandler final : public http::ChannelHandler {
 public:
  explicit ClientHandler(Server& server) : server_(server) {}

 private:
  void handle_open(http::Channel channel) override {
    channel_ = std::move(channel);
    channel_.send(encode_message({MessageKind::challenge}, nonce_));
  }

  Status handle_data(std::string_view data) override {
    if (FTA_INJECT_ERROR("catalog_server.close_connection"))
      return make_error(ErrorCode::unavailable, "injected error");
    return catalog::decode_messages(data, [this](catalog::MessageHeader& header, std::string_view body) -> Status {
      if (!client_) return authenticate_client(FTA_TRY(parse_json<catalog::Hello>(body)));
      const auto term = server_.get_serving_term();
      // Otherwise the status that ends the client's session is on its way.
      return term ? term->handle_message(client_, header, body) : Status();
    });
  }

  Status authenticate_client(const catalog::Hello& hello) {
    const auto compute_proof = [&](MessageKind kind) {
      return catalog::compute_proof(kind, server_.options_.config.catalog_password, nonce_, hello.nonce);
    };
    if (!auth::equals_in_constant_time(hello.proof, compute_proof(MessageKind::hello))) {
      if (server_.refusal_count_++ % kLoggedRefusalInterval == 0) {
        spdlog::warn("refused the catalog client {:?}, which does not know catalog_password", hello.node_name);
      }
      return make_error(ErrorCode::unauthenticated, "the client does not know catalog_password");
    }
    channel_.mark_authenticated();
    channel_.send(encode_message({MessageKind::welcome}, compute_proof(MessageKind::welcome)));
    client_ = std::make_shared<const Client>(Client{channel_, hello});
    const std::lock_guard lock(server_.clients_mutex_);
    server_.clients_.insert(client_);
    channel_.send(encode_message({MessageKind::status}, format_json(server_.status_)));
    return {};
  }

  void handle_close(const std::string&) override {
    if (!client_) return;
    if (const auto term = server_.get_serving_term()) term->remove_client(client_);
    const std::lock_guard lock(server_.clients_mutex_);
    server_.clients_.erase(client_);
  }

  Server& server_;
  const std::string nonce_ = generate_random_id();
  http::Channel channel_;
  std::shared_ptr<const Client> client_;  // Null until it has authenticated.
};

Server::Server(ServerOptions options)
    : options_(std::move(options)),
      pool_(make_backend_parameters(options_), AdmissionQueue::kBackendCount),
      term_thread_(std::bind_front(&Server::run_terms, this)) {
  for (int thread_index = 0; thread_index < kNetworkThreadCount; ++thread_index) record_progress(thread_index);
}

Result<std::unique_ptr<Server>> Server::start(ServerOptions options) {
  std::unique_ptr<Server> self(new Server(std::move(options)));
  const NodeConfig& member = self->options_.member;
  const Settings& settings = self->options_.config.settings;
  FTA_TRY(self->loop_.listen(
      {member.listen_address, member.port + kCatalogServerPort, settings.tls_certificate_file, settings.tls_key_file},
      [&server = *self] { return std::make_shared<ClientHandler>(server); }));
  return self;
}

Server::~Server() {
  loop_.stop();
  set_role({});
}

void Server::set_role(const MemberRole& role) {
  std::vector<catalog::ServerAddress> members;
  members.reserve(role.members.size());
  for (const NodeConfig& member : role.members) members.push_back({member.host, member.port + kCatalogServerPort});
  const int64_t primary_term = role.is_primary ? role.term : 0;
  const std::lock_guard lock(role_mutex_);
  if (primary_term == primary_term_ && members == members_) return;
  members_ = std::move(members);
  if (std::exchange(primary_term_, primary_term) != primary_term) {
    if (term_) std::exchange(term_, nullptr)->request_stop();
    is_serving_ = false;
    begin_due_at_s_ = get_monotonic_s() + kBeginDurationS;
    role_changed_.notify_all();
  }
  if (term_) term_->get_dispatcher().set_member_count(members_.size());
  loop_.schedule(0, [this] { announce_status(); });
}

std::shared_ptr<PrimaryTerm> Server::get_serving_term() const {
  const std::lock_guard lock(role_mutex_);
  return is_serving_ ? term_ : nullptr;
}

void Server::announce_status() {
  const std::lock_guard clients_lock(clients_mutex_);
  std::unique_lock role_lock(role_mutex_);
  const catalog::ServerStatus status{primary_term_, is_serving_ ? term_->get_term_id() : "", members_};
  role_lock.unlock();
  if (std::exchange(status_, status) == status) return;
  const std::string message = encode_message({MessageKind::status}, format_json(status));
  for (const auto& client : clients_) client->channel.send(message);
}

void Server::run_terms(const std::stop_token& stop) {
  for (double delay_s = 0; sleep_for(delay_s, stop);) {
    const Status status = serve_term(stop);
    if (!status) spdlog::warn("the catalog server cannot begin its term yet: {}", status.error().message);
    delay_s = status ? 0 : std::clamp(2 * delay_s, kMinBeginRetryDelayS, kMaxBeginRetryDelayS);
  }
}

// Waits until this member is the primary, and returns when its role changes again.
Status Server::serve_term(const std::stop_token& stop) {
  // Its destruction blocks, so it must happen on this thread: the other threads only borrow it.
  PrimaryTerm term(options_, pool_);
  std::unique_lock lock(role_mutex_);
  if (!role_changed_.wait(lock, stop, [&] { return primary_term_ != 0; })) return {};
  const auto returned = std::make_shared<std::latch>(1);
  term_.reset(&term, [returned](PrimaryTerm*) { returned->count_down(); });
  term.get_dispatcher().set_member_count(members_.size());
  lock.unlock();
  Status status = term.begin();
  lock.lock();
  if (status && term_) {
    is_serving_ = true;
    loop_.schedule(0, [this] { announce_status(); });
    spdlog::info("the catalog server takes calls in term {}, with term_id={}", primary_term_, term.get_term_id());
    role_changed_.wait(lock, [&] { return !term_; });
  }
  term_.reset();
  lock.unlock();
  returned->wait();
  return status;
}

double Server::get_term_progress_at_s() {
  const double now_s = get_monotonic_s();
  const std::lock_guard lock(role_mutex_);
  if (is_serving_) return term_->get_progress_at_s();
  if (primary_term_ == 0 || (term_ && term_->is_migrating())) begin_due_at_s_ = now_s + kBeginDurationS;
  return std::min(now_s, begin_due_at_s_);
}

void Server::record_progress(int thread_index) {
  progress_at_s_.at(thread_index) = get_term_progress_at_s();
  loop_.schedule(kProgressIntervalS, std::bind_front(&Server::record_progress, this, thread_index), thread_index);
}

int Server::get_client_count() {
  const std::lock_guard lock(clients_mutex_);
  return static_cast<int>(clients_.size());
}

double Server::get_stall_s() const {
  return get_monotonic_s() - *std::min_element(progress_at_s_.begin(), progress_at_s_.end());
}

}  // namespace fta::catalog_server
