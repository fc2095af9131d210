#pragma once

#include "common/rpc/rpc.hpp"
#include "wire/chunk.pb.h"

namespace larkspur {

// A coordinator drops a larger wire::Attestation, so that no member can inflate its response.
inline constexpr size_t kMaxAttestationSize = 2 * kKiB;
inline constexpr size_t kMaxReceiptNonceSize = 32;
inline constexpr size_t kMaxChallengeCount = 16;

LARKSPUR_DEFINE_RPC(FetchChunk, 20);
LARKSPUR_DEFINE_RPC(ProvePossession, 21);
LARKSPUR_DEFINE_RPC(GetAttestation, 22);
LARKSPUR_DEFINE_RPC(CollectAttestations, 23);
LARKSPUR_DEFINE_RPC(StoreChunk, 24);
LARKSPUR_DEFINE_RPC(CollectReceipts, 25);
LARKSPUR_DEFINE_RPC(ForwardChunk, 34);
LARKSPUR_DEFINE_RPC(ProveChunks, 35);
LARKSPUR_DEFINE_RPC(ConfirmChunk, 36);
LARKSPUR_DEFINE_RPC(Echo, 37);
LARKSPUR_DEFINE_RPC(PullPayload, 32);
LARKSPUR_DEFINE_RPC(ReserveUplink, 135);

// The requests with a beacon, which a coordinator keeps and forwards. They have under 600 bytes.
template <typename Request>
  requires requires(const Request& request) {
    request.address();
    request.beacon();
  }
inline constexpr size_t kMaxRequestSize<Request> = 2 * kKiB;

}  // namespace larkspur
