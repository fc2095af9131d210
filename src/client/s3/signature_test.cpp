#include "client/s3/signature.hpp"

#include <gmock/gmock.h>

#include "client/s3/chunk_decoder.hpp"

// The signatures are the examples of the S3 API's documentation.
namespace larkspur::s3 {
namespace {

constexpr int64_t kExampleTime = 1'369'353'600;
constexpr std::string_view kCredential = "AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request";

Outcome<SignatureChain> authenticate(http::Request request, int64_t age_s = 0) {
  return authenticate_request(Request::from_http(std::move(request)).value(),
                              {"AKIAIOSFODNN7EXAMPLE", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"},
                              kExampleTime + age_s);
}

template <typename T>
std::string_view get_code(const Outcome<T>& outcome) {
  return outcome ? "ok" : outcome.error().code.name;
}

http::Request make_chunked_request() {
  return {
      .method = "PUT",
      .path = "/examplebucket/chunkObject.txt",
      .headers = {
          {"host", "s3.amazonaws.com"},
          {"content-encoding", "aws-chunked"},
          {"x-amz-content-sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"},
          {"x-amz-date", "20130524T000000Z"},
          {"x-amz-decoded-content-length", "66560"},
          {"x-amz-storage-class", "REDUCED_REDUNDANCY"},
          {"x-amz-trailer", "x-amz-checksum-crc32c"},
          {"authorization",
           fmt::format("AWS4-HMAC-SHA256 Credential={}, "
                       "SignedHeaders=content-encoding;host;x-amz-content-sha256;"
                       "x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer,"
                       "Signature=106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
                       kCredential)}}};
}

std::string make_chunked_body() {
  return fmt::format(
      "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n{:"
      "a<65536}\r\n"
      "400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n{:a<"
      "1024}\r\n"
      "0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n"
      "x-amz-checksum-crc32c:sOO8/Q==\r\n"
      "x-amz-trailer-signature:"
      "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n",
      "", "");
}

Outcome<std::string> decode_body(std::string_view body) {
  ChunkDecoder decoder(authenticate(make_chunked_request()).value());
  std::string content;
  for (size_t offset = 0; offset < body.size(); offset += 7)
    RETURN_IF_ERROR(decoder.decode_bytes(body.substr(offset, 7), content));
  RETURN_IF_ERROR(decoder.finish_input());
  return content;
}

TEST(SignatureTest, ChecksEveryPartOfHeader) {
  EXPECT_EQ(get_code(authenticate(make_chunked_request())), "ok");
  EXPECT_EQ(get_code(authenticate(make_chunked_request(), 901)), "RequestTimeTooSkewed");
  EXPECT_EQ(get_code(authenticate(make_chunked_request(), -901)), "RequestTimeTooSkewed");
  for (const auto field : {&http::Request::method, &http::Request::path, &http::Request::query}) {
    http::Request request = make_chunked_request();
    request.*field += "x";
    EXPECT_EQ(get_code(authenticate(request)), "SignatureDoesNotMatch");
  }
  for (const auto& [name, value] : make_chunked_request().headers) {
    http::Request request = make_chunked_request();
    request.headers[name] += "0";
    EXPECT_FALSE(authenticate(request).has_value()) << name;
  }
  http::Request request = make_chunked_request();
  request.headers["x-amz-copy-source"] = "other/key";
  EXPECT_EQ(get_code(authenticate(request)), "AccessDenied");
}

TEST(SignatureTest, PresignedUrlExpires) {
  const http::Request request{
      .method = "GET",
      .path = "/test.txt",
      .query = fmt::format(
          "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={}&X-Amz-Date=20130524T000000Z&"
          "X-Amz-Expires=86400&X-Amz-SignedHeaders=host&"
          "X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404",
          http::encode_percent(kCredential)),
      .headers = {{"host", "examplebucket.s3.amazonaws.com"}}};
  EXPECT_EQ(get_code(authenticate(request, 86'400)), "ok");
  EXPECT_EQ(get_code(authenticate(request, 86'401)), "AccessDenied");
}

TEST(ChunkDecoderTest, ChecksDataTrailersAndEnd) {
  const std::string body = make_chunked_body();
  EXPECT_EQ(decode_body(body).value(), std::string(66'560, 'a'));
  for (const size_t index : {size_t{1000}, body.find("sOO8"), body.find("2ca2aba")}) {
    EXPECT_EQ(get_code(decode_body(std::string(body).replace(index, 1, "b"))),
              "SignatureDoesNotMatch");
  }
  EXPECT_EQ(get_code(decode_body(body.substr(0, body.rfind("0;")))), "IncompleteBody");
}

TEST(HasherTest, MatchesCheckValues) {
  for (const auto& [algorithm, expected] :
       std::map<std::string, std::string>{{"crc32", "cbf43926"},
                                          {"crc32c", "e3069283"},
                                          {"crc64nvme", "ae8b14860a799888"},
                                          {"md5", "25f9e794323b453885f5181f1b624d0b"}}) {
    const auto hasher = Hasher::create(algorithm);
    for (const std::string_view bytes : {std::string_view("1234"), {}, {"56789"}})
      hasher->add_bytes(bytes);
    EXPECT_EQ(encode_hex(hasher->compute_digest()), expected) << algorithm;
  }
}

}  // namespace
}  // namespace larkspur::s3
