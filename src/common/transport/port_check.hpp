#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/core/hash.hpp"
#include "common/transport/tls_context.hpp"

namespace larkspur::transport {

// A port check is a plain TCP connection with one challenge and its response. It proves that the
// peer of an open TLS connection accepts dials at an endpoint, at a fraction of a handshake's cost.
// docs/reference/transport.md gives the layout.
class PortCheckKey {
 public:
  static constexpr char kMarker = 'P';  // No TLS record begins with it.
  static constexpr size_t kChallengeSize = 25;

  struct Exchange {
    std::string challenge;
    std::string response;
  };

  // Both ends of the established `session` get the same key, or none if its protocol version has no
  // port checks.
  static std::optional<PortCheckKey> from_session(SSL* session);

  // `nonce` must differ from all earlier ones of both ends.
  Exchange make_exchange(uint64_t nonce) const;
  // Returns nullopt unless `challenge` was made with this key.
  std::optional<std::string> answer_challenge(std::string_view challenge) const;

  auto operator<=>(const PortCheckKey&) const = default;

 private:
  Digest secret_;
};

}  // namespace larkspur::transport
