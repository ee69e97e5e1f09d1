#include "node/request_identity.h"

#include "common/path.h"
#include "common/random.h"

namespace fta::node {

Result<catalog::RequestIdentity> parse_request_identity(const std::string& user, const http::Headers& headers) {
  constexpr size_t kMaxKeyBytes = 255;
  const auto key = headers.find("Idempotency-Key");
  if (!key) return catalog::RequestIdentity{user, generate_random_id(), false};
  FTA_TRY(headers.check_single_value("Idempotency-Key"));
  if (key->empty() || key->size() > kMaxKeyBytes || !is_printable_text(*key)) {
    return make_error(ErrorCode::invalid_argument, "Idempotency-Key must be 1 to {} bytes of text", kMaxKeyBytes);
  }
  return catalog::RequestIdentity{user, std::string(*key), true};
}

}  // namespace fta::node
