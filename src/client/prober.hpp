#pragma once

#include <map>

#include "client/beacon_source.hpp"
#include "client/chunk_reader.hpp"
#include "rpc/peer_health.hpp"
#include "wire/chunk.pb.h"

namespace larkspur::client {

// Finds the holders of a chunk by fresh possession proofs.
class Prober {
 public:
  Prober(ClientContext context, GroupLocator& locator, ChunkReader& reader, BeaconSource& beacons);

  // See Client::probe_chunk.
  Task<Result<ChunkProbe>> probe_chunk(ChunkAddress address, std::optional<Payload> payload);

 private:
  struct Round;

  Task<Result<>> run_round(Round& round);
  Task<> challenge_nodes(Round& round, std::vector<RecordPtr> nodes);
  // Returns whether `node` has the chunk, or an error if it could not be asked.
  Task<Result<bool>> challenge_node(const Round& round, RecordPtr node);
  Task<Result<std::string>> request_digest(RecordPtr node, wire::ProvePossessionRequest request);
  bool is_failing(const NodeId& id) const;
  Task<std::vector<RepairBacklog>> list_backlogs(std::vector<RecordPtr> nodes);
  Task<Result<std::optional<RepairBacklog>>> fetch_backlog(RecordPtr node);

  ClientContext context_;
  GroupLocator& locator_;
  ChunkReader& reader_;
  BeaconSource& beacons_;
  Semaphore probe_slots_;
  PeerHealthTable<NodeId> health_;
  // Never an error: a node that did not answer is not asked again for each chunk.
  std::map<NodeId, CachedResult<std::optional<RepairBacklog>>> backlogs_;
};

}  // namespace larkspur::client
