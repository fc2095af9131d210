#include "common/rpc/possession.hpp"

#include "common/core/async.hpp"

namespace larkspur {

wire::ProvePossessionRequest make_possession_request(const ChunkAddress& address, Random& random) {
  wire::ProvePossessionRequest request;
  request.set_address(address.to_bytes());
  request.set_nonce(random.generate_bytes(kPossessionNonceSize));
  return request;
}

Digest compute_possession_digest(std::string_view nonce, const NodeId& holder,
                                 std::string_view chunk_bytes) {
  return compute_possession_digest(compute_sha256({nonce, chunk_bytes}), holder);
}

Digest compute_possession_digest(const Digest& content_digest, const NodeId& holder) {
  return compute_sha256({holder.get_view(), content_digest.get_view()});
}

Task<Digest> offload_possession_digest(EventLoop& loop, std::string nonce, NodeId holder,
                                       Payload payload) {
  return run_offloaded(loop, WorkKind::kCompute,
                       [nonce = std::move(nonce), holder, payload = std::move(payload)] {
                         return compute_possession_digest(nonce, holder, payload.get_bytes());
                       });
}

}  // namespace larkspur
