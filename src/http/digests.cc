#include "http/digests.h"

#include <openssl/evp.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "common/base64.h"
#include "common/checksum.h"

namespace fta::http {
namespace {

struct AlgorithmInfo {
  DigestAlgorithm algorithm;
  std::string_view name;
  std::string_view alias;
  size_t byte_count;
  const EVP_MD* (*get_hash)();  // Null for a checksum that is always computed.
};

constexpr std::array<AlgorithmInfo, 6> kAlgorithms{{{DigestAlgorithm::adler32, "adler32", "adler", 4, nullptr},
                                                    {DigestAlgorithm::crc32c, "crc32c", "crc32c", 4, nullptr},
                                                    {DigestAlgorithm::md5, "md5", "md5", 16, EVP_md5},
                                                    {DigestAlgorithm::sha1, "sha", "sha1", 20, EVP_sha1},
                                                    {DigestAlgorithm::sha256, "sha-256", "sha256", 32, EVP_sha256},
                                                    {DigestAlgorithm::sha512, "sha-512", "sha512", 64, EVP_sha512}}};

constexpr const char* kContentMd5 = "Content-MD5";
constexpr std::array kSupportedFields{"Digest", "Repr-Digest", "Content-Digest", kContentMd5, "OC-Checksum"};
constexpr std::array kUnsupportedFieldPrefixes{"X-Amz-Checksum-", "X-Amz-Content-Sha256", "X-Goog-Hash", "X-Checksum"};

const AlgorithmInfo& get_info(DigestAlgorithm algorithm) {
  return *std::ranges::find(kAlgorithms, algorithm, &AlgorithmInfo::algorithm);
}

// Returns true if field `name` must be verified.
Result<bool> is_verified_field(std::string_view name, MessageKind kind) {
  const auto is_prefix = [&](const char* prefix) { return boost::istarts_with(name, prefix); };
  if (kind == MessageKind::request && std::ranges::any_of(kUnsupportedFieldPrefixes, is_prefix)) {
    return make_error(ErrorCode::invalid_argument, "{} is not supported; send Repr-Digest", name);
  }
  // There it describes the empty body, not the file.
  if (kind == MessageKind::response_to_head && boost::iequals(name, "Content-Digest")) return false;
  return std::ranges::any_of(kSupportedFields, [&](const char* field) { return boost::iequals(name, field); });
}

// Senders disagree on the encoding in each field, and the length tells hexadecimal from base64.
std::optional<std::string> convert_to_hex(std::string_view value, size_t byte_count) {
  const size_t min_digit_count = byte_count == sizeof(uint32_t) ? 1 : 2 * byte_count;
  if (value.size() >= min_digit_count && value.size() <= 2 * byte_count && boost::all(value, boost::is_xdigit())) {
    return fmt::format("{:0>{}}", boost::to_lower_copy(std::string(value)), 2 * byte_count);
  }
  const bool is_byte_sequence = value.size() > 2 && value.starts_with(':') && value.ends_with(':');
  const auto bytes = decode_base64(is_byte_sequence ? value.substr(1, value.size() - 2) : value);
  if (!bytes || bytes->size() != byte_count) return std::nullopt;
  return fmt::format("{:02x}", fmt::join(std::vector<unsigned char>(bytes->begin(), bytes->end()), ""));
}

// `element` is ALGORITHM=VALUE, ALGORITHM:VALUE or, in Content-MD5, VALUE. Returns nullopt if it is skipped.
Result<std::optional<ExpectedDigest>> parse_element(std::string_view field_name, std::string_view element,
                                                    MessageKind kind) {
  std::string_view name = "md5";
  std::string_view value = element.substr(0, element.find(';'));
  if (!boost::iequals(field_name, kContentMd5)) {
    name = value.substr(0, value.find_first_of("=:"));
    value.remove_prefix(std::min(name.size() + 1, value.size()));
  }
  const auto info = std::ranges::find_if(kAlgorithms, [&](const AlgorithmInfo& candidate) {
    return boost::iequals(name, candidate.name) || boost::iequals(name, candidate.alias);
  });
  if (info == kAlgorithms.end()) {
    if (kind != MessageKind::request) return std::nullopt;
    return make_error(ErrorCode::invalid_argument, "algorithm '{}' of {} is not supported", name, field_name);
  }
  auto hex_value = convert_to_hex(value, info->byte_count);
  if (!hex_value) {
    return make_error(ErrorCode::invalid_argument, "the {} value of {} must be {} bytes in hexadecimal or base64",
                      info->name, field_name, info->byte_count);
  }
  return ExpectedDigest{info->algorithm, std::move(*hex_value), fmt::format("{} is {}", field_name, element)};
}

}  // namespace

bool IntegrityClaims::needs_content() const {
  return !trailer_names.empty() ||
         std::ranges::count(digests, DigestAlgorithm::adler32, &ExpectedDigest::algorithm) < std::ssize(digests);
}

void IntegrityClaims::merge(const IntegrityClaims& other) {
  digests.insert(digests.end(), other.digests.begin(), other.digests.end());
  trailer_names.insert(trailer_names.end(), other.trailer_names.begin(), other.trailer_names.end());
}

Result<IntegrityClaims> parse_integrity_claims(const Headers& headers, MessageKind kind) {
  IntegrityClaims claims;
  for (const auto& [name, value] : headers) {
    if (!FTA_TRY(is_verified_field(name, kind))) continue;
    const std::vector<std::string> elements = split_list(value);
    if (elements.empty() && kind == MessageKind::request) {
      return make_error(ErrorCode::invalid_argument, "{} is empty", name);
    }
    for (const std::string& element : elements) {
      if (auto digest = FTA_TRY(parse_element(name, element, kind))) claims.digests.push_back(std::move(*digest));
    }
  }
  if (kind == MessageKind::response_to_head) return claims;
  for (std::string& name : split_list(headers.join_values("Trailer"))) {
    if (FTA_TRY(is_verified_field(name, kind))) claims.trailer_names.push_back(std::move(name));
  }
  return claims;
}

Result<IntegrityClaims> parse_trailer_claims(const IntegrityClaims& header_claims, const Headers& trailers,
                                             MessageKind kind) {
  for (const std::string& name : header_claims.trailer_names) {
    if (trailers.find(name)) continue;
    return make_error(ErrorCode::invalid_argument, "Trailer announces {}, but the body ended without it", name);
  }
  return parse_integrity_claims(trailers, kind);
}

Status check_identity_encoding(const Headers& headers) {
  for (const std::string& coding : split_list(headers.join_values("Content-Encoding"))) {
    if (boost::iequals(coding, "identity")) continue;
    return make_error(ErrorCode::invalid_argument, "Content-Encoding {} is not supported", coding);
  }
  return {};
}

DigestVerifier::DigestVerifier(IntegrityClaims claims) : claims_(std::move(claims)) {
  for (const ExpectedDigest& digest : claims_.digests) start_hash(digest.algorithm);
  // The algorithm of a trailer is not known before the end of the body.
  for (const std::string& name : claims_.trailer_names) {
    for (const AlgorithmInfo& info : kAlgorithms) {
      if (info.algorithm == DigestAlgorithm::md5 || !boost::iequals(name, kContentMd5)) start_hash(info.algorithm);
    }
  }
}

void DigestVerifier::start_hash(DigestAlgorithm algorithm) {
  const auto get_hash = get_info(algorithm).get_hash;
  if (get_hash == nullptr || hashes_.contains(algorithm)) return;
  EVP_MD_CTX* const context = hashes_.try_emplace(algorithm, EVP_MD_CTX_new(), EVP_MD_CTX_free).first->second.get();
  FTA_CHECK(context != nullptr && EVP_DigestInit(context, get_hash()) == 1);
}

void DigestVerifier::add_content(std::string_view data) {
  crc32c_ = compute_crc32c(data, crc32c_);
  for (const auto& hash : hashes_) FTA_CHECK(EVP_DigestUpdate(hash.second.get(), data.data(), data.size()) == 1);
}

Status DigestVerifier::verify_content(uint32_t adler32, const IntegrityClaims& trailer_claims) {
  claims_.merge(trailer_claims);
  if (claims_.digests.empty()) return {};
  std::map<DigestAlgorithm, std::string> hex_values{{DigestAlgorithm::adler32, fmt::format("{:08x}", adler32)},
                                                    {DigestAlgorithm::crc32c, fmt::format("{:08x}", crc32c_)}};
  for (const auto& [algorithm, context] : hashes_) {
    std::vector<unsigned char> bytes(get_info(algorithm).byte_count);
    FTA_CHECK(EVP_DigestFinal(context.get(), bytes.data(), nullptr) == 1);
    hex_values[algorithm] = fmt::format("{:02x}", fmt::join(bytes, ""));
  }
  for (const ExpectedDigest& expected : claims_.digests) {
    const auto actual = hex_values.find(expected.algorithm);
    if (actual == hex_values.end()) {
      return make_error(ErrorCode::invalid_argument, "trailer {}, which can be verified only if Trailer announces it",
                        expected.description);
    }
    if (actual->second == expected.hex_value) continue;
    return make_error(ErrorCode::digest_mismatch, "{}, but the content has {}={} (hexadecimal)", expected.description,
                      get_info(expected.algorithm).name, actual->second);
  }
  return {};
}

}  // namespace fta::http
