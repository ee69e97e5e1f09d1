// Verification of a body against the integrity fields of its message: Digest (RFC 3230), Repr-Digest and Content-Digest
// (RFC 9530), Content-MD5 and OC-Checksum.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "http/message.h"

namespace fta::http {

enum class DigestAlgorithm { adler32, crc32c, md5, sha1, sha256, sha512 };

struct ExpectedDigest {
  DigestAlgorithm algorithm = DigestAlgorithm::adler32;
  std::string hex_value;    // In lower case, with leading zeros.
  std::string description;  // The field and its value as received, for errors.
};

// What a message claims about its body.
struct IntegrityClaims {
  std::vector<ExpectedDigest> digests;
  std::vector<std::string> trailer_names;  // The integrity fields that Trailer announces.

  bool empty() const { return digests.empty() && trailer_names.empty(); }
  // False if the Adler-32 of the body is enough to verify every claim.
  bool needs_content() const;
  void merge(const IntegrityClaims& other);
};

// A client sends a checksum to have it verified, so in a request an unsupported field or algorithm is invalid_argument.
// A server only offers its checksums, so in a response those are skipped. A malformed value is always invalid_argument.
enum class MessageKind { request, response, response_to_head };
Result<IntegrityClaims> parse_integrity_claims(const Headers& headers, MessageKind kind);
// The same for trailers. It is also invalid_argument if one that `header_claims` announces is absent.
Result<IntegrityClaims> parse_trailer_claims(const IntegrityClaims& header_claims, const Headers& trailers,
                                             MessageKind kind);

// Returns invalid_argument if `headers` declare a content coding: the body is then not the file's bytes.
Status check_identity_encoding(const Headers& headers);

// Verifies one body. Of the cryptographic hashes, it computes only those that the claims can need. Not thread-safe.
class DigestVerifier {
 public:
  explicit DigestVerifier(IntegrityClaims claims);

  void add_content(std::string_view data);
  uint32_t get_crc32c() const { return crc32c_; }

  // Called once, after the last add_content, with the Adler-32 of the body. Errors: digest_mismatch; invalid_argument
  // for a hash in a trailer that was not announced.
  Status verify_content(uint32_t adler32, const IntegrityClaims& trailer_claims = {});

 private:
  void start_hash(DigestAlgorithm algorithm);

  IntegrityClaims claims_;
  uint32_t crc32c_ = 0;
  std::map<DigestAlgorithm, std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)>> hashes_;
};

}  // namespace fta::http
