#include "http/connection.h"

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <boost/container/small_vector.hpp>
#include <cstring>

#include "common/clock.h"

namespace fta::http {

namespace beast = boost::beast;

// Hides whether a request or a response is parsed.
class MessageParser {
 public:
  virtual ~MessageParser() = default;
  // Returns the number of bytes consumed.
  virtual size_t parse(std::string_view input, beast::error_code& error) = 0;

  Head head;
  Headers trailers;
  bool is_head_complete = false;
  bool is_complete = false;
  bool is_chunked = false;
  std::span<char> chunk_output;  // The space that remains for decoded chunk data.
};

namespace {

template <bool kIsRequest>
class BeastParser final : public MessageParser, beast::http::basic_parser<kIsRequest> {
 public:
  explicit BeastParser(bool skips_body) {
    this->header_limit(kMaxHeadBytes);
    this->body_limit(std::numeric_limits<int64_t>::max());
    this->skip(skips_body);
  }

  size_t parse(std::string_view input, beast::error_code& error) override {
    // Beast 1.81 fails an assertion on the first four bytes of an empty chunked body, "0\r\n\r\n".
    if (is_chunked && !has_chunk_ && input.size() < 5) {
      error = beast::http::error::need_more;
      return 0;
    }
    const size_t consumed_bytes = this->put(boost::asio::const_buffer(input.data(), input.size()), error);
    is_complete = this->is_done();
    return consumed_bytes;
  }

 private:
  using Text = beast::string_view;
  using Code = beast::error_code;

  void on_request_impl(beast::http::verb, Text method, Text target, int version, Code&) override {
    head.method = method;
    head.target = target;
    head.is_http_1_1 = version == 11;
  }
  void on_response_impl(int status, Text, int version, Code&) override {
    head.status = status;
    head.is_http_1_1 = version == 11;
  }
  void on_field_impl(beast::http::field, Text name, Text value, Code&) override {
    (is_head_complete ? trailers : head.headers).add(name, value);
  }
  void on_header_impl(Code& error) override {
    is_head_complete = true;
    is_chunked = this->chunked();
    head.is_keep_alive = head.is_http_1_1 && this->keep_alive();
    if (const auto length = this->content_length()) head.content_length = static_cast<int64_t>(*length);
    const auto coding = head.headers.find("Transfer-Encoding");
    if (coding && !beast::iequals(*coding, "chunked")) error = beast::http::error::bad_transfer_encoding;
    if (kIsRequest && !is_chunked && !head.content_length) head.content_length = 0;
  }
  size_t on_chunk_body_impl(uint64_t, Text data, Code&) override {
    const size_t size = std::string_view(data).copy(chunk_output.data(), chunk_output.size());
    chunk_output = chunk_output.subspan(size);
    return size;
  }
  void on_body_init_impl(const boost::optional<uint64_t>&, Code&) override {}
  size_t on_body_impl(Text, Code&) override { return 0; }
  void on_chunk_header_impl(uint64_t, Text, Code&) override { has_chunk_ = true; }
  void on_finish_impl(Code&) override {}

  bool has_chunk_ = false;
};

bool is_framing_field(std::string_view name) {
  return std::ranges::any_of(std::array{"Content-Length", "Transfer-Encoding", "Connection", "Host", "Expect"},
                             [&](const char* reserved) { return beast::iequals(name, reserved); });
}

bool is_valid_field(std::string_view name, std::string_view value) {
  return !name.empty() && std::ranges::all_of(name, beast::http::detail::is_token_char) &&
         std::ranges::none_of(value, [](unsigned char byte) { return (byte < ' ' && byte != '\t') || byte == 0x7f; });
}

}  // namespace

Connection::Connection(std::unique_ptr<Socket> socket)
    : socket_(std::move(socket)), input_storage_(std::make_unique_for_overwrite<std::array<char, kMaxHeadBytes>>()) {}

Connection::~Connection() = default;

Status Connection::await_input() { return input_.empty() ? receive_input() : Status(); }

Status Connection::receive_input() {
  char* const storage = input_storage_->data();
  if (input_.size() == kMaxHeadBytes) {
    return make_error(ErrorCode::too_large, "a message head or chunk header exceeds {} bytes", kMaxHeadBytes);
  }
  if (!input_.empty()) std::memmove(storage, input_.data(), input_.size());
  input_ = {storage, input_.size()};
  const size_t size = FTA_TRY(socket_->read_some(std::span(*input_storage_).subspan(input_.size())));
  if (size == 0) return socket_->make_failure("read from", "connection closed before the end of the message");
  input_ = {storage, input_.size() + size};
  return {};
}

// Parses the next element of the message, or receives more of it.
Status Connection::advance_parser() {
  FTA_TRY(await_input());
  beast::error_code error;
  input_.remove_prefix(parser_->parse(input_, error));
  if (error == beast::http::error::need_more) return receive_input();
  if (!error) return {};
  const bool is_too_large = error == beast::http::error::header_limit;
  return make_error(is_too_large ? ErrorCode::too_large : ErrorCode::invalid_argument, "malformed HTTP message: {}",
                    error.message());
}

Result<Head> Connection::read_request_head() { return read_head(std::make_unique<BeastParser<true>>(false)); }

Result<Head> Connection::read_response_head(bool is_response_to_head) {
  return read_head(std::make_unique<BeastParser<false>>(is_response_to_head));
}

Result<Head> Connection::read_head(std::unique_ptr<MessageParser> parser) {
  parser_ = std::move(parser);
  unread_bytes_.reset();
  while (!parser_->is_head_complete) {
    FTA_TRY(advance_parser());
    // Beast's limit applies to each call, and not to the fields that earlier calls consumed.
    size_t head_bytes = parser_->head.target.size();
    for (const auto& [name, value] : parser_->head.headers) head_bytes += name.size() + value.size() + 4;
    if (head_bytes > kMaxHeadBytes) {
      return make_error(ErrorCode::too_large, "the message head exceeds {} bytes", kMaxHeadBytes);
    }
  }
  unread_bytes_ = parser_->is_complete ? 0 : parser_->head.content_length;
  return std::move(parser_->head);
}

Result<size_t> Connection::read_body(std::span<char> buffer) {
  if (unread_bytes_ == 0 || buffer.empty()) return 0;
  if (parser_->is_chunked) return read_chunks(buffer);
  if (unread_bytes_) buffer = buffer.first(std::min<size_t>(buffer.size(), *unread_bytes_));
  size_t size = input_.copy(buffer.data(), buffer.size());
  input_.remove_prefix(size);
  if (size == 0) size = FTA_TRY(socket_->read_some(buffer));
  if (!unread_bytes_) return size;
  if (size == 0) {
    return socket_->make_failure("read from", fmt::format("the body ended {} bytes short", *unread_bytes_));
  }
  *unread_bytes_ -= static_cast<int64_t>(size);
  return size;
}

Result<size_t> Connection::read_chunks(std::span<char> buffer) {
  parser_->chunk_output = buffer;
  while (!parser_->is_complete && parser_->chunk_output.size() == buffer.size()) FTA_TRY(advance_parser());
  if (parser_->is_complete) unread_bytes_ = 0;
  return buffer.size() - parser_->chunk_output.size();
}

const Headers& Connection::get_trailers() const { return parser_->trailers; }

Status Connection::begin_message(std::string start, const Headers& headers, Framing framing,
                                 std::optional<int64_t> content_length) {
  for (const auto& [name, value] : headers) {
    if (!is_valid_field(name, value)) {
      return make_error(ErrorCode::invalid_argument, "header '{}' has an invalid character", encode_component(name));
    }
    if (!is_framing_field(name)) start.append(name).append(": ").append(value).append("\r\n");
  }
  if (content_length) start += fmt::format("Content-Length: {}\r\n", *content_length);
  if (framing == Framing::chunked) start += "Transfer-Encoding: chunked\r\n";
  pending_output_ = std::move(start.append("\r\n"));
  framing_ = framing;
  unwritten_bytes_ = framing == Framing::content_length ? content_length.value_or(0) : 0;
  return {};
}

Status Connection::begin_body_part(int64_t size) {
  FTA_TRY(write_status_);
  if (framing_ == Framing::chunked) pending_output_ += fmt::format("{:x}\r\n", size);
  if (framing_ != Framing::content_length) return {};
  if (size > unwritten_bytes_) {
    return make_error(ErrorCode::internal, "the body exceeds Content-Length by {} bytes", size - unwritten_bytes_);
  }
  unwritten_bytes_ -= size;
  return {};
}

Status Connection::record_write(Status status) {
  pending_output_.clear();
  return write_status_ = std::move(status);
}

Status Connection::write_body(std::span<const std::string_view> parts) {
  size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  if (size == 0 || framing_ == Framing::discarded) return write_status_;
  FTA_TRY(begin_body_part(static_cast<int64_t>(size)));
  boost::container::small_vector<std::string_view, 8> output{pending_output_};
  output.insert(output.end(), parts.begin(), parts.end());
  if (framing_ == Framing::chunked) output.emplace_back("\r\n");
  return record_write(socket_->write({output.data(), output.size()}));
}

Status Connection::flush() {
  FTA_TRY(write_status_);
  return record_write(socket_->write(std::array<std::string_view, 1>{pending_output_}));
}

Status Connection::finish_message() {
  if (std::exchange(framing_, Framing::discarded) == Framing::chunked) pending_output_ += "0\r\n\r\n";
  FTA_TRY(flush());
  if (unwritten_bytes_ == 0) return {};
  return record_write(
      make_error(ErrorCode::internal, "the body is {} bytes short of Content-Length", unwritten_bytes_));
}

Result<size_t> fill_buffer(const ReadFunction& read_some, std::span<char> buffer, double max_delay_s) {
  const double deadline_s = get_monotonic_s() + max_delay_s;
  size_t filled_bytes = 0;
  while (filled_bytes < buffer.size()) {
    const size_t size = FTA_TRY(read_some(buffer.subspan(filled_bytes)));
    filled_bytes += size;
    if (size == 0 || get_monotonic_s() > deadline_s) break;
  }
  return filled_bytes;
}

// The string grows with the bytes received, so that a declared length alone allocates little.
Result<std::string> read_to_end(const ReadFunction& read_some, std::optional<int64_t> declared_bytes,
                                size_t max_bytes) {
  constexpr size_t kIncrementBytes = 64 << 10;
  constexpr size_t kMinReservingBytes = 1 << 20;
  constexpr size_t kMaxReservedBytes = 64 << 20;
  const auto reject = [&] { return make_error(ErrorCode::too_large, "the body exceeds {} bytes", max_bytes); };
  const size_t limit_bytes = declared_bytes ? static_cast<size_t>(*declared_bytes) : max_bytes;
  if (limit_bytes > max_bytes) return reject();
  std::string body;
  size_t size = 0;
  while (size == body.size()) {
    if (size > max_bytes) return reject();
    // Each reallocation would leave a resident copy behind. Reserved pages take no memory until they are written.
    if (size >= kMinReservingBytes) body.reserve(std::min(limit_bytes, kMaxReservedBytes) + 1);
    // One byte beyond the limit detects both the end of the body and an excess.
    body.resize(std::min(size + kIncrementBytes, std::max(limit_bytes, size)) + 1);
    size += FTA_TRY(fill_buffer(read_some, std::span(body).subspan(size)));
  }
  body.resize(size);
  return body;
}

std::string_view get_reason_phrase(int status) {
  return beast::http::obsolete_reason(beast::http::int_to_status(status));
}

}  // namespace fta::http
