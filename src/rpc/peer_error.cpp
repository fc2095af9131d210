#include "rpc/peer_error.hpp"

#include <algorithm>

#include "core/bytes.hpp"

namespace larkspur {

std::unexpected<Error> make_peer_error(ErrorCode code, std::string_view message,
                                       Duration retry_delay) {
  constexpr size_t kMaxMessageSize = kKiB;
  std::string text(message.substr(0, kMaxMessageSize));
  std::ranges::replace_if(text, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, '?');
  return std::unexpected(Error{code, std::move(text), retry_delay, true});
}

}  // namespace larkspur
