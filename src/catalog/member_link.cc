#include "catalog/member_link.h"

#include "auth/crypto.h"
#include "common/random.h"

namespace fta::catalog {
namespace {

constexpr double kMinRetryDelayS = 0.02;
constexpr double kMaxRetryDelayS = 0.5;

}  // namespace

void MemberLink::connect() {
  if (is_disconnected_) return;
  const Settings& settings = config_.settings;
  loop_.connect({address_.host, address_.port, !settings.tls_certificate_file.empty(), settings.tls_ca_file},
                shared_from_this());
}

void MemberLink::disconnect() {
  is_disconnected_ = true;
  channel_.close();
}

void MemberLink::handle_open(http::Channel channel) { channel_ = std::move(channel); }

Status MemberLink::handle_data(std::string_view data) {
  return decode_messages(data, [this](MessageHeader& header, std::string_view body) -> Status {
    if (is_disconnected_) return make_error(ErrorCode::cancelled, "the member has been removed");
    if (!is_authenticated_) return authenticate_server(header.kind, body);
    if (header.kind == MessageKind::status) {
      status_ = FTA_TRY(parse_json<ServerStatus>(body));
      problem_ = status_.term_id.empty() ? "not the primary" : "no answer";
      listener_.handle_status(*this);
    } else {
      listener_.handle_message(*this, header, body);
    }
    return {};
  });
}

Status MemberLink::authenticate_server(MessageKind kind, std::string_view body) {
  if (kind == MessageKind::challenge) {
    hello_.nonce = generate_random_id();
    hello_.proof = compute_proof(MessageKind::hello, config_.catalog_password, body, hello_.nonce);
    expected_proof_ = compute_proof(MessageKind::welcome, config_.catalog_password, body, hello_.nonce);
    channel_.send(encode_message({MessageKind::hello}, format_json(hello_)));
    return {};
  }
  if (kind != MessageKind::welcome || expected_proof_.empty() ||
      !auth::equals_in_constant_time(body, expected_proof_)) {
    return make_error(ErrorCode::unauthenticated, "the server does not know catalog_password");
  }
  is_authenticated_ = true;
  retry_delay_s_ = 0;
  channel_.mark_authenticated();
  return {};
}

void MemberLink::handle_close(const std::string& reason) {
  if (is_disconnected_) return;
  problem_ = is_authenticated_ || expected_proof_.empty() ? reason : "authentication failed: " + reason;
  is_authenticated_ = false;
  expected_proof_.clear();
  status_ = {};
  retry_delay_s_ = std::clamp(2 * retry_delay_s_, kMinRetryDelayS, kMaxRetryDelayS);
  loop_.schedule(retry_delay_s_, [self = shared_from_this()] { self->connect(); });
  listener_.handle_status(*this);
}

}  // namespace fta::catalog
