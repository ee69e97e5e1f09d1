// Keeps the TLS copies (see http/tls_copies.h) of a node that can read the originals current.
#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "http/tls_copies.h"

namespace fta::node {

class TlsFileWatcher {
 public:
  // Points `settings` to copies in tls/NAME, beside `config_file`. Does nothing without TLS.
  static Result<std::unique_ptr<TlsFileWatcher>> start(const std::filesystem::path& config_file, const NodeConfig& node,
                                                       Settings& settings);

  // Describes why the copies differ from the originals. Thread-safe.
  std::optional<std::string> get_alarm() const;

 private:
  void set_status(const Status& status);

  mutable std::mutex mutex_;
  std::optional<std::string> alarm_;
  std::jthread thread_;
};

}  // namespace fta::node
