#pragma once

#include "core/hash.hpp"
#include "rpc/rpc.hpp"
#include "wire/relay.pb.h"

namespace larkspur {

inline constexpr size_t kRelayNonceSize = 16;
// Of a RelayResponse, so that a target cannot make a relay hold more.
inline constexpr size_t kMaxRelayedBodySize = 64 * kKiB;

LARKSPUR_DEFINE_RPC(Relay, 26);
LARKSPUR_DEFINE_RPC(Deliver, 27);

inline Digest compute_request_digest(const wire::DeliverRequest& request) {
  return compute_sha256({encode_big_endian(request.method()),
                         encode_big_endian(uint64_t{request.body().size()}), request.body(),
                         request.nonce()});
}

}  // namespace larkspur
