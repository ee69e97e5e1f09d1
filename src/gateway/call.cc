#include "gateway/call.h"

#include <openssl/sha.h>

#include <cmath>

#include "common/path.h"
#include "node/request_identity.h"
#include "node/visible_entry.h"

namespace fta::gateway {

Result<catalog::RequestIdentity> Call::get_identity() const {
  return node::parse_request_identity(principal.subject, exchange.get_request().headers);
}

bool Call::has_user_agent(std::initializer_list<std::string_view> prefixes) const {
  const std::string_view user_agent = get_header("User-Agent");
  return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return user_agent.starts_with(prefix); });
}

Result<bool> Call::forbids_overwrite() const {
  const std::string_view value = get_header("Overwrite");
  if (value == "F" || value == "f") return true;
  if (value == "T" || value == "t" || value.empty()) return false;
  return make_error(ErrorCode::invalid_argument, "Overwrite must be T or F");
}

Result<catalog::Entry> Call::look_up_visible_entry() const {
  return node::look_up_visible_entry(gateway.get_catalog(), principal, path);
}

catalog::ListedVersion Call::describe_version(FileId file_id, double created_at_s) const {
  return {principal.subject, path, file_id, std::llround(created_at_s * 1e6)};
}

Status Call::record_listing(FileId file_id, double created_at_s) const {
  if (trusts_listed_size())
    FTA_TRY(gateway.get_catalog().call(catalog::RecordListing{describe_version(file_id, created_at_s)}));
  return {};
}

Status Call::respond_with_error(const Error& error, std::optional<int> status) const {
  if (exchange.has_begun_response()) return tl::unexpected(error);
  http::Response response = http::make_problem_response(error, status);
  if (error.code == ErrorCode::not_on_disk || error.code == ErrorCode::buffer_full) {
    response.headers.set("Retry-After", std::to_string(std::lround(gateway.get_settings().retry_after_s)));
  }
  return exchange.send_response(response);
}

tl::unexpected<Error> make_overwrite_error(std::string_view path, bool is_exclusive) {
  if (is_exclusive) return make_error(ErrorCode::precondition_failed, "{} already exists", path);
  return make_error(ErrorCode::permission_denied, "{} already exists, and replacing it needs storage.modify", path);
}

std::string derive_request_id(std::string_view user, std::string_view key) {
  const std::string input = fmt::format("{}\n{}", user, key);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(std::span(hash).first(16), ""));
}

std::string get_public_url(const Gateway& gateway, const http::Request& request) {
  const std::string node_url = get_node_url(gateway.context.config, gateway.context.node);
  const std::string_view host = request.headers.get("Host");
  const std::string url = fmt::format("{}://{}", node_url.substr(0, node_url.find(':')), host);
  return host.find_first_of("/?#@") == std::string_view::npos && http::parse_url(url) ? url : node_url;
}

Status StreamedResponse::append(std::string_view text) {
  constexpr size_t kChunkBytes = 256 << 10;
  response_.body += text;
  if (response_.body.size() < kChunkBytes) return {};
  FTA_TRY(exchange_.check_credential());
  if (!exchange_.has_begun_response()) FTA_TRY(exchange_.begin_response(response_.status, response_.headers, {}));
  FTA_TRY(exchange_.write(response_.body));
  response_.body.clear();
  return {};
}

Status StreamedResponse::finish_body() {
  FTA_TRY(exchange_.check_credential());
  if (!exchange_.has_begun_response()) return exchange_.send_response(response_);
  return response_.body.empty() ? Status() : exchange_.write(response_.body);
}

}  // namespace fta::gateway
