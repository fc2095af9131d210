#pragma once

#include "protocol/rpc.hpp"
#include "wire/chunk.pb.h"

namespace larkspur {

// A coordinator drops a larger wire::Vote, so that no member can inflate its response.
inline constexpr size_t kMaxVoteSize = 2 * kKiB;

LARKSPUR_DEFINE_RPC(FetchChunk, 20);
LARKSPUR_DEFINE_RPC(ProvePossession, 21);
LARKSPUR_DEFINE_RPC(GetVote, 22);
LARKSPUR_DEFINE_RPC(CollectVotes, 23);
LARKSPUR_DEFINE_RPC(StoreChunk, 24);
LARKSPUR_DEFINE_RPC(CollectReceipts, 25);

}  // namespace larkspur
