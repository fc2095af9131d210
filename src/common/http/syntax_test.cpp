#include "common/http/syntax.hpp"

#include <gmock/gmock.h>

namespace larkspur::http {
namespace {

TEST(HttpSyntaxTest, ParsesSingleRanges) {
  EXPECT_EQ(parse_range("bytes=0-0", 100), (ByteRange{0, 1}));
  EXPECT_EQ(parse_range("Bytes=10-", 100), (ByteRange{10, 90}));
  EXPECT_EQ(parse_range("bytes=10-99999999999999999999999", 100), (ByteRange{10, 90}));
  EXPECT_EQ(parse_range("bytes=-30", 100), (ByteRange{70, 30}));
  EXPECT_EQ(parse_range("bytes=-300", 100), (ByteRange{0, 100}));
}

TEST(HttpSyntaxTest, ParsesEachDateFormat) {
  for (const char* text : {"Sun, 06 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT",
                           "Sun Nov  6 08:49:37 1994"}) {
    EXPECT_EQ(parse_http_date(text), 784111777) << text;
  }
  EXPECT_EQ(format_http_date(784111777), "Sun, 06 Nov 1994 08:49:37 GMT");
  EXPECT_FALSE(parse_http_date(""));
  EXPECT_FALSE(parse_http_date("Sun, 06 Nov"));
  EXPECT_FALSE(parse_http_date("Sun, 06 Nov 1994 08:49:37 GMT, Sun, 06 Nov 1994 08:49:37 GMT"));
}

TEST(HttpSyntaxTest, FindsUnsatisfiableRanges) {
  for (const char* header : {"bytes=100-", "bytes=100-200", "bytes=-0"}) {
    EXPECT_EQ(parse_range(header, 100).value().length, 0) << header;
  }
  EXPECT_EQ(parse_range("bytes=0-", 0).value().length, 0);
}

TEST(HttpSyntaxTest, IgnoresMalformedAndMultipleRanges) {
  for (const char* header : {"", "bytes=", "bytes=-", "bytes=5-4", "bytes=a-", "bytes=1--2",
                             "bytes=0-1,5-6", "items=0-1"}) {
    EXPECT_FALSE(parse_range(header, 100)) << header;
  }
}

TEST(HttpSyntaxTest, AllowsOnlyHostsThatCannotBeRebound) {
  for (const char* host : {"127.0.0.1:80", "[::1]:8080", "[::1]", "LOCALHOST", "nas.lan:8080"}) {
    EXPECT_TRUE(is_allowed_host(host, {"nas.lan"})) << host;
  }
  for (const char* host : {"example.com", "localhost.example.com:80", "127.0.0.1.example.com"}) {
    EXPECT_FALSE(is_allowed_host(host, {"nas.lan"})) << host;
  }
}

TEST(HttpSyntaxTest, PercentEncodingKeepsEveryByte) {
  std::string bytes;
  for (int value = 0; value < 256; ++value) bytes += static_cast<char>(value);
  EXPECT_EQ(decode_percent(encode_percent(bytes)), bytes);
  EXPECT_EQ(decode_percent("a+b"), "a+b");
  for (const char* text : {"%", "%4", "%zz"}) EXPECT_FALSE(decode_percent(text)) << text;
}

TEST(HttpSyntaxTest, FindsQueryParameters) {
  EXPECT_EQ(find_parameter("links=a&link=b+c%2Fd&link=e", "link"), "b c/d");
  EXPECT_EQ(find_parameter("a=1&download", "download"), "");
  EXPECT_FALSE(find_parameter("", "link"));
}

}  // namespace
}  // namespace larkspur::http
