#pragma once

#include "common/core/semaphore.hpp"
#include "common/protocol/chunk_store.hpp"
#include "common/protocol/state_store.hpp"
#include "common/rpc/inspection_rpc.hpp"
#include "common/rpc/network_context.hpp"
#include "node/membership/membership.hpp"

namespace larkspur::node {

// Answers the ledger, and nobody else, about the store as a whole.
class InspectionService {
 public:
  InspectionService(NetworkContext context, const Membership& membership, ChunkStore& store,
                    StateStore& state, std::function<Amount()> get_price,
                    uint64_t uplink_bytes_per_second, std::string contact, RpcServer& server);

 private:
  Task<Result<wire::GetUsageResponse>> get_usage(const wire::GetUsageRequest& request,
                                                 IncomingRequest& incoming);
  Task<Result<wire::FindStoredChunksResponse>> find_stored_chunks(
      const wire::FindStoredChunksRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListStoredChunksResponse>> list_stored_chunks(
      const wire::ListStoredChunksRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListProofsResponse>> list_proofs(const wire::ListProofsRequest& request,
                                                     IncomingRequest& incoming);
  // Loads `certificate_`, and replaces it durably if `offered` has a higher sequence.
  Task<Result<>> update_certificate(wire::Signed offered);
  Result<> check_caller(const IncomingRequest& incoming) const;

  NetworkContext context_;
  const Membership& membership_;
  ChunkStore& store_;
  StateStore& state_;
  std::function<Amount()> get_price_;
  uint64_t uplink_bytes_per_second_;
  std::string contact_;
  Semaphore certificate_mutex_{context_.loop, 1};
  std::optional<wire::Signed> certificate_;  // Its body is empty if the node has stored none.
};

}  // namespace larkspur::node
