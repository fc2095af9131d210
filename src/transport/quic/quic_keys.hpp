#pragma once

#include <ngtcp2/ngtcp2.h>

#include <span>

#include "core/hash.hpp"

// The packet protection of RFC 9001, with keys from a shared secret instead of a second TLS
// handshake. The handshake then only exchanges the transport parameters.
namespace larkspur::transport {

// Sets the callbacks that need no state of a channel.
void set_crypto_callbacks(ngtcp2_callbacks& callbacks);
// These return 0, or an error code of ngtcp2.
int start_quic_handshake(ngtcp2_conn* connection, const Digest& secret);
// `message` is the whole CRYPTO data of `level`.
int continue_quic_handshake(ngtcp2_conn* connection, const Digest& secret,
                            ngtcp2_encryption_level level, std::span<const uint8_t> message);

}  // namespace larkspur::transport
