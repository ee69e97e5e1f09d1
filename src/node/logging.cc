#include "node/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/locale/utf.hpp>

#include "common/json.h"

namespace fta::node {
namespace {

// Replaces each byte that is not part of a UTF-8 sequence with U+FFFD.
std::string replace_invalid_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string output;
  for (const char* cursor = text.begin(); cursor != text.end();) {
    const char* const start = cursor;
    if (utf::is_valid_codepoint(utf::utf_traits<char>::decode(cursor, text.end()))) {
      output.append(start, cursor);
    } else {
      output.append("\uFFFD");
      cursor = start + 1;
    }
  }
  return output;
}

// Writes `text`, or the record's message if there is none, as a JSON string.
class JsonStringFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit JsonStringFlag(std::optional<std::string> text = {}) : text_(std::move(text)) {}

  void format(const spdlog::details::log_msg& record, const std::tm&, spdlog::memory_buf_t& output) override {
    const std::string_view message(record.payload.data(), record.payload.size());
    output.append(json::serialize(json::string_view(replace_invalid_utf8(text_ ? *text_ : message))));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<JsonStringFlag>(text_); }

 private:
  std::optional<std::string> text_;
};

// Writes the first `file_id=N` and `mount_id=N` of the message as JSON members. They are strings, because an id can
// exceed 2^53.
class IdMembersFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& record, const std::tm&, spdlog::memory_buf_t& output) override {
    const std::string_view message(record.payload.data(), record.payload.size());
    for (const std::string_view name : {"file_id", "mount_id"}) {
      const size_t position = message.find(fmt::format("{}=", name));
      if (position == std::string_view::npos) continue;
      std::string_view digits = message.substr(position + name.size() + 1);
      digits = digits.substr(0, digits.find_first_not_of("0123456789"));
      if (!digits.empty()) fmt::format_to(std::back_inserter(output), R"("{}":"{}",)", name, digits);
    }
  }

  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<IdMembersFlag>(); }
};

}  // namespace

std::unique_ptr<spdlog::formatter> create_log_formatter(std::string node_name) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonStringFlag>('N', std::move(node_name))
      .add_flag<JsonStringFlag>('J')
      .add_flag<IdMembersFlag>('K');
  formatter->set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","node":%N,"thread":%t,%K"message":%J})");
  return formatter;
}

Status configure_logging(const std::string& node_name, const std::string& level_name) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::set_formatter(create_log_formatter(node_name));
  const auto level = spdlog::level::from_str(level_name);
  if (level == spdlog::level::off) {
    return make_error(ErrorCode::invalid_argument, "log_level '{}' is not debug, info, warning or error", level_name);
  }
  spdlog::set_level(level);
  return {};
}

}  // namespace fta::node
