#include "backup/segment_copies.h"

#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include "backup/backup_directory.h"
#include "backup/wal_records.h"
#include "common/file.h"

namespace fta::backup {
namespace {

constexpr const char* kCopyPrefix = "copy-";

}  // namespace

Status save_differing_segment(const std::filesystem::path& chain, PrimarySession& session) {
  const std::vector<SegmentFile> files = list_segment_files(chain / "wal");
  if (files.empty()) return {};
  const SegmentFile& file = files.back();
  std::string content = read_segment_file(file).value_or("");  // The primary's copy is better than an unreadable one.
  content.resize(get_written_length(content));
  if (content.empty()) return {};
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(), digest.data());
  const std::string hash = fmt::format("{:02x}", fmt::join(digest, ""));
  if (hash == FTA_TRY(session.hash_segment_head(file.segment, std::ssize(content)))) return {};

  const std::filesystem::path directory = chain / (kCopyPrefix + hash);
  spdlog::warn("{} differs from the primary's segment, and is saved in {}", file.path.string(), directory.string());
  FTA_TRY(create_synced_directories(directory));
  return replace_file(directory / file.path.filename(), content);
}

std::vector<SegmentFile> list_saved_segments(const std::filesystem::path& chain) {
  std::vector<SegmentFile> files;
  for (const std::filesystem::path& directory : list_entries(chain, kCopyPrefix)) {
    std::ranges::copy(list_segment_files(directory), std::back_inserter(files));
  }
  return files;
}

}  // namespace fta::backup
