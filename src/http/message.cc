#include "http/message.h"

#include <strings.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/url.hpp>
#include <charconv>
#include <ctime>

#include "common/path.h"
#include "http/connection.h"

namespace fta::http {
namespace {

constexpr const char* kHttpDateFormat = "%a, %d %b %Y %H:%M:%S GMT";

namespace urls = boost::urls;

constexpr std::string_view kProblemTypePrefix = "urn:fta:problem:";

struct Problem {
  std::string type;
  std::string title;
  int status = 0;
  std::string detail;
  bool retryable = false;
  FTA_FIELDS(Problem, type, title, status, detail, retryable)
};

// The first code with a given status is also the meaning of that status from another server.
constexpr std::pair<ErrorCode, int> kStatuses[] = {
    {ErrorCode::invalid_argument, 400},
    {ErrorCode::digest_mismatch, 400},
    {ErrorCode::unauthenticated, 401},
    {ErrorCode::permission_denied, 403},
    {ErrorCode::protected_directory, 403},
    {ErrorCode::not_found, 404},
    {ErrorCode::already_exists, 409},
    {ErrorCode::not_a_directory, 409},
    {ErrorCode::is_a_directory, 409},
    {ErrorCode::directory_not_empty, 409},
    {ErrorCode::parent_missing, 409},
    {ErrorCode::precondition_failed, 412},
    {ErrorCode::too_large, 413},
    {ErrorCode::unavailable, 503},
    {ErrorCode::not_on_disk, 503},
    {ErrorCode::fenced, 503},
    {ErrorCode::halted, 503},
    {ErrorCode::cancelled, 503},
    {ErrorCode::timeout, 504},
    {ErrorCode::buffer_full, 507},
    {ErrorCode::too_few_nodes, 507},
};

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return left.size() == right.size() && strncasecmp(left.data(), right.data(), left.size()) == 0;
}

std::string replace_character(std::string text, char from, char to) {
  std::ranges::replace(text, from, to);
  return text;
}

// Returns `text` as valid UTF-8 on one line.
std::string make_printable(std::string_view text) {
  if (is_printable_text(text)) return std::string(text);
  return urls::encode(text,
                      urls::grammar::lut_chars([](char byte) { return byte >= ' ' && byte <= '~' && byte != '%'; }));
}

ErrorCode get_error_code(int status) {
  if (status == 404 || status == 429 || status == 502) return ErrorCode::unavailable;
  for (const auto& [code, code_status] : kStatuses) {
    if (code_status == status) return code;
  }
  if (status == 408) return ErrorCode::timeout;
  return status >= 400 && status < 500 ? ErrorCode::invalid_argument : ErrorCode::internal;
}

}  // namespace

std::optional<std::string_view> Headers::find(std::string_view name) const {
  for (const Field& field : fields_) {
    if (equals_ignoring_case(field.first, name)) return field.second;
  }
  return {};
}

Status Headers::check_single_value(std::string_view name) const {
  const std::string_view first_value = get(name);
  for (const Field& field : fields_) {
    if (equals_ignoring_case(field.first, name) && field.second != first_value)
      return make_error(ErrorCode::invalid_argument, "the request has {} lines with different values", name);
  }
  return {};
}

std::string Headers::join_values(std::string_view name) const {
  std::string list;
  for (const Field& field : fields_) {
    if (equals_ignoring_case(field.first, name)) list.append(list.empty() ? "" : ", ").append(field.second);
  }
  return list;
}

void Headers::set(std::string_view name, std::string_view value) {
  Field replacement(name, value);  // The arguments can refer to a field that is erased.
  std::erase_if(fields_, [&](const Field& field) { return equals_ignoring_case(field.first, replacement.first); });
  fields_.push_back(std::move(replacement));
}

Result<Url> parse_url(std::string_view url) {
  const auto parsed = urls::parse_uri(url);
  const bool is_tls = parsed && parsed->scheme_id() == urls::scheme::https;
  if (!parsed || (!is_tls && parsed->scheme_id() != urls::scheme::http) || parsed->encoded_host().empty() ||
      parsed->has_userinfo() || !is_printable_text(parsed->host_address()) ||
      (parsed->has_port() && parsed->port_number() == 0)) {
    // The query can contain a signature.
    return make_error(ErrorCode::invalid_argument, "'{}' is not an absolute http or https URL without user information",
                      make_printable(url.find('@') == url.npos ? url.substr(0, url.find('?')) : "..."));
  }
  Url result{.is_tls = is_tls, .host = parsed->host_address(), .port = is_tls ? 443 : 80};
  if (parsed->has_port()) result.port = parsed->port_number();
  result.target = parsed->encoded_path().empty() ? "/" : std::string(parsed->encoded_path());
  result.path = FTA_TRY(decode_percent(result.target));
  if (parsed->has_query()) result.target += "?" + std::string(parsed->encoded_query());
  return result;
}

std::string encode_path(std::string_view path) {
  return urls::encode(path, urls::unreserved_chars + urls::grammar::lut_chars('/'));
}

std::string encode_component(std::string_view text) { return urls::encode(text, urls::unreserved_chars); }

Result<std::string> decode_percent(std::string_view text) {
  if (text.find('%') == text.npos) return std::string(text);
  const auto encoded = urls::make_pct_string_view(text);
  // Boost 1.81 does not check an escape that starts in the last two characters.
  if (!encoded || text.size() - text.rfind('%') < 3) {
    return make_error(ErrorCode::invalid_argument, "'%' is not followed by two hexadecimal digits");
  }
  urls::encoding_opts options;
  options.space_as_plus = false;
  return encoded->decode(options);
}

std::string format_query(const Query& query) {
  std::string text;
  for (const auto& [name, value] : query) {
    text += fmt::format("{}{}={}", text.empty() ? '?' : '&', encode_component(name), encode_component(value));
  }
  return text;
}

Result<Query> parse_query(std::string_view text) {
  Query query;
  while (!text.empty()) {
    const std::string_view parameter = text.substr(0, text.find('&'));
    text.remove_prefix(std::min(text.size(), parameter.size() + 1));
    const std::string_view name = parameter.substr(0, parameter.find('='));
    std::string value = FTA_TRY(decode_percent(parameter.substr(std::min(parameter.size(), name.size() + 1))));
    if (!name.empty()) query.emplace(FTA_TRY(decode_percent(name)), std::move(value));
  }
  return query;
}

std::vector<std::string> split_list(std::string_view field) {
  std::vector<std::string> elements;
  boost::split(elements, field, [](char character) { return character == ','; });
  for (std::string& element : elements) boost::trim(element);
  std::erase(elements, "");
  return elements;
}

Result<std::optional<uint32_t>> parse_digest(std::string_view field) {
  constexpr std::string_view kPrefix = "adler32=";
  if (field.empty()) return std::nullopt;
  for (const std::string& element : split_list(field)) {
    if (!boost::istarts_with(element, kPrefix)) continue;
    const std::string_view digits = std::string_view(element).substr(kPrefix.size());
    uint32_t adler32 = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), adler32, 16);
    if (error == std::errc() && end == digits.end()) return adler32;
    return make_error(ErrorCode::invalid_argument, "the adler32 value of Digest must be 8 hexadecimal digits");
  }
  return make_error(ErrorCode::invalid_argument, "Digest has no adler32 value; add one, or send Repr-Digest");
}

std::string format_digest(uint32_t adler32) { return fmt::format("adler32={:08x}", adler32); }

std::string format_etag(FileId file_id) { return fmt::format("\"{}\"", file_id); }

std::string format_http_date(double unix_time_s) {
  const auto time = static_cast<std::time_t>(unix_time_s);
  std::tm fields{};
  gmtime_r(&time, &fields);
  std::array<char, 64> text{};
  return {text.data(), std::strftime(text.data(), text.size(), kHttpDateFormat, &fields)};
}

std::optional<double> parse_http_date(std::string_view text) {
  std::tm fields{};
  if (strptime(std::string(text).c_str(), kHttpDateFormat, &fields) == nullptr) return std::nullopt;
  return timegm(&fields);
}

int get_http_status(ErrorCode code) {
  for (const auto& [status_code, status] : kStatuses) {
    if (status_code == code) return status;
  }
  return 500;
}

Response make_problem_response(const Error& error, std::optional<int> status) {
  const Problem problem{.type = std::string(kProblemTypePrefix) + replace_character(get_name(error.code), '_', '-'),
                        .title = replace_character(get_name(error.code), '_', ' '),
                        .status = status.value_or(get_http_status(error.code)),
                        .detail = make_printable(error.message),
                        .retryable = error.is_retryable()};
  Response response{problem.status, {{"Content-Type", "application/problem+json"}}, format_json(problem)};
  if (problem.retryable) response.headers.add("Retry-After", "1");
  if (problem.status == 401) response.headers.add("WWW-Authenticate", "Bearer");
  return response;
}

Error parse_problem_response(const Response& response) {
  const Problem problem = parse_json<Problem>(response.body).value_or(Problem{});
  Error error{get_error_code(response.status), make_printable(problem.detail)};
  if (problem.type.starts_with(kProblemTypePrefix)) {
    const std::string name = replace_character(problem.type.substr(kProblemTypePrefix.size()), '-', '_');
    boost::describe::enum_from_string(name.c_str(), error.code);
  }
  if (error.message.empty()) {
    error.message = fmt::format("HTTP {} {}", response.status, get_reason_phrase(response.status));
  }
  return error;
}

}  // namespace fta::http
