#pragma once

#include "protocol/chunk_store.hpp"
#include "rpc/inspection_rpc.hpp"

namespace larkspur::node {

// Answers the ledger, and nobody else, about the store as a whole.
class InspectionService {
 public:
  InspectionService(ChunkStore& store, const PublicKey& ledger_key, RpcServer& server);

 private:
  Task<Result<wire::GetUsageResponse>> get_usage(const wire::GetUsageRequest& request,
                                                 IncomingRequest& incoming);
  Task<Result<wire::ListProofsResponse>> list_proofs(const wire::ListProofsRequest& request,
                                                     IncomingRequest& incoming);
  Result<> check_caller(const IncomingRequest& incoming) const;

  ChunkStore& store_;
  PublicKey ledger_key_;
};

}  // namespace larkspur::node
