#pragma once

#include <openssl/types.h>

namespace larkspur::transport {

// Returns an OpenSSL library context that has only the algorithms of the transport's handshake.
//
// To decode a certificate's key, OpenSSL 3.0 compares every decoder of its library context with
// every key type, which with the default algorithms is a fifth of a handshake's instructions
// (journal/measurements/join-cost.md). Here a peer's certificate can also reach no parser but that
// of Ed25519.
OSSL_LIB_CTX* get_tls_library_context();

}  // namespace larkspur::transport
