#pragma once

#include "common/core/hash.hpp"
#include "common/rpc/rpc.hpp"
#include "wire/relay.pb.h"

namespace larkspur {

inline constexpr size_t kRelayNonceSize = 16;
inline constexpr Duration kMaxRelayedCallTimeout = 1min;
// Of a RelayResponse, so that a target cannot make a relay hold more.
inline constexpr size_t kMaxRelayedBodySize = 256 * kKiB;

LARKSPUR_DEFINE_RPC(ReserveRelay, 10);
LARKSPUR_DEFINE_RPC(RequestDialBack, 11);
LARKSPUR_DEFINE_RPC(DialBack, 12);
LARKSPUR_DEFINE_RPC(CompleteDialBack, 13);
LARKSPUR_DEFINE_RPC(ConfirmSubnet, 14);
LARKSPUR_DEFINE_RPC(Relay, 26);
LARKSPUR_DEFINE_RPC(Deliver, 27);
LARKSPUR_DEFINE_RPC(GetDeliveryStatus, 28);

inline Digest compute_request_digest(const wire::DeliverRequest& request) {
  const auto encode_size = [](const std::string& field) {
    return encode_big_endian(uint64_t{field.size()});
  };
  return compute_sha256({encode_big_endian(request.method()), encode_size(request.body()),
                         request.body(), encode_size(request.nonce()), request.nonce(),
                         encode_size(request.payload_digest()), request.payload_digest(),
                         encode_big_endian(request.payload_size()), request.caller_key()});
}

}  // namespace larkspur
