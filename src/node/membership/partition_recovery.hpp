#pragma once

#include "node/membership/discovery.hpp"

namespace larkspur::membership {

// Reunites parts of a network that have evicted each other. It keeps dialling evicted peers, and
// occasionally looks up the own section through a bootstrap node. Gossip spreads what one node
// finds.
class PartitionRecovery {
 public:
  static constexpr size_t kMaxEvictedPeerCount = 256;

  PartitionRecovery(LocalView& view, Pinger& pinger, SeedList& seeds, Discovery& discovery,
                    RpcServer& server);

  void record_eviction(RecordPtr record);
  const std::vector<RecordPtr>& get_evicted_peers() const { return evicted_peers_; }

 private:
  Task<Result<wire::ListLostPeersResponse>> list_lost_peers(
      const wire::ListLostPeersRequest& request, IncomingRequest& incoming);
  Task<> retry_evicted_peers();
  Task<> retry_peer(RecordPtr record);
  Task<bool> are_bootstrap_nodes_siblings();
  Task<> visit_bootstrap_nodes();

  LocalView& view_;
  Pinger& pinger_;
  SeedList& seeds_;
  Discovery& discovery_;
  std::vector<RecordPtr> evicted_peers_;  // Oldest first, without a time limit.
  Condition peer_added_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
