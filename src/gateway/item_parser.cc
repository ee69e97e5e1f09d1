#include "gateway/item_parser.h"

#include <boost/json/basic_parser_impl.hpp>

namespace fta::gateway {
namespace {

// The handler of json::basic_parser, which prescribes the public names.
class ItemCollector {
 public:
  using Text = json::string_view;
  using Code = json::error_code;

  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr size_t max_object_size = SIZE_MAX, max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = json::string::max_size(), max_string_size = json::string::max_size();
  // NOLINTEND(readability-identifier-naming)

  ItemCollector(const ItemListFormat& format, const ItemHandler& handle_item)
      : format_(format), handle_item_(handle_item) {}

  Result<ItemListSize> get_outcome(const Code& error) const {
    FTA_TRY(status_);
    if (error) return make_error(ErrorCode::invalid_argument, "malformed JSON: {}", error.message());
    if (!has_list_)
      return make_error(ErrorCode::invalid_argument, "expected an object with a {:?} array", format_.member_name);
    return size_;
  }

  bool on_array_begin(Code&) {
    if (depth_ == 1 && is_list_member_) is_in_list_ = has_list_ = true;
    return open_container();
  }
  bool on_object_begin(Code&) { return open_container(); }
  bool on_array_end(size_t, Code&) { return close_container(&json::value_stack::push_array); }
  bool on_object_end(size_t, Code&) { return close_container(&json::value_stack::push_object); }

  bool on_key_part(Text text, size_t, Code&) {
    if (depth_ == 1) member_name_.append(text.substr(0, kMaxMemberNameBytes - member_name_.size()));
    if (is_collecting()) stack_.push_chars(text);
    return true;
  }
  bool on_key(Text text, size_t size, Code& error) {
    on_key_part(text, size, error);
    if (is_in_list_) text_bytes_ += size;
    if (is_collecting()) stack_.push_key({});
    return depth_ != 1 || set_status(begin_member(std::exchange(member_name_, {})));
  }
  bool on_string_part(Text text, size_t, Code&) {
    if (is_collecting()) stack_.push_chars(text);
    return true;
  }
  bool on_string(Text text, size_t size, Code&) {
    if (is_in_list_) text_bytes_ += size;
    return add_scalar([&] { stack_.push_string(text); });
  }
  bool on_int64(int64_t number, Text, Code&) {
    return add_scalar([&] { stack_.push_int64(number); });
  }
  bool on_uint64(uint64_t number, Text, Code&) {
    return add_scalar([&] { stack_.push_uint64(number); });
  }
  bool on_double(double number, Text, Code&) {
    return add_scalar([&] { stack_.push_double(number); });
  }
  bool on_bool(bool value, Code&) {
    return add_scalar([&] { stack_.push_bool(value); });
  }
  bool on_null(Code&) {
    return add_scalar([&] { stack_.push_null(); });
  }

  static bool on_document_begin(Code&) { return true; }
  static bool on_document_end(Code&) { return true; }
  static bool on_number_part(Text, Code&) { return true; }
  static bool on_comment_part(Text, Code&) { return true; }
  static bool on_comment(Text, Code&) { return true; }

 private:
  static constexpr int kItemDepth = 2;
  static constexpr size_t kMaxMemberNameBytes = 100;

  bool is_collecting() const { return is_in_list_ && handle_item_ && value_count_ < kMaxItemValueCount; }

  bool set_status(Status status) { return (status_ = std::move(status)).has_value(); }

  Status begin_member(const std::string& name) {
    is_list_member_ = name == format_.member_name;
    if (is_list_member_ && has_list_) return make_error(ErrorCode::invalid_argument, "member {:?} is repeated", name);
    if (is_list_member_ || format_.unknown_members == UnknownMembers::ignore) return {};
    return make_error(ErrorCode::invalid_argument, "unknown member {:?}; the members are [{}]", name,
                      format_.member_name);
  }

  // Counts a value of the current item. Returns true if it is to be kept.
  bool begin_value() {
    const bool is_kept = is_collecting();
    if (is_in_list_) ++value_count_;
    if (is_kept && !container_sizes_.empty()) ++container_sizes_.back();
    return is_kept;
  }

  bool end_value() { return !is_in_list_ || depth_ != kItemDepth || set_status(end_item()); }

  Status end_item() {
    if (++size_.item_count > format_.max_item_count) {
      return make_error(ErrorCode::too_large, "{} has too many entries; the limit is {}", format_.member_name,
                        format_.max_item_count);
    }
    size_.max_item_text_bytes = std::max(size_.max_item_text_bytes, std::exchange(text_bytes_, 0));
    const bool is_truncated = std::exchange(value_count_, 0) > kMaxItemValueCount;
    if (!handle_item_) return {};
    const json::value item = stack_.release();
    stack_.reset();
    return handle_item_(item, is_truncated);
  }

  template <class Push>
  bool add_scalar(const Push& push) {
    if (begin_value()) push();
    return end_value();
  }

  bool open_container() {
    if (depth_++ >= kItemDepth && begin_value()) container_sizes_.push_back(0);
    return true;
  }

  bool close_container(void (json::value_stack::*push)(size_t)) {
    if (!container_sizes_.empty() && depth_ == kItemDepth + std::ssize(container_sizes_)) {
      (stack_.*push)(container_sizes_.back());
      container_sizes_.pop_back();
    }
    if (--depth_ < kItemDepth) is_in_list_ = false;
    return end_value();
  }

  const ItemListFormat& format_;
  const ItemHandler& handle_item_;
  Status status_;
  int depth_ = 0;
  std::string member_name_;
  bool is_list_member_ = false;
  bool is_in_list_ = false;
  bool has_list_ = false;
  ItemListSize size_;
  // Of the current item.
  size_t value_count_ = 0;
  size_t text_bytes_ = 0;
  std::vector<size_t> container_sizes_;  // The open containers that are kept.
  json::value_stack stack_;
};

}  // namespace

Result<ItemListSize> parse_items(std::string_view body, const ItemListFormat& format, const ItemHandler& handle_item) {
  json::basic_parser<ItemCollector> parser({}, format, handle_item);
  json::error_code error;
  if (parser.write_some(false, body.data(), body.size(), error) < body.size() && !error)
    error = json::error::extra_data;
  return parser.handler().get_outcome(error);
}

}  // namespace fta::gateway
