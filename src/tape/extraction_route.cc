#include "tape/extraction_route.h"

#include "common/copy_address.h"
#include "http/digests.h"
#include "tape/cartridge_files.h"
#include "tape/cartridge_reader.h"

namespace fta::tape {

void add_extraction_route(const node::NodeContext& context, const LibraryConfig& library) {
  const auto send_copy = [&library](http::Exchange& exchange, const auth::Principal&) -> Status {
    const CopyAddress address = FTA_TRY(parse_copy_address(kExtractionPrefix, exchange.get_request().path));
    const auto reader = FTA_TRY(CartridgeReader::open(get_tape_path(library.directory, address.tape)));
    const Result<FileHeader> header = reader.read_file_header(address.position);
    if (!header || header->file_id != address.file_id) {
      return make_error(ErrorCode::not_found, "position {} of tape {} no longer holds file {}", address.position,
                        address.tape, address.file_id);
    }
    FTA_TRY(exchange.begin_response(200, {{"Digest", http::format_digest(header->adler32)}}, header->size));
    FTA_TRY(reader.extract_file(address.position, [&](std::string_view data) { return exchange.write(data); }));
    return {};
  };
  context.add_route("GET", kExtractionPrefix, auth::Permission::internal, send_copy);
}

}  // namespace fta::tape
