#include "tape/cartridge_reader.h"

#include <fcntl.h>

#include <array>

#include "tape/record.h"

namespace fta::tape {

Result<CartridgeReader> CartridgeReader::open_without_label(const std::filesystem::path& path) {
  CartridgeReader reader;
  reader.file_ = FTA_TRY(File::open(path, O_RDONLY));
  return reader;
}

Result<CartridgeReader> CartridgeReader::open(const std::filesystem::path& path) {
  CartridgeReader reader = FTA_TRY(open_without_label(path));
  const Result<Label> label = read_label(reader.make_source(0));
  if (!label) return make_error(label.error().code, "{} has no tape label: {}", path.native(), label.error().message);
  reader.label_ = *label;
  return reader;
}

ByteSource CartridgeReader::make_source(int64_t position) const {
  return [this, position](std::span<char> buffer) mutable -> Status {
    if (FTA_TRY(file_.read_at(position, buffer)) < buffer.size()) {
      return make_error(ErrorCode::corrupt, "{} ends before position {}", file_.get_path(), position + buffer.size());
    }
    position += std::ssize(buffer);
    return {};
  };
}

// Returns `end_position` if no intact header follows `position`. Intact data blocks are skipped whole, because a file's
// content can look like a header.
Result<int64_t> CartridgeReader::find_next_header(int64_t position, int64_t end_position) const {
  constexpr std::array kTypes{static_cast<char>(RecordType::header), static_cast<char>(RecordType::data)};
  std::array<char, 4096> window{};
  std::string record;
  while (position < end_position) {
    const std::string_view bytes(window.data(), FTA_TRY(file_.read_at(position, window)));
    const size_t offset = bytes.find_first_of({kTypes.data(), kTypes.size()});
    position += static_cast<int64_t>(std::min(offset, window.size()));
    if (offset == std::string_view::npos) continue;
    if (read_header(make_source(position))) return position;
    const auto block = read_record(make_source(position), RecordType::data, 1, kDataBlockBytes, record);
    position += block ? kRecordFramingBytes + std::ssize(*block) : 1;
  }
  return end_position;
}

Status CartridgeReader::list_files(const std::function<Status(int64_t, const FileHeader&)>& visit) const {
  const int64_t end_position = FTA_TRY(file_.get_size());
  std::vector<std::string> damage;
  for (int64_t position = kLabelBytes; position < end_position;) {
    const Result<FileHeader> header = read_header(make_source(position));
    if (!header) {
      damage.push_back(fmt::format("at position {}: {}", position, header.error().message));
      position = FTA_TRY(find_next_header(position + 1, end_position));
      continue;
    }
    if (header->get_length() > end_position - position) {
      damage.push_back(fmt::format("at position {}: file {} is incomplete", position, header->file_id));
      break;
    }
    FTA_TRY(visit(position, *header));
    position += header->get_length();
  }
  if (damage.empty()) return {};
  return make_error(ErrorCode::corrupt, "{}", fmt::join(damage, "; "));
}

Result<FileHeader> CartridgeReader::extract_file(int64_t position, const ByteSink& sink) const {
  const ByteSource source = make_source(position);
  FileHeader header = FTA_TRY(read_header(source));
  FTA_TRY(read_payload(source, header, sink));
  return header;
}

}  // namespace fta::tape
