#include "node/tls_file_watcher.h"

#include "common/clock.h"
#include "common/file.h"
#include "common/file_stamp.h"

namespace fta::node {

Result<std::unique_ptr<TlsFileWatcher>> TlsFileWatcher::start(const std::filesystem::path& config_file,
                                                              const NodeConfig& node, Settings& settings) {
  auto watcher = std::make_unique<TlsFileWatcher>();
  if (settings.tls_certificate_file.empty()) return watcher;
  const std::filesystem::path directory = std::filesystem::absolute(config_file).parent_path() / "tls" / node.name;
  FTA_TRY(create_synced_directories(directory));
  auto update_copies = [directory, node, originals = settings, copied_stamp = std::string()]() mutable -> Status {
    std::string stamp = get_file_stamp({originals.tls_certificate_file, originals.tls_key_file, originals.tls_ca_file});
    if (stamp == copied_stamp) return {};
    FTA_TRY(http::write_tls_copies(directory, FTA_TRY(http::read_usable_tls_files(originals, node))));
    copied_stamp = std::move(stamp);
    return {};
  };
  FTA_TRY(http::use_tls_copies(directory, update_copies(), node, settings));
  watcher->thread_ = run_periodically(
      kCredentialReloadIntervalS,
      [&self = *watcher, update_copies](const std::stop_token&) mutable { self.set_status(update_copies()); });
  return watcher;
}

void TlsFileWatcher::set_status(const Status& status) {
  const std::lock_guard lock(mutex_);
  alarm_ = status ? std::nullopt : std::optional(http::format_tls_alarm(status.error()));
}

std::optional<std::string> TlsFileWatcher::get_alarm() const {
  const std::lock_guard lock(mutex_);
  return alarm_;
}

}  // namespace fta::node
