#pragma once

#include "node/attester.hpp"
#include "node/distributor.hpp"

namespace larkspur::node {

// Serves the requests that write or read a chunk's bytes.
class ChunkService {
 public:
  ChunkService(ServiceContext context, Attester& attester, RpcServer& server);

 private:
  Task<Result<wire::StoreChunkResponse>> store_chunk(const wire::StoreChunkRequest& request,
                                                     IncomingRequest& incoming);
  Task<Result<wire::CollectReceiptsResponse>> collect_receipts(
      const wire::CollectReceiptsRequest& request, IncomingRequest& incoming);
  Task<Result<Reply<wire::FetchChunkResponse>>> fetch_chunk(const wire::FetchChunkRequest& request,
                                                            IncomingRequest& incoming);
  Task<Result<wire::ProvePossessionResponse>> prove_possession(
      const wire::ProvePossessionRequest& request, IncomingRequest& incoming);

  ServiceContext context_;
  Attester& attester_;
  Distributor distributor_;
};

}  // namespace larkspur::node
