// The bytes of one HTTP or WebDAV connection to a gateway. "LINK" stands for the link of a tree.

#include "client/archive/archive_fixture.hpp"
#include "client/gateway/request_handler.hpp"
#include "fuzz_target.hpp"
#include "memory_socket.hpp"

namespace larkspur::fuzz {
namespace {

class Harness final : ArchiveTest {
 public:
  Harness() {
    create_file("day/clip.mov", 300);
    link_ = write_source(source).value().to_text();
  }

  std::string serve_connection(std::string input) {
    constexpr std::string_view kPlaceholder = "LINK";
    if (const size_t offset = input.find(kPlaceholder); offset != std::string::npos) {
      input.replace(offset, kPlaceholder.size(), link_);
    }
    ArchiveReader reader(loop, network);
    gateway::RequestHandler handler(reader, &LinkPath::from_text);
    std::string output;
    http::Connection connection(loop, std::make_unique<MemorySocket>(input, output));
    while (auto request = loop.run_task(connection.read_request())) {
      const size_t start = output.size();
      const Result<> result =
          loop.run_task(handler.handle_request(connection, *std::move(request)));
      check_invariant(result && output.substr(start).starts_with("HTTP/1.1 "),
                      "each request gets a complete response");
      if (!connection.is_keep_alive()) break;
    }
    return output;
  }

 private:
  void TestBody() override {}

  std::string link_;
};

}  // namespace

std::vector<std::string> generate_seeds() {
  return {
      ("GET /LINK/day/clip.mov HTTP/1.1\r\nHost: h\r\nRange: bytes=10-99\r\nIf-Range: "
       "\"tag\"\r\n\r\n"),
      "GET /LINK/day/clip.mov HTTP/1.1\r\nHost: h\r\nAccept: application/xhtml+xml\r\n\r\n",
      "GET http://localhost/LINK/?format=zip HTTP/1.1\r\nHost: h\r\nRange: bytes=5-\r\n\r\n",
      "HEAD /LINK/day/ HTTP/1.0\r\n\r\n",
      ("PROPFIND /LINK/day/ HTTP/1.1\r\nHost: h\r\nDepth: 1\r\nTransfer-Encoding: chunked\r\n\r\n"
       "2c\r\n<propfind xmlns=\"DAV:\"><allprop/></propfind>\r\n0\r\n\r\n"
       "OPTIONS / HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n\r\nx")};
}

bool run_input(std::string_view input) {
  static Harness harness;
  return harness.serve_connection(std::string(input)).starts_with("HTTP/1.1 2");
}

}  // namespace larkspur::fuzz
