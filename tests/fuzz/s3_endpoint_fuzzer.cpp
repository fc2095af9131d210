// The bytes of one connection to an S3 endpoint on a simulated network. The target signs each
// request. "UPLOAD" stands for the id of a multipart upload of film/parts.

#include <fmt/ranges.h>

#include "client/account_api/account_fixture.hpp"
#include "client/s3/endpoint.hpp"
#include "common/core/units.hpp"
#include "fuzz_target.hpp"
#include "memory_socket.hpp"

namespace larkspur::fuzz {
namespace {

constexpr size_t kInputsPerEndpoint = 200;

std::string format_request(std::string_view method_and_target, std::string_view headers = "",
                           std::string_view body = "") {
  return fmt::format("{} HTTP/1.1\r\nHost: h\r\n{}Content-Length: {}\r\n\r\n{}", method_and_target,
                     headers, body.size(), body);
}

std::string format_canonical_request(const s3::Request& request, std::string_view header_names) {
  std::multiset<std::pair<std::string, std::string>> parameters;
  for (const auto& [name, value] : request.parameters)
    parameters.emplace(http::encode_percent(name), http::encode_percent(value));
  std::string query;
  for (const auto& [name, value] : parameters)
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, value);
  std::string headers;
  for (const auto& [name, value] : request.headers) headers += fmt::format("{}:{}\n", name, value);
  return fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method,
                     http::encode_path(request.decoded_path), query, headers, header_names,
                     request.get_header("x-amz-content-sha256"));
}

void sign_request(http::Request& request, int64_t unix_time_s) {
  std::string time = format_utc_time(unix_time_s);
  std::erase_if(time, [](char character) { return character == '-' || character == ':'; });
  request.headers["x-amz-date"] = time;
  request.headers.try_emplace("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
  const auto parsed = s3::Request::from_http(request);
  if (!parsed) return;
  const std::string names = fmt::to_string(fmt::join(std::views::keys(request.headers), ";"));
  const std::string scope = time.substr(0, 8) + "/region/s3/aws4_request";
  std::string key = "AWS4secret";
  for (const std::string& part : s3::split_text(scope, '/'))
    key = compute_hmac(key, part).to_bytes();
  const Digest digest = compute_sha256({format_canonical_request(*parsed, names)});
  const Digest signature =
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, digest.to_hex()));
  request.headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential=key/{},SignedHeaders={},Signature={}", scope, names,
                  signature.to_hex());
}

class Harness final : AccountTest {
 public:
  Harness() {
    constexpr std::string_view kIdTag = "<UploadId>";
    const std::string output = serve_connection(format_request("PUT /film") +
                                                format_request("PUT /film/day/a", "", "content") +
                                                format_request("POST /film/parts?uploads"));
    check_invariant(output.contains(kIdTag), output);
    upload_id_ = output.substr(output.find(kIdTag) + kIdTag.size(), 32);
  }

  std::string serve_connection(std::string input) {
    constexpr std::string_view kPlaceholder = "UPLOAD";
    for (size_t offset = 0; (offset = input.find(kPlaceholder)) != std::string::npos;)
      input.replace(offset, kPlaceholder.size(), upload_id_);
    std::string output;
    EventLoop& loop = job_->get_loop();
    http::Connection connection(loop, std::make_unique<MemorySocket>(input, output));
    while (auto request = world.run_task(connection.read_request(false))) {
      sign_request(*request, to_unix_seconds(loop.get_unix_time()));
      const size_t start = output.size();
      const Result<> result =
          world.run_task(handler_->handle_request(connection, *std::move(request)));
      const std::string response = output.substr(start);
      check_invariant(response.starts_with("HTTP/1.1 "), "each request gets a response");
      check_invariant(!response.starts_with("HTTP/1.1 500"), response);
      if (!result || !connection.is_keep_alive()) break;
    }
    return output;
  }

 private:
  void TestBody() override {}

  std::unique_ptr<Job> job_ = laptop.account->create_job();
  std::unique_ptr<http::Handler> handler_ =
      world
          .run_task(s3::open_endpoint(*job_, laptop.account->get_catalog(),
                                      {{"key", "secret"}, drive.get_path()}))
          .value();
  std::string upload_id_;
};

}  // namespace

std::vector<std::string> generate_seeds() {
  return {
      format_request("GET /?prefix=f&max-buckets=1"),
      format_request("GET /film?list-type=2&delimiter=/&prefix=d&max-keys=1&encoding-type=url"),
      format_request("GET /film?marker=day/&max-keys=1"),
      format_request("GET /film?uploads&key-marker=a&max-uploads=1"),
      format_request("GET /film/day/a?response-content-type=a/b",
                     "Range: bytes=1-2\r\nIf-None-Match: a\r\nx-amz-checksum-mode: ENABLED\r\n"),
      format_request("PUT /film/b",
                     "x-amz-meta-a: b\r\nContent-Encoding: aws-chunked\r\nIf-None-Match: *\r\n"
                     "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\n"
                     "x-amz-decoded-content-length: 1\r\nx-amz-trailer: x-amz-checksum-crc32\r\n",
                     "1\r\na\r\n0\r\nx-amz-checksum-crc32:6Le+Qw==\r\n\r\n"),
      format_request("PUT /film/c", "x-amz-copy-source: film/day/a\r\n"),
      format_request("POST /film?delete", "", "<Delete><Object><Key>c</Key></Object></Delete>"),
      format_request("DELETE /film/b"),
      format_request("PUT /film/parts?uploadId=UPLOAD&partNumber=2",
                     "x-amz-copy-source: film/day/a\r\nx-amz-copy-source-range: bytes=1-2\r\n") +
          format_request("GET /film/parts?uploadId=UPLOAD&max-parts=1&part-number-marker=1"),
      format_request("PUT /film/parts?uploadId=UPLOAD&partNumber=1", "", "a") +
          format_request(
              "POST /film/parts?uploadId=UPLOAD", "",
              "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"
              "0cc175b9c0f1b6a831c399e269772661</ETag></Part></CompleteMultipartUpload>")};
}

bool run_input(std::string_view input) {
  static std::optional<Harness> harness;
  static size_t input_count = 0;
  if (input_count++ % kInputsPerEndpoint == 0) harness.emplace();
  const std::string output = harness->serve_connection(std::string(input));
  return output.starts_with("HTTP/1.1 2") && !output.contains("<Error>");
}

}  // namespace larkspur::fuzz
