// A proxy's replies. The first byte selects the protocol and the size of the parts that arrive.

#include <algorithm>

#include "common/transport/proxy_handshake.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {

using namespace std::string_literals;

std::vector<std::string> generate_seeds() {
  return {"\2HTTP/1.1 100\n\nHTTP/1.1 200 OK\r\nVia: proxy\r\n\r\n",
          "\3\5\2\1\0\5\0\0\3\4host\0\1"s};
}

bool run_input(std::string_view input) {
  if (input.empty()) return false;
  const auto selector = static_cast<uint8_t>(input.front());
  const ProxySettings settings{
      .protocol = selector % 2 == 0 ? ProxyProtocol::kHttpConnect : ProxyProtocol::kSocks5,
      .user = "user"};
  transport::ProxyHandshake handshake(settings, {"node.example", 7400});
  check_invariant(!handshake.process_input("").value().empty(), "the client sends first");
  const size_t part_size = selector / 2 + 1;
  for (size_t offset = 1; offset < input.size(); offset += part_size) {
    if (const auto output = handshake.process_input(input.substr(offset, part_size)); !output) {
      const auto is_printable = [](char byte) { return byte >= ' ' && byte <= '~'; };
      check_invariant(std::ranges::all_of(output.error().message, is_printable),
                      "an error is safe to print on a terminal");
      return false;
    }
  }
  return handshake.is_finished();
}

}  // namespace larkspur::fuzz
