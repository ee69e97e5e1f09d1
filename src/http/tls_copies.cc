#include "http/tls_copies.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "common/file.h"

namespace fta::http {
namespace {

std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

Result<File> create_memory_file(std::string_view content) {
  const int descriptor = ::memfd_create("tls", MFD_CLOEXEC);
  if (descriptor < 0) return make_system_error("memfd_create", "tls");
  Result<File> file = File::open(get_descriptor_path(descriptor), O_RDWR);
  ::close(descriptor);
  if (file) FTA_TRY(file->write_at(0, content));
  return file;
}

}  // namespace

// The check reads a snapshot, because an original can change at any time.
Result<TlsContents> read_usable_tls_files(const Settings& originals, const NodeConfig& node) {
  Settings settings;
  TlsContents contents;
  std::vector<File> snapshots;
  for (const auto& [setting, name] : kTlsCopies) {
    if ((originals.*setting).empty()) continue;
    contents[name] = FTA_TRY(read_file(originals.*setting));
    snapshots.push_back(FTA_TRY(create_memory_file(contents[name])));
    settings.*setting = get_descriptor_path(snapshots.back().get_descriptor());
  }
  const std::string host = node.role == Role::backup ? "" : node.host;  // A backup node does not listen.
  FTA_TRY(check_server_tls_files(settings.tls_certificate_file, settings.tls_key_file, settings.tls_ca_file, host));
  return contents;
}

Status write_tls_copies(const std::filesystem::path& directory, const TlsContents& contents) {
  for (const auto& [name, content] : contents) {
    if (read_file(directory / name).value_or("") != content) FTA_TRY(replace_file(directory / name, content, 0600));
  }
  return {};
}

Status use_tls_copies(const std::filesystem::path& directory, const Status& update, const NodeConfig& node,
                      Settings& settings) {
  for (const auto& [setting, name] : kTlsCopies) {
    if (!(settings.*setting).empty()) settings.*setting = directory / name;
  }
  return update || read_usable_tls_files(settings, node) ? Status() : update;
}

}  // namespace fta::http
