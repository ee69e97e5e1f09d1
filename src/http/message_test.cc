#include "http/message.h"

#include "http/testing.h"

namespace fta::http {
namespace {

TEST(MessageTest, EveryByteSurvivesPercentEncoding) {
  const std::string bytes = generate_bytes(251) + "\xfb\xfc\xfd\xfe\xff";
  EXPECT_EQ(decode_percent(encode_component(bytes)), bytes);
  EXPECT_EQ(encode_path("/a b/c+d%?#"), "/a%20b/c%2Bd%25%3F%23");
  EXPECT_EQ(decode_percent("a+b%20"), "a+b ");
}

TEST(MessageTest, RejectsInvalidEscapes) {
  for (const char* text : {"%", "%4", "a%", "abc%4", "%zz", "ab%4z", "%%41", "%41%g1"}) {
    EXPECT_EQ(get_error_code(decode_percent(text)), ErrorCode::invalid_argument) << text;
  }
}

TEST(MessageTest, ParsesQueries) {
  const Query query = {{"a&", "b=+ "}, {"empty", ""}};
  EXPECT_EQ(parse_query(format_query(query).substr(1)), query);
  EXPECT_EQ(parse_query("flag&&x=1+2"), (Query{{"flag", ""}, {"x", "1+2"}}));
}

TEST(MessageTest, ParsesUrls) {
  const Url url = parse_url("https://[::1]/a%20b?x=%2F").value();
  EXPECT_EQ(std::tie(url.is_tls, url.host, url.port, url.path, url.target),
            std::make_tuple(true, "::1", 443, "/a b", "/a%20b?x=%2F"));
  for (const char* text : {"/path", "ftp://h/", "http:///x", "http://u:p@h/", "http://h:70000/", "http://h/a b",
                           "http://a%0d%0ab/", "http://h/%4"}) {
    EXPECT_FALSE(parse_url(text)) << text;
  }
}

TEST(MessageTest, EveryErrorCodeSurvivesAProblemResponse) {
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<ErrorCode>>([](auto enumerator) {
    const Error error{enumerator.value, "the \"cause\""};
    const Response response = make_problem_response(error, 418);
    EXPECT_EQ(response.status, 418);
    EXPECT_EQ(response.headers.find("retry-after").has_value(), error.is_retryable());
    EXPECT_EQ(parse_problem_response(response).code, error.code);
    EXPECT_EQ(parse_problem_response(response).message, error.message);
  });
  EXPECT_THAT(make_problem_response({ErrorCode::buffer_full}).body, testing::HasSubstr("buffer-full\""));
}

TEST(MessageTest, ProblemResponseIsValidForAnInvalidMessage) {
  EXPECT_EQ(parse_problem_response(make_problem_response({ErrorCode::not_found, "a\xff\n"})).message, "a%FF%0A");
}

TEST(MessageTest, MapsTheStatusOfAnotherServer) {
  const Error error = parse_problem_response({404, {}, "<html>"});
  EXPECT_EQ(error.code, ErrorCode::unavailable);
  EXPECT_EQ(error.message, "HTTP 404 Not Found");
  EXPECT_EQ(parse_problem_response({403, {}, "<html>"}).code, ErrorCode::permission_denied);
}

TEST(Digest, FindsAdler32InAList) {
  EXPECT_EQ(parse_digest("").value(), std::nullopt);
  EXPECT_EQ(parse_digest("md5=1B2M2Y8AsgTpgAmY7PhCfg==, ADLER32=3dA01").value(), 0x3da01U);
  EXPECT_EQ(format_digest(0x3da01), "adler32=0003da01");
}

TEST(Digest, RejectsWhatCannotBeChecked) {
  for (const char* field :
       {"md5=1B2M2Y8AsgTpgAmY7PhCfg==", "adler32=", "adler32=123456789", "adler32=-1", "adler32=1x"}) {
    EXPECT_FALSE(parse_digest(field)) << field;
  }
}

}  // namespace
}  // namespace fta::http
