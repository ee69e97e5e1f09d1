// The messages between a catalog client and a catalog server. docs/catalog-server.md shows their order.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "catalog/operation.h"
#include "catalog/position.h"
#include "common/json.h"

namespace fta::catalog {

// Lane::utility has no timeout in effect.
inline constexpr double kUtilityTimeoutS = 7 * 86'400;

// Kind       Sender  Body
// challenge  server  a nonce
// hello      client  Hello
// welcome    server  its proof
// status     server  ServerStatus
// call       client  the request
// answer     server  the response, or with error_code the error's message
// subscribe  client  none
// push       server  the payload
BOOST_DEFINE_ENUM_CLASS(MessageKind, challenge, hello, welcome, status, call, answer, subscribe, push)

struct MessageHeader {
  MessageKind kind = MessageKind::call;
  std::string name;  // The function of a call, or a topic.
  int64_t call_id = 0;
  // For a call.
  Lane lane = Lane::batched;
  Durability durability = Durability::immediate;
  std::string user;
  int64_t timeout_ms = 0;
  // For an answer. The error is that of the transaction; an error that the function returned is in the body.
  std::optional<ErrorCode> error_code;
  std::string term_id;
  int64_t lsn = 0;  // Zero if the term has no position yet.
  size_t body_bytes = 0;
  FTA_FIELDS(MessageHeader, kind, name, call_id, lane, durability, user, timeout_ms, error_code, term_id, lsn,
             body_bytes)
};

struct Hello {
  std::string nonce;
  std::string proof;
  std::string node_name;
  bool waits_for_backup = true;
  FTA_FIELDS(Hello, nonce, proof, node_name, waits_for_backup)
};

struct ServerAddress {
  std::string host;
  int port = 0;
  FTA_FIELDS(ServerAddress, host, port)
  auto operator<=>(const ServerAddress&) const = default;
};

// Sent after `welcome`, and after each change.
struct ServerStatus {
  int64_t term = 0;
  std::string term_id;  // Empty unless this server takes calls.
  std::vector<ServerAddress> members;
  FTA_FIELDS(ServerStatus, term, term_id, members)
  bool operator==(const ServerStatus&) const = default;
};

// A client's first call in each term (R7). Fails with `halted` if the catalog is another cluster's, lacks `position` or
// has been halted. The first client whose position it lacks halts it.
struct OpenSession {
  FTA_OPERATION(open_session, control, Empty)
  std::string cluster_id;
  std::string node_name;
  CatalogPosition position;
  bool can_change_data = false;  // See CatalogOptions.
  FTA_FIELDS(OpenSession, cluster_id, node_name, position, can_change_data)
};

// Returns the end of the last term in which a session had `can_change_data`. The position has no term_id if that is the
// current term, or if there is none.
struct GetDataChangeEnd {
  FTA_OPERATION(get_data_change_end, paced, CatalogPosition)
  FTA_FIELDS(GetDataChangeEnd)
};

// Returns one line of JSON with the fields of `header` that differ from their defaults, followed by `body`.
std::string encode_message(MessageHeader header, std::string_view body = {});

// Calls `handle` for each of the concatenated messages in `data`, until the first error.
Status decode_messages(std::string_view data, const std::function<Status(MessageHeader&, std::string_view)>& handle);

// Shows that the sender of a `hello` or a `welcome` knows `password`, for one connection only.
std::string compute_proof(MessageKind kind, const std::string& password, std::string_view server_nonce,
                          std::string_view client_nonce);

// Returns the error that a SQL function returned with make_error(), or else the response.
Result<json::value> parse_response(std::string_view text);

// The inverse, for an error.
std::string format_error_response(const Error& error);

}  // namespace fta::catalog
