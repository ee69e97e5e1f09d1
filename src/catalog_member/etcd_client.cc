#include "catalog_member/etcd_client.h"

#include "common/base64.h"

namespace fta::catalog_member {
namespace {

constexpr double kTimeoutS = 1.5;

// The gateway encodes 64-bit integers as strings, and omits default values.
struct RangeResponse {
  struct Entry {
    std::string value;
    std::string mod_revision;
    FTA_FIELDS(Entry, value, mod_revision)
  };
  std::vector<Entry> kvs;
  FTA_FIELDS(RangeResponse, kvs)
};

struct AuthenticateResponse {
  std::string token;
  FTA_FIELDS(AuthenticateResponse, token)
};

std::string encode_key(const std::string& key) {
  return encode_base64(fmt::format("/service/{}/{}", EtcdClient::kScope, key));
}

}  // namespace

EtcdClient::EtcdClient(const Members& members, const NodeConfig& node)
    : members_(members), url_(members.get_url(node, kEtcdClientPort)) {}

Result<json::value> EtcdClient::send(const std::string& path, const json::value& request,
                                     const std::string& token) const {
  http::ClientRequest message{"POST", url_ + "/v3" + path, {}, json::serialize(request), kTimeoutS};
  if (!token.empty()) message.headers.set("Authorization", token);
  const http::Response response = FTA_TRY(members_.get_client().send(message));
  if (response.is_success()) return parse_json(response.body);
  return make_error(ErrorCode::unavailable, "etcd {}: {}", path, response.body);
}

Result<std::string> EtcdClient::fetch_token() {
  const json::value credentials = {{"name", "root"}, {"password", members_.get_secrets().etcd_password}};
  auto response = FTA_TRY(send("/auth/authenticate", credentials).and_then(from_json<AuthenticateResponse>));
  const std::lock_guard lock(mutex_);
  return token_ = response.token;
}

Result<json::value> EtcdClient::call(const std::string& path, const json::value& request) {
  std::unique_lock lock(mutex_);
  const std::string token = token_;
  lock.unlock();
  if (!token.empty()) {
    auto response = send(path, request, token);
    if (response || response.error().message.find("auth") == std::string::npos) return response;
  }
  return send(path, request, FTA_TRY(fetch_token()));
}

Status EtcdClient::enable_authentication() {
  const auto token = fetch_token();
  if (token || token.error().message.find("not enabled") == std::string::npos) return token.map([](const auto&) {});
  // Members race to do this, so a step can find its work done.
  for (const auto& [path, request] : std::initializer_list<std::pair<const char*, json::object>>{
           {"/auth/user/add", {{"name", "root"}, {"password", members_.get_secrets().etcd_password}}},
           {"/auth/role/add", {{"name", "root"}}},
           {"/auth/user/grant", {{"user", "root"}, {"role", "root"}}},
           {"/auth/enable", {}}}) {
    const auto response = send(path, request);
    if (!response && response.error().message.find("already exists") == std::string::npos) FTA_TRY(response);
  }
  // etcd does not refuse a token of an earlier cluster, but waits for the log index that the token contains.
  FTA_TRY(fetch_token());
  return {};
}

Result<EtcdEntry> EtcdClient::get(const std::string& key, int64_t revision) {
  const auto response =
      FTA_TRY(call("/kv/range", {{"key", encode_key(key)}, {"revision", revision}}).and_then(from_json<RangeResponse>));
  if (response.kvs.empty()) return EtcdEntry{};
  return EtcdEntry{FTA_TRY(decode_base64(response.kvs[0].value)), std::stoll(response.kvs[0].mod_revision)};
}

Result<bool> EtcdClient::compare_and_set(const std::map<std::string, int64_t>& expected_revisions,
                                         const std::string& key, const std::optional<std::string>& value) {
  json::array comparisons;
  for (const auto& [compared_key, revision] : expected_revisions) {
    comparisons.push_back({{"key", encode_key(compared_key)}, {"target", "MOD"}, {"mod_revision", revision}});
  }
  json::object change = {{"key", encode_key(key)}};
  if (value) change["value"] = encode_base64(*value);
  json::array operations;
  operations.emplace_back(json::object{{value ? "request_put" : "request_delete_range", change}});
  const json::value response = FTA_TRY(call("/kv/txn", {{"compare", comparisons}, {"success", operations}}));
  return response.as_object().contains("succeeded");
}

}  // namespace fta::catalog_member
