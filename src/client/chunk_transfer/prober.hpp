#pragma once

#include <map>

#include "client/chunk_transfer/beacon_source.hpp"
#include "client/chunk_transfer/challenge_queue.hpp"
#include "client/chunk_transfer/chunk_reader.hpp"
#include "common/rpc/peer_health.hpp"

namespace larkspur::chunk_transfer {

// Finds the holders of a chunk by fresh possession proofs.
class Prober {
 public:
  Prober(ClientContext context, GroupLocator& locator, ChunkReader& reader, BeaconSource& beacons);

  // These are the methods of Client.
  Task<ChunkChallenge> prepare_challenge(Payload payload);
  Task<Result<ChunkProbe>> probe_chunk(ChunkAddress address,
                                       std::optional<ChunkChallenge> challenge,
                                       RetryFilter may_retry);
  Task<bool> is_chunk_claimed(ChunkAddress address);

 private:
  struct Round;

  // Returns nothing if no node supplies the chunk.
  Task<Result<std::optional<ChunkChallenge>>> fetch_challenge(ChunkAddress address,
                                                              RetryFilter may_retry = {});
  bool confirm_errors(const Round& round, const std::map<NodeId, Error>& previous_errors);
  Task<Result<>> run_round(Round& round);
  Task<Result<>> challenge_section(Round& round);
  Task<> challenge_nodes(Round& round, std::vector<RecordPtr> nodes);
  // Fails if the proxy opens no new connection even to `node`, which has just answered.
  Task<Result<>> check_proxy(RecordPtr node);
  bool is_failing(const NodeId& id) const;
  Task<std::vector<RepairBacklog>> list_backlogs(std::vector<RecordPtr> nodes);
  Task<Result<std::optional<RepairBacklog>>> fetch_backlog(RecordPtr node);

  ClientContext context_;
  GroupLocator& locator_;
  ChunkReader& reader_;
  BeaconSource& beacons_;
  Semaphore fetch_slots_;
  Semaphore lookup_slots_;
  ChallengeQueue challenges_;
  PeerHealthTable<NodeId> health_;
  CachedResult<void> proxy_check_{context_.loop, 5s};
  // Never an error: a node that did not answer is not asked again for each chunk.
  std::map<NodeId, CachedResult<std::optional<RepairBacklog>>> backlogs_;
};

}  // namespace larkspur::chunk_transfer
