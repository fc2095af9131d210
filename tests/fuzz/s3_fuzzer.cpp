// What the S3 endpoint parses: a request's path, query and Authorization header, each on a line,
// and then an aws-chunked or XML body.

#include "client/s3/routes.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {

using namespace s3;

std::vector<std::string> generate_seeds() {
  const std::string credential = "Credential=key/19700101/region/s3/aws4_request";
  return {"/film/a%20b/\nuploadId=1\nAWS4-HMAC-SHA256 " + credential +
              ",SignedHeaders=x-amz-date,Signature=00\n3\r\nabc\r\n0\r\nx-amz-checksum-crc32:"
              "AAAA\r\n\r\n",
          "/film\ndelete&X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Date=19700101T000000Z&X-Amz-"
          "Expires=9&X-Amz-" +
              credential + "\n\n<Delete><Object><Key>a&#38;</Key></Object></Delete>"};
}

bool run_input(std::string_view input) {
  const auto take_line = [&] {
    std::string line(input.substr(0, input.find('\n')));
    input.remove_prefix(std::min(line.size() + 1, input.size()));
    return line;
  };
  const auto request =
      Request::from_http({.method = "POST",
                          .path = take_line(),
                          .query = take_line(),
                          .headers = {{"authorization", take_line()},
                                      {"x-amz-date", "19700101T000000Z"},
                                      {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}}});
  if (!request) return false;
  check_invariant(!authenticate_request(*request, {"key", "secret"}, 0),
                  "a signature needs the secret key");
  if (const auto key = ObjectKey::from_text(request->key))
    check_invariant(join_path(key->names) + (key->is_directory ? "/" : "") == request->key,
                    "a path is only one key");

  ChunkDecoder decoder(std::nullopt);
  std::string content;
  const bool is_chunked = decoder.decode_bytes(input, content) && decoder.finish_input();
  if (!input.contains('\0')) {
    const auto document = parse_document(format_element("Key", std::string(input)), "Key");
    check_invariant(document && document->child_value("Key") == input,
                    "a text survives a round trip");
  }
  return find_operation(*request) && (is_chunked || parse_document(input, "Delete"));
}

}  // namespace larkspur::fuzz
