#include "tape/extraction_route.h"

#include <map>
#include <mutex>

#include "common/checksum.h"
#include "common/clock.h"
#include "common/copy_address.h"
#include "http/digests.h"
#include "tape/cartridge_files.h"
#include "tape/cartridge_reader.h"

namespace fta::tape {
namespace {

// Damage is found after the response has begun, and then looks like a broken connection. This lets the client's next
// attempt learn the cause. Thread-safe.
class RecentDamage {
 public:
  void record_damage(const std::string& copy_path, const Error& error) {
    constexpr double kLifetimeS = 10;
    const std::lock_guard lock(mutex_);
    entries_[copy_path] = {get_monotonic_s() + kLifetimeS, error.message};
  }

  Status check_copy(const std::string& copy_path) {
    const std::lock_guard lock(mutex_);
    std::erase_if(entries_, [](const auto& entry) { return entry.second.expires_at_s < get_monotonic_s(); });
    const auto entry = entries_.find(copy_path);
    if (entry == entries_.end()) return {};
    return make_error(ErrorCode::digest_mismatch, "the tape copy is damaged: {}", entry->second.message);
  }

 private:
  struct Entry {
    double expires_at_s = 0;
    std::string message;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace

void add_extraction_route(const node::NodeContext& context, const LibraryConfig& library) {
  const auto send_copy = [&library, damage = std::make_shared<RecentDamage>()](http::Exchange& exchange,
                                                                               const auth::Principal&) -> Status {
    const CopyAddress address = FTA_TRY(parse_copy_address(kExtractionPrefix, exchange.get_request().path));
    FTA_TRY(damage->check_copy(exchange.get_request().path));
    const auto reader = FTA_TRY(CartridgeReader::open_without_label(get_tape_path(library.directory, address.tape)));
    const Result<FileHeader> header = reader.read_file_header(address.position);
    if (!header && header.error().code != ErrorCode::corrupt) return tl::unexpected(header.error());
    if (!header || header->file_id != address.file_id) {
      return make_error(ErrorCode::not_found, "position {} of tape {} no longer holds file {}", address.position,
                        address.tape, address.file_id);
    }
    FTA_TRY(exchange.begin_response(200, {{"Digest", http::format_digest(header->adler32)}},
                                    header->size + kExtractionChecksumBytes));
    uint32_t crc32c = 0;
    const auto sent = reader.extract_file(address.position, [&](std::string_view data) {
      crc32c = compute_crc32c(data, crc32c);
      return exchange.write(data);
    });
    if (sent) return exchange.write(format_extraction_checksum(crc32c));
    if (sent.error().code == ErrorCode::corrupt) damage->record_damage(exchange.get_request().path, sent.error());
    return tl::unexpected(sent.error());
  };
  context.add_route("GET", kExtractionPrefix, auth::Permission::internal, send_copy);
}

}  // namespace fta::tape
