#pragma once

#include "node/services/attester.hpp"
#include "node/services/chunk_assembler.hpp"
#include "node/services/distributor.hpp"

namespace larkspur::node {

// Serves the requests by which a paid chunk reaches its holders.
class UploadService {
 public:
  UploadService(ServiceContext context, Attester& attester, RpcServer& server);

 private:
  using ChunkPtr = std::shared_ptr<block_transfer::PartialChunk>;

  Task<Result<wire::StoreChunkResponse>> store_chunk(const wire::StoreChunkRequest& request,
                                                     IncomingRequest& incoming);
  Task<Result<wire::CollectReceiptsResponse>> collect_receipts(
      const wire::CollectReceiptsRequest& request, IncomingRequest& incoming);
  Task<Result<wire::ConfirmChunkResponse>> confirm_chunk(const wire::ConfirmChunkRequest& request,
                                                         IncomingRequest& incoming);

  // Returns the paid price, or nothing while ranges are missing.
  Task<Result<std::optional<Amount>>> receive_payload(Distributor::Key key,
                                                      const wire::StoreChunkRequest& request,
                                                      IncomingRequest& incoming);
  // `arriving_chunk` is null unless its blocks are being forwarded already.
  Task<Result<Amount>> write_chunk(Distributor::Key key, wire::StoreChunkRequest request,
                                   IncomingRequest& incoming, ChunkPtr arriving_chunk);

  ServiceContext context_;
  Attester& attester_;
  Distributor distributor_;
  ChunkAssembler assembler_;
  size_t latest_rank_ = 0;
};

}  // namespace larkspur::node
