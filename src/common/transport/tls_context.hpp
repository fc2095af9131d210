#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/core/hash.hpp"
#include "common/core/signature.hpp"
#include "common/platform/processor.hpp"
#include "common/protocol/network_config.hpp"

namespace larkspur::transport {

// The ALPN names of the supported protocol versions, most preferred first. An incompatible change
// adds one, and keeps the previous one for a release, so that a network can be upgraded gradually.
inline constexpr std::array<std::string_view, 2> kProtocolNames = {"larkspur/3", "larkspur/2"};

enum class TlsRole { kDialler, kListener };

using SslPointer = std::unique_ptr<SSL, void (*)(SSL*)>;

// The first application traffic secret of each sender.
struct TrafficSecrets {
  std::optional<Digest> dialler;
  std::optional<Digest> listener;
};

// Returns the ALPN name, which is empty if the listener has selected none.
std::string_view get_selected_protocol(const SSL* session);

// The TLS configuration of one key on one network. A certificate only carries a key: the handshake
// proves that the peer holds it, and the caller decides whether it is the expected one.
class TlsContext {
 public:
  TlsContext(const KeyPair& key_pair, const NetworkId& network_id,
             const NetworkParameters& parameters,
             std::span<const std::string_view> protocol_names = kProtocolNames,
             bool has_aes_instructions = platform::has_aes_instructions());
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  // See TlsTransport::follow_parameters.
  void follow_parameters(const NetworkParameters& parameters) { current_parameters_ = &parameters; }
  // Fails with kUnsupportedVersion if the network no longer allows that version.
  Result<> check_version(std::string_view protocol_name) const;

  // The handshake fills `secrets`, unless that is null.
  SslPointer create_session(TlsRole role, TrafficSecrets* secrets = nullptr) const;
  // Checks a session whose handshake has finished, and returns the peer's key.
  Result<PublicKey> get_peer_key(const SSL* session) const;
  // Describes, and removes, the OpenSSL error of a failed operation.
  std::unexpected<Error> take_error() const;

 private:
  static int check_server_name(SSL* session, int* alert, void* self);
  static int select_protocol(SSL* session, const unsigned char** selected,
                             unsigned char* selected_size, const unsigned char* offered,
                             unsigned int offered_size, void* self);
  bool is_refused(std::string_view protocol_name) const;
  // Returns protocol_list_ without a refused name.
  std::string_view get_protocol_list() const;
  std::unexpected<Error> make_version_error() const;

  NetworkParameters parameters_;
  const NetworkParameters* current_parameters_ = &parameters_;
  // The network id in the form of a host name.
  std::string network_name_;
  // That name below a label with the parameters that must be equal.
  std::string server_name_;
  std::vector<std::string> protocol_names_;
  // Each protocol name after its one-byte length.
  std::string protocol_list_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

}  // namespace larkspur::transport
