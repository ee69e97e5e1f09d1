#include "tape/cartridge_reader.h"

#include <fcntl.h>

namespace fta::tape {

Result<CartridgeReader> CartridgeReader::open(const std::filesystem::path& path) {
  CartridgeReader reader;
  reader.file_ = FTA_TRY(File::open(path, O_RDONLY));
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

Status CartridgeReader::list_files(const std::function<Status(int64_t, const FileHeader&)>& visit) const {
  const int64_t end_position = FTA_TRY(file_.get_size());
  for (int64_t position = kLabelBytes; position < end_position;) {
    const Result<FileHeader> header = read_header(make_source(position));
    if (!header) return make_error(header.error().code, "at position {}: {}", position, header.error().message);
    if (header->get_length() > end_position - position) {
      return make_error(ErrorCode::corrupt, "at position {}: file {} is incomplete", position, header->file_id);
    }
    FTA_TRY(visit(position, *header));
    position += header->get_length();
  }
  return {};
}

Result<FileHeader> CartridgeReader::extract_file(int64_t position, const ByteSink& sink) const {
  const ByteSource source = make_source(position);
  FileHeader header = FTA_TRY(read_header(source));
  FTA_TRY(read_payload(source, header, sink));
  return header;
}

}  // namespace fta::tape
