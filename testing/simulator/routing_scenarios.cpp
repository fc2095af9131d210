// Routing faults that other peer-to-peer systems have shipped. docs/testing/simulator.md names the
// reports.
#include <algorithm>
#include <numeric>

#include "testing/simulator/lookup_check.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr Duration kEvictionTimeout = 60s;

NodeMachine& start_node_behind_nat(Simulation& simulation, Duration nat_timeout) {
  NodeMachine& node = *simulation.add_nodes(0, 1).front();
  node.options.routing.advertised_endpoint.reset();
  node.host.firewall = sim::Firewall::kStatefulNat;
  node.host.nat_timeout = nat_timeout;
  node.start_process();
  return node;
}

void run_talkative_joiner(Simulation& simulation) {
  start_loaded_network(simulation);
  NodeMachine& joiner = start_node_behind_nat(simulation, 2min);
  for (int index = 0; index < 10; ++index) {
    auto lookup = joiner.get_node().get_membership().find_nearest(simulation.get_random()(), 5,
                                                                  PositionSet::kActive);
    lookup.start();
    simulation.run_for(20s);
  }
  simulation.verify_recovery();
}

void run_contacted_only_firewall(Simulation& simulation) {
  simulation.start_network();
  start_node_behind_nat(simulation, 10min);
  simulation.run_for(12min);
  simulation.verify_recovery();
}

NodeList list_co_holders(Simulation& simulation, const NodeMachine& node) {
  NodeList co_holders;
  for (const auto& [address, replica] : node.host.disk.content.replicas) {
    const NodeList holders = simulation.get_truth().get_holders(address);
    if (std::ranges::count(holders, &node) == 0) continue;
    std::ranges::copy_if(holders, std::back_inserter(co_holders), [&](const NodeMachine* holder) {
      return holder != &node && std::ranges::count(co_holders, holder) == 0;
    });
  }
  return co_holders;
}

// Requires that the co-holders of a failed node evict it in time, and never admit it again.
void run_eviction(Simulation& simulation, void (NodeMachine::*fail)()) {
  start_loaded_network(simulation);
  NodeMachine& node = simulation.draw_responsive_node();
  const NodeList co_holders = list_co_holders(simulation, node);
  const auto is_in_a_table = [&] {
    return std::ranges::any_of(co_holders, [&](const NodeMachine* co_holder) {
      return co_holder->get_node().get_membership().find_peer(node.identity.id) != nullptr;
    });
  };
  (node.*fail)();
  simulation.run_for(kEvictionTimeout);
  simulation.expect_that(!simulation.run_until(is_in_a_table, 2min),
                         "no co-holder lists " + node.get_name() + " after 60 s");
  node.kill_process();
  simulation.verify_recovery();
}

void run_silent_peer(Simulation& simulation) {
  run_eviction(simulation, &NodeMachine::ignore_requests);
}

void run_dead_peer(Simulation& simulation) { run_eviction(simulation, &NodeMachine::cut_power); }

void run_restart_claims(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.run_for(kViewDelay);
  NodeMachine& node = simulation.draw_responsive_node();
  node.replace_disk({});
  node.start_process();
  const size_t group_size = simulation.get_parameters().group_size;
  const auto claims_foreign_address = [&] {
    const auto address = simulation.get_random().generate_id<ChunkAddress>();
    const auto view = node.get_node().get_membership().rank_nearest(
        address.get_prefix(), group_size, PositionSet::kActive);
    return std::ranges::count(view, node.identity.id, &NodeRecord::id) > 0 &&
           simulation.get_truth().is_outranked(node, address, group_size,
                                               simulation.world.get_time());
  };
  simulation.expect_that(!simulation.run_until(claims_foreign_address, 1min, 50ms),
                         "the restarted node claims only addresses of its true groups");
  simulation.verify_recovery();
}

void run_synchronized_start(Simulation& simulation) {
  constexpr uint64_t kMaxBurstFactor = 3;
  const auto sum_sent_bytes = [&] {
    uint64_t byte_count = 0;
    for (const NodeMachine& node : simulation.nodes) {
      byte_count += node.get_process().transport.get_statistics().sent_bytes;
    }
    // The ledger's census asks so few nodes all at once, whenever they have started.
    return byte_count - simulation.cluster.get_ledger_host()
                            .transports_by_port.at(sim::kListenPort)
                            ->get_statistics()
                            .received_bytes;
  };
  simulation.start_network(0s);
  simulation.run_for(1min);
  std::vector<uint64_t> byte_counts;
  while (byte_counts.size() < 330) {
    const uint64_t earlier_count = sum_sent_bytes();
    simulation.run_for(2s);

    byte_counts.push_back(sum_sent_bytes() - earlier_count);
  }
  const uint64_t mean = std::reduce(byte_counts.begin(), byte_counts.end()) / byte_counts.size();
  const uint64_t peak = std::ranges::max(byte_counts);
  simulation.expect_that(
      peak <= kMaxBurstFactor * mean,
      fmt::format("the peak of {} bytes in 2 s, after {} s, is near the mean of {}", peak,
                  2 * (std::ranges::find(byte_counts, peak) - byte_counts.begin()), mean));
  simulation.verify_recovery();
}

void run_slow_member(Simulation& simulation) {
  start_loaded_network(simulation);
  const uint64_t content_id = simulation.create_content_id();
  const ChunkAddress address = compute_chunk_address(make_chunk(content_id).get_bytes());
  simulation.get_truth().get_group(address).at(1)->host.link.latency = 400ms;
  simulation.clients.front().start_upload(content_id);
  simulation.verify_recovery();
  check_lookups(simulation, measure_lookups(simulation, 4, 25));
  simulation.expect_that(count_evictions(simulation) == 0, "the slow node is not evicted");
}

void run_black_hole(Simulation& simulation) {
  start_loaded_network(simulation);
  const uint64_t content_id = simulation.create_content_id();
  const ChunkAddress address = compute_chunk_address(make_chunk(content_id).get_bytes());
  simulation.get_truth().get_group(address).front()->cut_power();
  simulation.clients.front().start_upload(content_id);
  // After a recent failure, the client may choose a variant whose group is complete.
  const std::vector<ChunkAddress> addresses = [&] {
    std::vector<ChunkAddress> variants{address};
    for (uint8_t variant = 1; variant < kVariantCount; ++variant) {
      variants.push_back(
          compute_chunk_address(apply_variant(make_chunk(content_id), variant).get_bytes()));
    }
    return variants;
  }();
  const auto is_saved = [&] {
    return std::ranges::any_of(simulation.checker.get_saved_addresses(), [&](const auto& saved) {
      return std::ranges::count(addresses, saved) > 0;
    });
  };
  simulation.expect_that(simulation.run_until(is_saved, kViewDelay),
                         "the chunk is saved without its nearest node");
  simulation.verify_recovery();
}

void run_mass_join(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.start_nodes(simulation.add_nodes(40, 20));
  simulation.verify_recovery();
  simulation.expect_that(count_evictions(simulation) == 0, "no healthy node is evicted");
}

void run_hidden_group(Simulation& simulation) {
  start_loaded_network(simulation);
  const uint64_t content_id = simulation.create_content_id();
  const ChunkAddress address = compute_chunk_address(make_chunk(content_id).get_bytes());
  simulation.start_partition(list_hosts(simulation.get_truth().get_holders(address)));
  simulation.clients.front().start_upload(content_id);
  simulation.run_for(draw_duration(simulation.get_random(), 1min, 8min));
  simulation.heal_partition();
  simulation.verify_recovery();
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"talkative-joiner", "a node behind stateful NAT contacts many peers", run_talkative_joiner, 30,
     40},
    {"contacted-only-firewall", "a firewall admits every address contacted within 10 minutes",
     run_contacted_only_firewall},
    {"silent-peer", "a peer accepts connections and never answers", run_silent_peer},
    {"dead-peer", "a peer dies while others still list it", run_dead_peer},
    {"restart-claims", "a node restarts with an empty table", run_restart_claims, 20, 40},
    {"synchronized-start", "all nodes start in the same instant", run_synchronized_start, 20, 30},
    {"slow-member", "the second-nearest node has a round trip of 800 ms", run_slow_member},
    {"black-hole", "the nearest node drops all packets during an upload", run_black_hole},
    {"mass-join", "60 nodes join in the same instant", run_mass_join, 12, 16},
    {"hidden-group", "a chunk is uploaded while its holders are cut off", run_hidden_group},
});

}  // namespace

std::span<const Scenario> list_routing_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
