#include "auth/crypto.h"

#include <jwt.h>
#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/param_build.h>
#include <openssl/pem.h>

#include <array>
#include <memory>

#include "common/base64.h"

namespace fta::auth {
namespace {

constexpr int kMinRsaBits = 2048;

template <class T, class Deleter>
std::unique_ptr<T, Deleter> take_ownership(T* pointer, Deleter deleter) {
  return {pointer, deleter};
}

const unsigned char* get_bytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

std::string format_pem(const EVP_PKEY* key, bool is_private) {
  const auto output = take_ownership(BIO_new(BIO_s_mem()), BIO_free);
  FTA_CHECK((is_private ? PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr)
                        : PEM_write_bio_PUBKEY(output.get(), key)) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

auto parse_big_number(std::string_view bytes) {
  return take_ownership(BN_bin2bn(get_bytes(bytes), static_cast<int>(bytes.size()), nullptr), BN_free);
}

// Converts R and S, as JWS concatenates them, to DER.
Result<std::string> convert_ecdsa_signature(std::string_view numbers) {
  constexpr size_t kNumberBytes = 32;
  if (numbers.size() != 2 * kNumberBytes) return make_error(ErrorCode::invalid_argument, "not an ES256 signature");
  const auto signature = take_ownership(ECDSA_SIG_new(), ECDSA_SIG_free);
  FTA_CHECK(ECDSA_SIG_set0(signature.get(), parse_big_number(numbers.substr(0, kNumberBytes)).release(),
                           parse_big_number(numbers.substr(kNumberBytes)).release()) == 1);
  std::string der(i2d_ECDSA_SIG(signature.get(), nullptr), '\0');
  auto* output = reinterpret_cast<unsigned char*>(der.data());
  i2d_ECDSA_SIG(signature.get(), &output);
  return der;
}

PublicKey make_public_key(const std::string& algorithm, EVP_PKEY* key) {
  EVP_PKEY_up_ref(key);
  return {algorithm, format_pem(key, false), {key, EVP_PKEY_free}};
}

}  // namespace

std::string generate_private_key() {
  const auto key = take_ownership(EVP_EC_gen("P-256"), EVP_PKEY_free);
  FTA_CHECK(key != nullptr);
  return format_pem(key.get(), true);
}

Result<PublicKey> derive_public_key(const std::string& private_key) {
  const auto input = take_ownership(BIO_new_mem_buf(private_key.c_str(), -1), BIO_free);
  std::string passphrase;  // Without one, OpenSSL prompts on the terminal.
  const auto key =
      take_ownership(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, passphrase.data()), EVP_PKEY_free);
  std::array<char, 32> curve{};
  if (!key || EVP_PKEY_get_group_name(key.get(), curve.data(), curve.size(), nullptr) != 1 ||
      std::string_view(curve.data()) != SN_X9_62_prime256v1) {
    return make_error(ErrorCode::invalid_argument,
                      "the signing key is not an unencrypted P-256 private key in PEM format");
  }
  // The encoding holds the public key too, and parsing does not compare the two.
  const auto context = take_ownership(EVP_PKEY_CTX_new(key.get(), nullptr), EVP_PKEY_CTX_free);
  if (EVP_PKEY_check(context.get()) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::invalid_argument,
                      "the signing key is damaged: its private key does not match its public key");
  }
  return make_public_key("ES256", key.get());
}

Result<PublicKey> convert_json_web_key(const JsonWebKey& key) {
  const bool is_rsa = key.kty == "RSA";
  const std::string algorithm = is_rsa ? "RS256" : "ES256";
  if ((!is_rsa && (key.kty != "EC" || key.crv != "P-256")) || (!key.alg.empty() && key.alg != algorithm) ||
      (!key.use.empty() && key.use != "sig")) {
    return make_error(ErrorCode::invalid_argument, "key '{}' is not an RS256 or ES256 signature key", key.kid);
  }
  const std::string first = FTA_TRY(decode_base64url(is_rsa ? key.n : key.x));
  const std::string second = FTA_TRY(decode_base64url(is_rsa ? key.e : key.y));
  const auto modulus = parse_big_number(first);
  const auto exponent = parse_big_number(second);
  const std::string point = "\x04" + first + second;  // The uncompressed form.
  const auto builder = take_ownership(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  if (is_rsa) {
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
  } else {
    OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, "P-256", 0);
    OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(), point.size());
  }
  const auto parameters = take_ownership(OSSL_PARAM_BLD_to_param(builder.get()), OSSL_PARAM_free);
  const auto context = take_ownership(EVP_PKEY_CTX_new_from_name(nullptr, key.kty.c_str(), nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* imported = nullptr;
  const bool is_imported = EVP_PKEY_fromdata_init(context.get()) == 1 &&
                           EVP_PKEY_fromdata(context.get(), &imported, EVP_PKEY_PUBLIC_KEY, parameters.get()) == 1;
  const auto public_key = take_ownership(imported, EVP_PKEY_free);
  if (!is_imported || (is_rsa && EVP_PKEY_get_bits(public_key.get()) < kMinRsaBits)) {
    return make_error(ErrorCode::invalid_argument, "key '{}' is invalid, or RSA below {} bits", key.kid, kMinRsaBits);
  }
  return make_public_key(algorithm, public_key.get());
}

Result<std::string> sign_jwt(const json::value& claims, const std::string& private_key, const std::string& key_id,
                             const char* algorithm) {
  jwt_t* created = nullptr;
  FTA_CHECK(jwt_new(&created) == 0);
  const auto jwt = take_ownership(created, jwt_free);
  const bool is_complete =
      jwt_add_grants_json(jwt.get(), json::serialize(claims).c_str()) == 0 &&
      jwt_add_header(jwt.get(), "kid", key_id.c_str()) == 0 &&
      jwt_set_alg(jwt.get(), jwt_str_alg(algorithm), get_bytes(private_key), static_cast<int>(private_key.size())) == 0;
  const auto token = take_ownership(is_complete ? jwt_encode_str(jwt.get()) : nullptr, std::free);
  if (!token) return make_error(ErrorCode::invalid_argument, "the claims cannot be signed with {}", algorithm);
  return std::string(token.get());
}

// libjwt cannot do this: it rejects every `typ` but JWT, such as the at+jwt of RFC 9068.
bool has_valid_signature(const std::string& token, const PublicKey& key) {
  const size_t signed_size = token.rfind('.');
  Result<std::string> signature = decode_base64url(token.substr(signed_size + 1));
  if (signature && key.algorithm == "ES256") signature = convert_ecdsa_signature(*signature);
  if (signed_size == token.npos || !signature) return false;
  const auto context = take_ownership(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, key.parsed.get()) == 1 &&
      EVP_DigestVerify(context.get(), get_bytes(*signature), signature->size(), get_bytes(token), signed_size) == 1;
  ERR_clear_error();  // A later TLS call on this thread would report these errors as its own.
  return is_valid;
}

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::array<unsigned char, 32> digest{};
  FTA_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_bytes(message), message.size(),
                 digest.data(), nullptr) != nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

bool equals_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Result<std::string> decode_base64url(std::string_view text) {
  std::string base64(text);
  std::ranges::replace(base64, '-', '+');
  std::ranges::replace(base64, '_', '/');
  base64.resize((base64.size() + 3) / 4 * 4, '=');
  Result<std::string> bytes = decode_base64(base64);
  if (!bytes || text.size() % 4 == 1 || text.find_first_of("+/= \t\r\n") != text.npos) {
    return make_error(ErrorCode::invalid_argument, "invalid base64url");
  }
  return bytes;
}

}  // namespace fta::auth
