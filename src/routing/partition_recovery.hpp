#pragma once

#include "routing/discovery.hpp"

namespace larkspur::routing {

// Reunites parts of a network that have evicted each other. It keeps dialling evicted peers, one at
// a time, and occasionally looks up an own position through a bootstrap node.
class PartitionRecovery {
 public:
  PartitionRecovery(LocalView& view, Pinger& pinger, ContactBook& contacts, Discovery& discovery);

 private:
  Task<> retry_evicted_peers();
  Task<> visit_bootstrap_nodes();

  LocalView& view_;
  Pinger& pinger_;
  ContactBook& contacts_;
  Discovery& discovery_;
  TaskScope scope_;
};

}  // namespace larkspur::routing
