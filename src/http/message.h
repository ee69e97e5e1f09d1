// The parts of an HTTP message that the server and the client share, URL encoding, and the mapping of errors.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/json.h"
#include "common/result.h"

namespace fta::http {

// Header fields in order. Names compare without case. A message is not sent if a field contains a control character.
// Content-Length, Transfer-Encoding, Connection, Host and Expect are written by the server and the client.
class Headers {
 public:
  using Field = std::pair<std::string, std::string>;

  Headers() = default;
  Headers(std::initializer_list<Field> fields) : fields_(fields) {}

  // Returns the first value of `name`.
  std::optional<std::string_view> find(std::string_view name) const;
  // Returns the first value of `name`, or "" if it is absent.
  std::string_view get(std::string_view name) const { return find(name).value_or(""); }
  // Returns invalid_argument if `name` has lines with different values: a proxy or the sender may mean any of them.
  Status check_single_value(std::string_view name) const;
  // Returns all values of `name` as one comma-separated list.
  std::string join_values(std::string_view name) const;
  // Replaces every value of `name`.
  void set(std::string_view name, std::string_view value);
  void add(std::string_view name, std::string_view value) { fields_.emplace_back(name, value); }

  auto begin() const { return fields_.begin(); }
  auto end() const { return fields_.end(); }

 private:
  std::vector<Field> fields_;
};

struct Response {
  int status = 200;
  Headers headers;
  std::string body;

  bool is_success() const { return status >= 200 && status < 300; }
};

using Query = std::map<std::string, std::string, std::less<>>;

struct Url {
  bool is_tls = false;
  std::string host;  // Without the brackets of an IPv6 address.
  int port = 0;
  std::string path;    // Decoded.
  std::string target;  // The encoded path and query.
};

// Accepts absolute http and https URLs.
Result<Url> parse_url(std::string_view url);

// Percent-encodes everything but unreserved characters and, for a path, "/".
std::string encode_path(std::string_view path);
std::string encode_component(std::string_view text);

// "+" is a literal character here and in queries.
Result<std::string> decode_percent(std::string_view text);

// Returns "?name=value&...", or "" for an empty query.
std::string format_query(const Query& query);
// Parses the part after "?".
Result<Query> parse_query(std::string_view text);

// Returns the non-empty elements of a comma-separated field, without surrounding whitespace.
std::vector<std::string> split_list(std::string_view field);

// Returns the Adler-32 in a Digest field, or nullopt for an empty field. A field without a valid Adler-32 is
// invalid_argument.
Result<std::optional<uint32_t>> parse_digest(std::string_view field);
std::string format_digest(uint32_t adler32);

// A strong validator: file ids are never reused and content never changes (R3).
std::string format_etag(FileId file_id);

// Formats an IMF-fixdate, as in Last-Modified.
std::string format_http_date(double unix_time_s);
std::optional<double> parse_http_date(std::string_view text);  // Accepts only that format.

int get_http_status(ErrorCode code);

// Returns the RFC 7807 form of `error`, with `status` in place of get_http_status(error.code) if it is given.
Response make_problem_response(const Error& error, std::optional<int> status = {});

// The inverse of make_problem_response. For another body, the status alone selects the code, except that 404 is
// `unavailable`: only the catalog knows that a file does not exist, and this is another program's answer.
Error parse_problem_response(const Response& response);

template <class T>
Response make_json_response(const T& body, int status = 200) {
  return {status, {{"Content-Type", "application/json"}}, format_json(body)};
}

// Returns the body of a 2xx response, or the error of any other.
template <class T = json::value>
Result<T> parse_json_response(const Response& response) {
  if (!response.is_success()) return tl::unexpected(parse_problem_response(response));
  return parse_json<T>(response.body);
}

}  // namespace fta::http
