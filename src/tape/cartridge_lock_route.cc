#include "tape/cartridge_lock_route.h"

#include <fcntl.h>

#include "common/api.h"
#include "tape/cartridge_files.h"

namespace fta::tape {
namespace {

// A drive refuses to write a cartridge that has left the library, so a missing file counts as unlocked.
Result<bool> is_cartridge_locked(const LibraryConfig& library, const std::string& tape_name) {
  if (tape_name.find('/') != std::string::npos) {
    return make_error(ErrorCode::invalid_argument, "the tape name {:?} contains a slash", tape_name);
  }
  const Result<File> file = File::open(get_tape_path(library.directory, tape_name), O_RDWR);
  if (file) return !FTA_TRY(file->try_lock());
  if (file.error().code == ErrorCode::not_found) return false;
  return tl::unexpected(file.error());
}

}  // namespace

void add_cartridge_lock_route(const node::NodeContext& context, const LibraryConfig& library) {
  const auto handle = [&library](http::Exchange& exchange, const auth::Principal&) -> Status {
    const auto query = FTA_TRY(exchange.read_json<CartridgeLockQuery>());
    return exchange.respond_json(FTA_TRY(is_cartridge_locked(library, query.tape)));
  };
  context.add_route("POST", kCartridgeLockTarget, auth::Permission::internal, handle);
}

}  // namespace fta::tape
