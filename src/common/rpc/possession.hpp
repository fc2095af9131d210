#pragma once

#include "common/core/event_loop.hpp"
#include "common/core/hash.hpp"
#include "common/core/random.hpp"
#include "common/rpc/chunk_rpc.hpp"

// The challenge by which a node proves that it has a chunk's bytes.
namespace larkspur {

inline constexpr size_t kPossessionNonceSize = 32;

wire::ProvePossessionRequest make_possession_request(const ChunkAddress& address, Random& random);

Digest compute_possession_digest(std::string_view nonce, const NodeId& holder,
                                 std::string_view chunk_bytes);
// `content_digest` is SHA-256(nonce, chunk), so that one pass over a chunk checks all holders.
Digest compute_possession_digest(const Digest& content_digest, const NodeId& holder);

// Runs compute_possession_digest on a worker thread of `loop`.
Task<Digest> offload_possession_digest(EventLoop& loop, std::string nonce, NodeId holder,
                                       Payload payload);

}  // namespace larkspur
