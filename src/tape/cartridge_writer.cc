#include "tape/cartridge_writer.h"

#include <fcntl.h>

#include "tape/cartridge_files.h"
#include "tape/record.h"

namespace fta::tape {

Result<CartridgeWriter> CartridgeWriter::create(const std::filesystem::path& library_directory,
                                                const std::string& tape_name, const Label& label,
                                                int64_t capacity_bytes) {
  FTA_TRY(create_synced_directories(library_directory));
  CartridgeWriter writer;
  writer.file_ = FTA_TRY(File::open(get_tape_path(library_directory, tape_name), O_RDWR | O_CREAT));
  if (!FTA_TRY(writer.file_.try_lock())) return make_error(ErrorCode::unavailable, "tape {} is in a drive", tape_name);
  if (FTA_TRY(writer.file_.get_size()) > 0) {
    return make_error(ErrorCode::already_exists, "tape {} is not blank", tape_name);
  }
  FTA_TRY(writer.file_.write_at(0, encode_label(label)));
  writer.capacity_bytes_ = capacity_bytes;
  writer.position_ = kLabelBytes;
  return writer;
}

Result<catalog::ImportedFile> CartridgeWriter::append(const FileHeader& header, const ByteSource& payload) {
  const catalog::ImportedFile imported{header.file_id, header.path, header.size,
                                       header.adler32, position_,   header.get_length()};
  if (position_ + imported.length > capacity_bytes_) {
    return make_error(ErrorCode::end_of_tape, "{} bytes at position {} exceed the capacity of {} bytes",
                      imported.length, position_, capacity_bytes_);
  }
  for (SegmentEncoder encoder(header); !encoder.is_finished();) {
    const std::string records = FTA_TRY(encoder.encode_next(payload));
    FTA_TRY(file_.write_at(position_, records));
    position_ += std::ssize(records);
  }
  return imported;
}

Status CartridgeWriter::finish() {
  const File file = std::move(file_);
  FTA_TRY(file.sync());
  return sync_directory(std::filesystem::path(file.get_path()).parent_path());
}

}  // namespace fta::tape
