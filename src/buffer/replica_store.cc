#include "buffer/replica_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <iomanip>
#include <sstream>

#include "common/clock.h"

namespace fta::buffer {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxQuarantinedFileCount = 10'000;
constexpr double kAgeSaveIntervalS = 60;

// Ids of similar age share 16 directories: enough for parallel creates, and few enough to share fsyncs.
int get_shard_index(ReplicaId replica_id) {
  const auto value = static_cast<uint64_t>(replica_id.value);
  return static_cast<int>(((value >> 12) + (value >> IdGenerator::kCounterBits)) % 16 * 16 + value % 16);
}

std::string format_name(ReplicaKey key) { return fmt::format("{}-{}", key.file_id, key.replica_id); }

std::optional<ReplicaKey> parse_name(std::string_view name) {
  ReplicaKey key;
  const char* separator = std::from_chars(name.begin(), name.end(), key.file_id.value).ptr;
  if (separator != name.end()) std::from_chars(separator + 1, name.end(), key.replica_id.value);
  return format_name(key) == name ? std::optional(key) : std::nullopt;
}

Result<std::vector<fs::path>> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error) return make_error(ErrorCode::io_error, "list {}: {}", directory.native(), error.message());
  return paths;
}

// Returns nothing if `path` has been unlinked.
Result<std::optional<struct stat>> get_attributes(const fs::path& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) == 0) return attributes;
  if (errno == ENOENT) return std::nullopt;
  return make_system_error("stat", path.native());
}

}  // namespace

ReplicaStore::ReplicaStore(const fs::path& data_directory, std::string cluster_id)
    : directory_(data_directory / "replicas"),
      quarantine_directory_(data_directory / "quarantine"),
      foreign_directory_(data_directory / "foreign"),
      cluster_id_(std::move(cluster_id)) {}

Status ReplicaStore::initialize_directory() {
  FTA_TRY(create_synced_directories(directory_));
  FTA_TRY(create_synced_directories(quarantine_directory_));
  const fs::path label_path = directory_ / "label";
  const std::string expected_label = fmt::format("fta replica store 1 cluster {}\n", cluster_id_);
  const Result<std::string> label = read_file(label_path);
  if (!label && label.error().code == ErrorCode::not_found) {
    FTA_TRY(replace_file(label_path, expected_label));
  } else if (FTA_TRY(label) != expected_label) {
    return make_error(ErrorCode::halted, "{} is not a version 1 store of cluster {}", label_path.native(), cluster_id_);
  }
  for (int shard_index = 0; shard_index < kShardCount; ++shard_index) {
    const fs::path shard = get_shard_directory(shard_index);
    if (::mkdir(shard.c_str(), 0755) != 0 && errno != EEXIST) return make_system_error("create", shard.native());
    for (const fs::path& path : FTA_TRY(list_directory(shard))) {
      if (!path.native().ends_with(ReplicaFileWriter::kPartialSuffix)) continue;
      if (const Status status = remove_file(path); !status) {
        spdlog::error("a partial replica remains until the next start: {}", status.error().message);
      }
    }
  }
  return sync_directory(directory_);
}

fs::path ReplicaStore::get_shard_directory(int shard_index) const {
  return directory_ / fmt::format("{:02x}", shard_index);
}

fs::path ReplicaStore::get_path(ReplicaKey key) const {
  return get_shard_directory(get_shard_index(key.replica_id)) / format_name(key);
}

Result<ReplicaFileReader> ReplicaStore::open_file(ReplicaKey key) const {
  return ReplicaFileReader::open(get_path(key), cluster_id_, key);
}

Status ReplicaStore::sync_name(ReplicaId replica_id) { return sync_shard(get_shard_index(replica_id)); }

Status ReplicaStore::sync_shard(int shard_index) {
  Shard& shard = shards_[shard_index];
  const int64_t request_number = ++shard.request_count;
  const std::lock_guard lock(shard.mutex);
  if (shard.synced_request_count >= request_number) return {};
  const int64_t request_count = shard.request_count;
  FTA_TRY(sync_directory(get_shard_directory(shard_index)));
  shard.synced_request_count = request_count;
  return {};
}

std::vector<Status> ReplicaStore::sync_names(std::span<const ReplicaKey> keys) {
  std::map<int, Status> shard_statuses;
  std::vector<Status> statuses;
  for (const ReplicaKey& key : keys) {
    const auto [shard, is_new] = shard_statuses.try_emplace(get_shard_index(key.replica_id));
    if (is_new) shard->second = sync_shard(shard->first);
    statuses.push_back(shard->second);
  }
  return statuses;
}

Status ReplicaStore::quarantine_file(ReplicaKey key) {
  const Status status = rename_file(get_path(key), quarantine_directory_ / format_name(key));
  if (!status) return status.error().code == ErrorCode::not_found ? Status() : status;
  FTA_TRY(sync_directory(quarantine_directory_));
  return sync_name(key.replica_id);
}

Status ReplicaStore::isolate_foreign_file(ReplicaKey key) {
  FTA_TRY(create_synced_directories(foreign_directory_));
  FTA_TRY(rename_file(get_path(key), foreign_directory_ / format_name(key)));
  FTA_TRY(sync_directory(foreign_directory_));
  return sync_name(key.replica_id);
}

void ReplicaStore::update_foreign_file_count() {
  const auto paths = list_directory(foreign_directory_);
  foreign_file_count_ = paths ? std::ssize(*paths) : 0;
}

Status ReplicaStore::trim_quarantine(int64_t max_bytes, double max_age_s) {
  if (!trimmed_at_s_) {
    std::ifstream saved_ages(get_quarantine_ages_path());
    for (std::string name; saved_ages >> std::quoted(name);) saved_ages >> quarantine_ages_s_[name];
  }
  const double now_s = get_monotonic_s();
  const double elapsed_s = now_s - trimmed_at_s_.value_or(now_s);
  std::vector<std::tuple<double, double, int64_t, fs::path>> files;  // The time of the rename orders equal ages.
  for (const fs::path& path : FTA_TRY(list_directory(quarantine_directory_))) {
    const auto attributes = get_attributes(path).value_or(std::nullopt);
    const timespec renamed_at = attributes ? attributes->st_ctim : timespec{};
    const auto known = quarantine_ages_s_.find(path.filename());
    files.emplace_back(known == quarantine_ages_s_.end() ? 0 : known->second + elapsed_s,
                       -renamed_at.tv_sec - renamed_at.tv_nsec * 1e-9, attributes ? attributes->st_size : 0, path);
  }
  std::sort(files.begin(), files.end());
  trimmed_at_s_ = now_s;
  quarantine_ages_s_.clear();

  Status status;
  std::ostringstream ages;
  int64_t total_bytes = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto& [age_s, rename_order, length, path] = files[index];
    quarantine_ages_s_[path.filename()] = age_s;
    ages << path.filename() << ' ' << std::fixed << age_s << '\n';
    total_bytes += length;
    if (age_s > max_age_s || (index > 0 && total_bytes > max_bytes) || index >= kMaxQuarantinedFileCount) {
      if (const Status removal = remove_file(path); !removal) status = removal;
    }
  }
  if (!files.empty() && elapsed_s > 0 && now_s >= ages_saved_at_s_ + kAgeSaveIntervalS) {
    ages_saved_at_s_ = now_s;
    FTA_TRY(replace_file(get_quarantine_ages_path(), ages.view()));
  }
  return status;
}

Result<std::vector<StoredReplica>> ReplicaStore::list_shard(int shard_index) const {
  std::vector<StoredReplica> replicas;
  for (const fs::path& path : FTA_TRY(list_directory(get_shard_directory(shard_index)))) {
    const std::optional<ReplicaKey> key = parse_name(path.filename().native());
    if (!key || get_shard_index(key->replica_id) != shard_index) continue;
    const auto result = get_attributes(path);
    if (!result) {
      spdlog::error("file_id={} {}", key->file_id, result.error().message);
      replicas.push_back({.key = *key, .has_stat_error = true});
    } else if (const auto& attributes = *result) {
      replicas.push_back({*key, get_payload_size(attributes->st_size), attributes->st_mtime});
    }
  }
  return replicas;
}

// Not every file system has O_TMPFILE. The lock keeps concurrent calls from sharing a file.
Result<File> ReplicaStore::create_unnamed_file() const {
  const std::lock_guard lock(probe_mutex_);
  File file = FTA_TRY(File::open(directory_ / "probe", O_RDWR | O_CREAT));
  FTA_TRY(remove_file(file.get_path()));
  return file;
}

Status ReplicaStore::probe_disk(bool reads_back) const {
  const File file = FTA_TRY(create_unnamed_file());
  const std::string block(kBlockBytes, '\xff');
  FTA_TRY(file.write_at(0, block));
  FTA_TRY(file.sync());
  if (!reads_back) return {};
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  std::string read_block(kBlockBytes, '\0');
  FTA_TRY(file.read_at(0, read_block));
  if (read_block == block) return {};
  return make_error(ErrorCode::io_error, "{} returns other bytes than were written", file.get_path());
}

std::optional<int64_t> ReplicaStore::read_free_bytes() const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  if (error || space.capacity == 0) return std::nullopt;
  return std::min<uintmax_t>(space.available, std::numeric_limits<int64_t>::max());
}

}  // namespace fta::buffer
