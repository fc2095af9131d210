#pragma once

#include "core/hash.hpp"
#include "protocol/rpc.hpp"
#include "wire/chunk.pb.h"

namespace larkspur {

LARKSPUR_DEFINE_RPC(FetchChunk, 20);
LARKSPUR_DEFINE_RPC(ProvePossession, 21);

inline Digest compute_possession_digest(std::string_view nonce, const NodeId& holder,
                                        std::string_view chunk_bytes) {
  return compute_sha256({nonce, holder.get_view(), chunk_bytes});
}

}  // namespace larkspur
