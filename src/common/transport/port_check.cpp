#include "common/transport/port_check.hpp"

#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include "common/core/bytes.hpp"

namespace larkspur::transport {
namespace {

constexpr std::string_view kExporterLabel = "EXPERIMENTAL larkspur port check";
constexpr std::string_view kProtocolWithoutPortChecks = "larkspur/2";
constexpr size_t kTagSize = Digest::kSize / 2;
constexpr size_t kHeaderSize = PortCheckKey::kChallengeSize - kTagSize;

PortCheckKey::Exchange authenticate_header(const Digest& secret, std::string header) {
  const Digest code = compute_hmac(secret.get_view(), header);
  header += code.get_view().substr(0, kTagSize);
  return {std::move(header), std::string(code.get_view().substr(kTagSize))};
}

}  // namespace

std::optional<PortCheckKey> PortCheckKey::from_session(SSL* session) {
  const unsigned char* protocol = nullptr;
  unsigned int protocol_size = 0;
  SSL_get0_alpn_selected(session, &protocol, &protocol_size);
  PortCheckKey key;
  if (std::string_view(reinterpret_cast<const char*>(protocol), protocol_size) ==
          kProtocolWithoutPortChecks ||
      SSL_export_keying_material(session, key.secret_.bytes.data(), Digest::kSize,
                                 kExporterLabel.data(), kExporterLabel.size(), nullptr, 0,
                                 0) != 1) {
    return std::nullopt;
  }
  return key;
}

PortCheckKey::Exchange PortCheckKey::make_exchange(uint64_t nonce) const {
  return authenticate_header(secret_, kMarker + encode_big_endian(nonce));
}

std::optional<std::string> PortCheckKey::answer_challenge(std::string_view challenge) const {
  if (challenge.size() != kChallengeSize) return std::nullopt;
  Exchange expected = authenticate_header(secret_, std::string(challenge.substr(0, kHeaderSize)));
  if (CRYPTO_memcmp(expected.challenge.data(), challenge.data(), challenge.size()) != 0)
    return std::nullopt;
  return std::move(expected.response);
}

}  // namespace larkspur::transport
