#include "catalog/protocol.h"

#include "auth/crypto.h"

namespace fta::catalog {

std::string encode_message(MessageHeader header, std::string_view body) {
  static const MessageHeader kDefaults;
  header.body_bytes = body.size();
  json::object fields;
  boost::mp11::mp_for_each<boost::describe::describe_members<MessageHeader, boost::describe::mod_public>>(
      [&](auto field) {
        if (header.*field.pointer != kDefaults.*field.pointer) fields[field.name] = to_json(header.*field.pointer);
      });
  std::string message = json::serialize(fields);
  message.append("\n").append(body);
  return message;
}

Status decode_messages(std::string_view data, const std::function<Status(MessageHeader&, std::string_view)>& handle) {
  while (!data.empty()) {
    const size_t header_bytes = data.find('\n');
    if (header_bytes == std::string_view::npos) return make_error(ErrorCode::invalid_argument, "a header has no end");
    auto header = FTA_TRY(parse_json<MessageHeader>(data.substr(0, header_bytes)));
    data.remove_prefix(header_bytes + 1);
    if (header.body_bytes > data.size()) {
      return make_error(ErrorCode::invalid_argument, "body_bytes={} exceeds the message", header.body_bytes);
    }
    FTA_TRY(handle(header, data.substr(0, header.body_bytes)));
    data.remove_prefix(header.body_bytes);
  }
  return {};
}

std::string compute_proof(MessageKind kind, const std::string& password, std::string_view server_nonce,
                          std::string_view client_nonce) {
  return auth::compute_hmac(password, fmt::format("{} {:?} {:?}", get_name(kind), server_nonce, client_nonce));
}

Result<json::value> parse_response(std::string_view text) {
  Result<json::value> response = parse_json(text);
  // The transaction has committed.
  if (!response) return make_error(ErrorCode::unavailable, "the catalog's response: {}", response.error().message);
  const json::object* object = response->if_object();
  if (object == nullptr || !object->contains("error_code")) return response;
  Error error;
  FTA_TRY(read_json(object->at("error_code"), error.code));
  FTA_TRY(read_json(object->at("error_message"), error.message));
  return tl::unexpected(std::move(error));
}

std::string format_error_response(const Error& error) {
  return json::serialize(json::object{{"error_code", get_name(error.code)}, {"error_message", error.message}});
}

}  // namespace fta::catalog
