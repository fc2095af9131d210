#include "common/rpc/peer_error.hpp"

#include <algorithm>

#include "common/core/bytes.hpp"

namespace larkspur {

std::string sanitize_peer_text(std::string_view message) {
  constexpr size_t kMaxMessageSize = kKiB;
  std::string text(message.substr(0, kMaxMessageSize));
  std::ranges::replace_if(text, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, '?');
  return text;
}

std::unexpected<Error> make_peer_error(ErrorCode code, std::string_view message,
                                       Duration retry_delay) {
  return std::unexpected(Error{code, sanitize_peer_text(message), retry_delay, true});
}

}  // namespace larkspur
