#include "tape/cartridge_files.h"

#include "tape/record.h"

namespace fta::tape {
namespace {

constexpr size_t kBodyBytes = 2 * sizeof(int64_t) + kLabelBytes;

}  // namespace

Result<CartridgeState> read_cartridge_state(const File& file) {
  std::string content(kRecordFramingBytes + kBodyBytes, '\0');
  content.resize(FTA_TRY(file.read_at(0, content)));
  std::string buffer;
  Result<std::string_view> body =
      read_record(make_memory_source(content), RecordType::memory, kBodyBytes, kBodyBytes, buffer);
  CartridgeState state;
  if (!body) return state;
  if (const auto head_position = take_integer<int64_t>(*body); head_position >= 0) state.head_position = head_position;
  if (const auto end_position = take_integer<int64_t>(*body); end_position >= 0) {
    state.memory = CartridgeMemory{FTA_TRY(read_label(make_memory_source(*body))), end_position};
  }
  return state;
}

Status write_cartridge_state(const File& file, const CartridgeState& state) {
  std::string body;
  append_integer<int64_t>(body, state.head_position.value_or(-1));
  append_integer<int64_t>(body, state.memory ? state.memory->end_position : -1);
  body += state.memory ? encode_label(state.memory->label) : std::string(kLabelBytes, '\0');
  std::string record;
  append_record(record, RecordType::memory, body);
  return file.write_at(0, record);
}

}  // namespace fta::tape
