#include "cli/file_upload.h"

#include <fcntl.h>

#include "cli/transfer.h"

namespace fta::cli {
namespace {

namespace fs = std::filesystem;

// Withholds the last block of a file that has changed since it was opened. A store through a mapping need not update
// the modification time, so the file is read twice, and both passes must have the same CRC32C.
class StableSource {
 public:
  explicit StableSource(const File& file) : file_(file), modified_at_(get_modification_time()) {}

  // The first pass.
  Result<client::FileDigest> compute_digest() {
    size_ = FTA_TRY(mark_as_local(file_.get_size()));
    checksums_ = FTA_TRY(compute_file_checksums(file_, size_));
    if (!FTA_TRY(has_same_metadata())) return make_changed_error();
    return client::FileDigest{size_, checksums_.adler32};
  }

  // See client::Upload::source.
  Status read_block(int64_t offset, std::span<char> buffer) {
    if (FTA_TRY(mark_as_local(file_.read_at(offset, buffer))) < buffer.size()) return make_changed_error();
    crc32c_ = compute_crc32c({buffer.data(), buffer.size()}, offset == 0 ? 0 : crc32c_);
    if (offset + std::ssize(buffer) < size_) return {};
    if (crc32c_ != checksums_.crc32c || !FTA_TRY(has_same_metadata())) return make_changed_error();
    has_sent_all_ = true;
    return {};
  }

 private:
  fs::file_time_type get_modification_time() const {
    std::error_code ignored;
    return fs::last_write_time(file_.get_path(), ignored);
  }

  // Reads past the end, because a file of /proc or of a network file system can be longer than its reported size.
  Result<bool> has_same_metadata() const {
    char byte = 0;
    return FTA_TRY(mark_as_local(file_.read_at(size_, {&byte, 1}))) == 0 && get_modification_time() == modified_at_;
  }

  tl::unexpected<Error> make_changed_error() const {
    return make_error(ErrorCode::invalid_argument, "{} changed during the upload; {}", file_.get_path(),
                      has_sent_all_ ? "an earlier attempt may have stored its previous content" : "nothing was stored");
  }

  const File& file_;
  const fs::file_time_type modified_at_;
  int64_t size_ = 0;
  FileChecksums checksums_;
  uint32_t crc32c_ = 0;  // Of the current attempt's blocks.
  bool has_sent_all_ = false;
};

bool may_be_lost(const catalog::Entry& entry) {
  return entry.locality == catalog::Locality::lost ||
         (entry.locality == catalog::Locality::unavailable && !entry.tape_copies.empty() &&
          std::ranges::none_of(entry.tape_copies, &catalog::TapeCopy::is_healthy));
}

// Returns the id of the file at `path` if it has the content of `file`, and otherwise zero.
Result<FileId> find_identical_file(client::Client& client, const std::string& path, const File& file) {
  const auto entry = FTA_TRY(find_entry(client, path));
  if (!entry || may_be_lost(*entry)) return FileId();
  return FTA_TRY(has_same_content(*entry, file)) ? entry->file_id : FileId();
}

}  // namespace

Result<UploadResult> upload_file(client::Client& client, const FileUpload& request, const client::CallOptions& options,
                                 const std::function<void(int64_t)>& set_offset) {
  const File file = FTA_TRY(mark_as_local(File::open(request.local_path, O_RDONLY)));
  if (request.compares_first) {
    if (const FileId file_id = FTA_TRY(find_identical_file(client, request.path, file))) return UploadResult{file_id};
  }
  StableSource source(file);
  const client::FileDigest digest = FTA_TRY(source.compute_digest());
  const auto read_block = [&](int64_t offset, std::span<char> buffer) {
    set_offset(offset);
    return source.read_block(offset, buffer);
  };
  const auto stored =
      client.put_file({request.path, digest.size, read_block, request.may_replace, digest.adler32}, options);
  if (stored) return UploadResult{stored->file_id, true};
  if (stored.error().code != ErrorCode::already_exists) return tl::unexpected(stored.error());
  // The upload of an interrupted command can commit at any time.
  if (const FileId file_id = FTA_TRY(find_identical_file(client, request.path, file))) return UploadResult{file_id};
  return make_error(ErrorCode::already_exists,
                    "{} already exists, and differs, is lost or has no CRC32C to compare; --force replaces it",
                    request.path);
}

}  // namespace fta::cli
