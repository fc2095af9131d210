#pragma once

#include <set>

#include "membership/discovery.hpp"

namespace larkspur::membership {

// Reunites parts of a network that have evicted each other. It keeps dialling evicted peers, one at
// a time until one answers, and occasionally looks up an own position through a bootstrap node.
class PartitionRecovery {
 public:
  PartitionRecovery(LocalView& view, Pinger& pinger, SeedList& contacts, Discovery& discovery);

 private:
  struct RetryWave {
    std::set<NodeId> dialled_ids{};
    TaskScope dials;
  };

  Task<> retry_evicted_peers();
  void start_retry(RetryWave& wave);
  Task<> retry_peer(RetryWave& wave, RecordPtr record);
  Task<> visit_bootstrap_nodes();

  LocalView& view_;
  Pinger& pinger_;
  SeedList& contacts_;
  Discovery& discovery_;
  TimePoint next_merge_time_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
