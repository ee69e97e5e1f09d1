#include "auth/token_authority.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>

#include "auth/signing_keys.h"
#include "common/clock.h"
#include "common/file.h"
#include "common/random.h"
#include "http/server.h"

namespace fta::auth {
namespace {

using testing::HasSubstr;

constexpr const char* kIssuer = "https://issuer.invalid";

std::string encode_base64url(std::string_view bytes) {
  std::vector<unsigned char> input(bytes.begin(), bytes.end());
  std::vector<unsigned char> output(2 * bytes.size() + 5);
  std::string text(output.begin(),
                   output.begin() + EVP_EncodeBlock(output.data(), input.data(), static_cast<int>(input.size())));
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  std::erase(text, '=');
  return text;
}

JsonWebKey export_json_web_key(const std::string& private_key, const std::string& key_id) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_mem_buf(private_key.c_str(), -1), BIO_free);
  const std::shared_ptr<EVP_PKEY> key(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  const auto export_number = [&](const char* name, int size) {
    BIGNUM* number = nullptr;
    std::string bytes(size, '\0');
    FTA_CHECK(EVP_PKEY_get_bn_param(key.get(), name, &number) == 1);
    BN_bn2binpad(number, reinterpret_cast<unsigned char*>(bytes.data()), size);
    BN_free(number);
    return encode_base64url(bytes);
  };
  if (EVP_PKEY_is_a(key.get(), "RSA") == 1) {
    return {.kid = key_id, .kty = "RSA", .n = export_number("n", 256), .e = export_number("e", 3)};
  }
  return {.kid = key_id, .kty = "EC", .crv = "P-256", .x = export_number("qx", 32), .y = export_number("qy", 32)};
}

class TokenTest : public testing::Test {
 protected:
  TokenTest() {
    EXPECT_TRUE(create_signing_key(config.secrets_directory));
    publish_keys({export_json_web_key(issuer_key, "first")});
    load_authority({});
  }
  ~TokenTest() override { std::filesystem::remove_all(config.secrets_directory); }

  std::string get_path(const char* name) const { return config.secrets_directory + "/" + name; }

  void publish_keys(const std::vector<JsonWebKey>& keys) const {
    EXPECT_TRUE(replace_file(get_path("jwks.json"), json::serialize(json::object{{"keys", to_json(keys)}})));
  }

  void load_authority(const json::object& overrides) {
    json::object issuer = {{"issuer", kIssuer},
                           {"audiences", json::array{"archive"}},
                           {"jwks", get_path("jwks.json")},
                           {"base_directory", "/vo"}};
    for (const auto& member : overrides) issuer[member.key()] = member.value();
    config.settings.token_issuers_file = get_path("issuers.json");
    EXPECT_TRUE(replace_file(get_path("issuers.json"), "[" + json::serialize(issuer) + "]"));
    authority = TokenAuthority::load(config).value();
  }

  static json::object create_claims(const json::object& overrides = {}) {
    json::object claims = {{"iss", kIssuer},
                           {"sub", "user"},
                           {"aud", "archive"},
                           {"exp", get_unix_time_s() + 600},
                           {"scope", "storage.read:/a fta.admin fta.internal"}};
    for (const auto& member : overrides) claims[member.key()] = member.value();
    return claims;
  }

  std::string create_outside_token(const json::object& overrides = {}) const {
    return sign_jwt(create_claims(overrides), issuer_key, "first").value();
  }

  std::string get_rejection(const std::string& token) const {
    const auto principal = authority->verify_token(token);
    if (principal) return "accepted";
    EXPECT_EQ(principal.error().code, ErrorCode::unauthenticated);
    return principal.error().message;
  }

  void run_openssl(const std::string& arguments) const {
    FTA_CHECK(std::system(
                  fmt::format("cd '{}' && openssl {} 2>/dev/null", config.secrets_directory, arguments).c_str()) == 0);
  }

  ClusterConfig config{.cluster_id = generate_random_id(),
                       .secrets_directory = testing::TempDir() + generate_random_id()};
  const std::string issuer_key = generate_private_key();
  std::unique_ptr<TokenAuthority> authority;
};

TEST_F(TokenTest, AnotherNodeVerifiesOwnTokens) {
  const std::string token = authority->create_token({"node:a", "fta.internal", std::nullopt}).value();
  ASSERT_TRUE(create_signing_key(config.secrets_directory));
  const auto principal = TokenAuthority::load(config).value()->authenticate_bearer("bearer " + token).value();
  EXPECT_EQ(principal->subject, "node:a");
  EXPECT_TRUE(principal->has_permission(Permission::internal));
  EXPECT_TRUE(authority->authenticate_bearer("Bearer   " + token));
  EXPECT_FALSE(authority->authenticate_bearer("Bearer  "));
  EXPECT_FALSE(authority->authenticate_bearer("Basic " + token));
  EXPECT_FALSE(authority->authenticate_bearer(""));
}

// About one signature in 128 has an R or S with a leading zero byte.
TEST_F(TokenTest, EverySignatureVerifies) {
  for (int index = 0; index < 600; ++index)
    ASSERT_EQ(get_rejection(authority->create_token({"a"}).value()), "accepted");
}

TEST_F(TokenTest, DoesNotCreateInvalidTokens) {
  for (const char* subject : {"", "a\nb", "\xff", "https://issuer.invalid#user"}) {
    EXPECT_FALSE(authority->create_token({subject})) << subject;
  }
  EXPECT_FALSE(authority->create_token({"user", "storage.read"}));
}

TEST_F(TokenTest, ACachedTokenExpires) {
  const std::string token = authority->create_token({"user", "", 1}).value();
  EXPECT_EQ(get_rejection(token), "accepted");
  sleep_for(2.05);
  EXPECT_THAT(get_rejection(token), HasSubstr("expired"));
}

TEST_F(TokenTest, ConfinesOutsideIssuers) {
  const auto principal = authority->verify_token(create_outside_token({{"aud", json::array{"x", "archive"}}})).value();
  EXPECT_EQ(principal->subject, "https://issuer.invalid#user");
  EXPECT_TRUE(principal->has_permission(Permission::read, "/vo/a/file"));
  EXPECT_FALSE(principal->has_permission(Permission::read, "/a/file"));
  EXPECT_FALSE(principal->has_permission(Permission::admin));
  load_authority({{"allow_admin", true}});
  const auto administrator = authority->verify_token(create_outside_token()).value();
  EXPECT_TRUE(administrator->has_permission(Permission::admin));
  EXPECT_FALSE(administrator->has_permission(Permission::internal));
}

TEST_F(TokenTest, RejectsInvalidClaims) {
  const std::tuple<const char*, json::value, const char*> cases[] = {
      {"aud", "other", "audience"},
      {"aud", nullptr, "audience"},
      {"exp", 1, "expired"},
      {"exp", nullptr, "no exp"},
      {"exp", "never", "exp: expected"},
      {"nbf", get_unix_time_s() + 300, "not valid yet"},
      {"iss", "other", "unknown issuer"},
      {"iss", json::string("https://" + config.cluster_id + ".fta.invalid"), "wrong signature"},
      {"sub", "a\nb", "subject"},
      {"scope", "storage.read", "valid path"},
      {"wlcg.ver", "2.0", "wlcg.ver"},
      {"wlcg.ver", "10.0", "wlcg.ver"},
      {"wlcg.ver", 1, "wlcg.ver"},
  };
  for (const auto& [name, value, cause] : cases) {
    json::object overrides;
    overrides[name] = value;
    EXPECT_THAT(get_rejection(create_outside_token(overrides)), HasSubstr(cause));
  }
  EXPECT_EQ(get_rejection(create_outside_token({{"wlcg.ver", "1.12"}})), "accepted");
}

TEST_F(TokenTest, RejectsMalformedAndWronglySignedTokens) {
  const std::string token = create_outside_token();
  const std::string signed_part = token.substr(0, token.rfind('.') + 1);
  const std::string unsigned_token =
      encode_base64url(R"({"alg":"none","kid":"first"})") + signed_part.substr(token.find('.'));
  for (const std::string& invalid_token : std::vector<std::string>{
           "", "..", "a.b.c", token + ".", token + "AAAA", signed_part, signed_part + "AAAA", unsigned_token,
           signed_part + std::string(86, 'A'), std::string(20'000, 'a'),
           sign_jwt(create_claims(), generate_private_key(), "first").value(),
           sign_jwt(create_claims(), derive_public_key(issuer_key)->pem, "first", "HS256").value()}) {
    EXPECT_NE(get_rejection(invalid_token), "accepted") << invalid_token;
  }
}

TEST_F(TokenTest, AcceptsAccessTokensOfRfc9068) {
  run_openssl("genrsa -out rsa.pem 2048");
  publish_keys({export_json_web_key(read_file(get_path("rsa.pem")).value(), "rsa")});
  load_authority({});
  const std::string signed_part = encode_base64url(R"({"alg":"RS256","kid":"rsa","typ":"at+jwt"})") + "." +
                                  encode_base64url(json::serialize(create_claims()));
  ASSERT_TRUE(replace_file(get_path("signed_part"), signed_part));
  run_openssl("dgst -sha256 -sign rsa.pem -out signature signed_part");
  EXPECT_EQ(get_rejection(signed_part + "." + encode_base64url(read_file(get_path("signature")).value())), "accepted");
}

TEST_F(TokenTest, FollowsKeyRotation) {
  load_authority({{"key_refresh_s", 0}});
  run_openssl("genrsa -out rsa.pem 2048");
  const std::string rsa_key = read_file(get_path("rsa.pem")).value();
  const std::string old_token = create_outside_token();
  const std::string new_token = sign_jwt(create_claims(), rsa_key, "second", "RS256").value();
  EXPECT_EQ(get_rejection(old_token), "accepted");
  EXPECT_THAT(get_rejection(new_token), HasSubstr("no key"));
  publish_keys({export_json_web_key(rsa_key, "second"), {.kid = "unsupported", .kty = "oct"}});
  EXPECT_THAT(get_rejection(old_token), HasSubstr("no key"));
  EXPECT_EQ(get_rejection(new_token), "accepted");
  ASSERT_TRUE(remove_file(get_path("jwks.json")));
  EXPECT_EQ(get_rejection(new_token), "accepted");
}

TEST_F(TokenTest, OnlyAKeySetReplacesTheCachedKeys) {
  load_authority({{"key_refresh_s", 0}});
  const std::string token = create_outside_token();
  EXPECT_EQ(get_rejection(token), "accepted");
  for (const char* document :
       {"{}", R"({"error": "busy"})", R"({"keys": null})", R"({"keys": {}})", "null", "[]", ""}) {
    ASSERT_TRUE(replace_file(get_path("jwks.json"), document));
    EXPECT_EQ(get_rejection(token), "accepted") << document;
  }
  publish_keys({});
  EXPECT_THAT(get_rejection(token), HasSubstr("no key"));
}

TEST_F(TokenTest, KeysExpireWhileReloadingFails) {
  load_authority({{"key_refresh_s", 0}, {"key_lifetime_s", 0}});
  const std::string token = create_outside_token();
  EXPECT_EQ(get_rejection(token), "accepted");
  ASSERT_TRUE(remove_file(get_path("jwks.json")));
  const auto principal = authority->verify_token(token);
  ASSERT_FALSE(principal);
  EXPECT_EQ(principal.error().code, ErrorCode::unavailable);
}

TEST_F(TokenTest, SigningKeyMustBeAnUnencryptedP256Key) {
  for (const auto& [options, is_valid] :
       {std::pair("P-256", true), {"secp256k1", false}, {"P-256 -aes256 -pass pass:word", false}}) {
    run_openssl(fmt::format("genpkey -algorithm EC -out signing_key.pem -pkeyopt ec_paramgen_curve:{}", options));
    EXPECT_EQ(TokenAuthority::load(config).has_value(), is_valid) << options;
  }
}

TEST_F(TokenTest, DownloadsKeysOnlyFromATrustedServer) {
  run_openssl(
      "req -x509 -newkey rsa -nodes -subj /CN=a -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.pem");
  const http::Response keys{.body = read_file(get_path("jwks.json")).value()};
  const auto server =
      http::Server::start({.tls_certificate_file = get_path("tls.pem"), .tls_key_file = get_path("tls.key")},
                          [&](http::Exchange& exchange) { return exchange.send_response(keys); })
          .value();
  const std::string url = fmt::format("https://127.0.0.1:{}/keys", server->get_port());
  load_authority({{"jwks", url}});
  EXPECT_FALSE(authority->verify_token(create_outside_token()));
  load_authority({{"jwks", url}, {"ca_file", get_path("tls.pem")}});
  EXPECT_EQ(get_rejection(create_outside_token()), "accepted");
}

TEST_F(TokenTest, RejectsAnUnknownMemberInTheIssuersFile) {
  config.settings.token_issuers_file = get_path("issuers.json");
  ASSERT_TRUE(replace_file(get_path("issuers.json"),
                           R"([{"issuer": "a", "audiences": ["b"], "jwks": "keys.json", "base_path": "/vo"}])"));
  const auto loaded = TokenAuthority::load(config);
  ASSERT_FALSE(loaded);
  EXPECT_NE(loaded.error().message.find("unknown member \"base_path\""), std::string::npos);
}

TEST_F(TokenTest, IssuersFileCanHaveCommentsAndAnErrorNamesItsLine) {
  const std::string text =
      "\xEF\xBB\xBF// IAM\r\n"
      R"([{"issuer": "a", "audiences": ["b",], "jwks": "keys.json"},)";
  ASSERT_TRUE(replace_file(get_path("issuers.json"), text + "] // End"));
  EXPECT_TRUE(TokenAuthority::load(config));
  ASSERT_TRUE(replace_file(get_path("issuers.json"), text + "\n{'issuer'}\n]"));
  const auto loaded = TokenAuthority::load(config);
  ASSERT_FALSE(loaded);
  EXPECT_THAT(loaded.error().message, HasSubstr("line 3"));
}

TEST_F(TokenTest, UrlSignatureIsBoundToMethodFileAndExpiry) {
  const Principal user{"a.b \"c\""};
  const std::string signature = authority->sign_url(user, "GET", "/7", 60);
  EXPECT_EQ(TokenAuthority::load(config).value()->verify_url(signature, "GET", "/7").value().subject, user.subject);
  EXPECT_FALSE(authority->verify_url(signature, "PUT", "/7"));
  EXPECT_FALSE(authority->verify_url(signature, "GET", "/8"));
  EXPECT_FALSE(authority->verify_url("9" + signature, "GET", "/7"));
  EXPECT_FALSE(authority->verify_url("", "GET", "/7"));
  EXPECT_FALSE(authority->verify_url(authority->sign_url(user, "GET", "/7", -2), "GET", "/7"));
}

TEST_F(TokenTest, OutsideSubjectNeedsAConfiguredIssuer) {
  EXPECT_TRUE(authority->check_subject_issuer("user"));
  EXPECT_TRUE(authority->check_subject_issuer(std::string(kIssuer) + "#user#1"));
  EXPECT_FALSE(authority->check_subject_issuer(std::string(kIssuer) + "/#user"));
}

TEST_F(TokenTest, RevokedSubjectKeepsOnlyLaterTokensUnlessItIsBlocked) {
  Revocation revocation{.kind = RevocationKind::subject,
                        .name = std::string(kIssuer) + "#user",
                        .revoked_at_s = 100.5,
                        .clock_skew_s = 60};
  const std::string later_token = create_outside_token({{"iat", 161}});
  authority->set_revocations({revocation});
  EXPECT_THAT(get_rejection(create_outside_token({{"iat", 100}})), HasSubstr("revoked"));
  EXPECT_THAT(get_rejection(create_outside_token({{"iat", 160}})), HasSubstr("revoked"));  // From a fast clock.
  EXPECT_THAT(get_rejection(create_outside_token()), HasSubstr("revoked"));
  EXPECT_EQ(get_rejection(later_token), "accepted");
  revocation.is_blocked = true;
  authority->set_revocations({revocation});
  EXPECT_THAT(get_rejection(later_token), HasSubstr("revoked"));
  EXPECT_EQ(get_rejection(authority->create_token({"user"}).value()), "accepted");
}

}  // namespace
}  // namespace fta::auth
