#pragma once

#include "membership/membership.hpp"
#include "protocol/chunk_store.hpp"
#include "rpc/inspection_rpc.hpp"
#include "rpc/network_context.hpp"

namespace larkspur::node {

// Answers the ledger, and nobody else, about the store as a whole.
class InspectionService {
 public:
  InspectionService(NetworkContext context, const Membership& membership, ChunkStore& store,
                    RpcServer& server);

 private:
  Task<Result<wire::GetUsageResponse>> get_usage(const wire::GetUsageRequest& request,
                                                 IncomingRequest& incoming);
  Task<Result<wire::FindStoredChunksResponse>> find_stored_chunks(
      const wire::FindStoredChunksRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ListProofsResponse>> list_proofs(const wire::ListProofsRequest& request,
                                                     IncomingRequest& incoming);
  Result<> check_caller(const IncomingRequest& incoming) const;

  NetworkContext context_;
  const Membership& membership_;
  ChunkStore& store_;
};

}  // namespace larkspur::node
