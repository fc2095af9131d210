#pragma once

#include "node/replication/test_network.hpp"

namespace larkspur::replication {

// Returns the bytes per comparison in the catch-up of a node that has missed nothing.
inline uint64_t measure_comparison_bytes(size_t stored_count) {
  TestNetwork network(14);
  TestNetwork::Machine& machine = network.nodes[6];
  while (machine.get_replicas().size() < stored_count) network.seed_chunks(2000);
  machine.kill_node();
  TestNetwork::start_node(machine);
  EXPECT_TRUE(network.wait_until_active(10s));
  const ReplicationCounters counters = machine.get_replicator().get_status().counters;
  EXPECT_EQ(counters.reconciliation_count, network.nodes.size() - 1);
  const uint64_t byte_count = counters.reconciliation_bytes / counters.reconciliation_count;
  fmt::print("{} bytes per co-holder at {} chunks\n", byte_count, stored_count);
  return byte_count;
}

}  // namespace larkspur::replication
