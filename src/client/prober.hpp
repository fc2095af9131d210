#pragma once

#include <map>

#include "client/cached_result.hpp"
#include "client/chunk_reader.hpp"
#include "client/retry_budget.hpp"
#include "wire/chunk.pb.h"

namespace larkspur::client {

// Finds the holders of a chunk by fresh possession proofs.
class Prober {
 public:
  Prober(ClientContext context, GroupLocator& locator, ChunkReader& reader);

  // See Client::probe_chunk.
  Task<Result<ChunkProbe>> probe_chunk(ChunkAddress address, std::optional<Payload> payload);

 private:
  struct NodeHistory {
    explicit NodeHistory(EventLoop& loop) : backlog(loop, 30s) {}
    // Never an error: a node that did not answer is not asked again for each chunk.
    CachedResult<std::optional<RepairBacklog>> backlog;
    std::optional<TimePoint> timeout_time;
  };

  Task<Result<std::vector<RecordPtr>>> find_holders(ChunkAddress address);
  Task<std::vector<NodeId>> challenge_nodes(ChunkAddress address, Payload payload,
                                            std::vector<RecordPtr> nodes);
  Task<bool> challenge_node(ChunkAddress address, Payload payload, RecordPtr node);
  Task<Result<std::string>> request_digest(RecordPtr node, wire::ProvePossessionRequest request);
  Task<std::vector<RepairBacklog>> list_backlogs(std::vector<RecordPtr> nodes);
  Task<Result<std::optional<RepairBacklog>>> fetch_backlog(RecordPtr node);

  ClientContext context_;
  GroupLocator& locator_;
  ChunkReader& reader_;
  Semaphore probe_slots_;
  std::map<NodeId, NodeHistory> histories_;
};

}  // namespace larkspur::client
