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

class RequestCounter final : public sim::RequestObserver {
 public:
  void observe_request(const IncomingRequest& /*request*/) override { ++request_count; }

  uint64_t request_count = 0;
};

// Without relays, the idle traffic of 30 nodes is about 3 handshakes in 2 s, which triples by
// chance.
void enlarge_network_without_relays(FleetOptions& options, Random& /*random*/) {
  if (options.world.parameters.allows_relayed_nodes) return;
  options.dialable_count = std::max<size_t>(options.dialable_count, 60);
  options.undialable_count = options.dialable_count / 2;
}

void run_synchronized_start(Simulation& simulation) {
  constexpr uint64_t kMaxBurstFactor = 3;
  // Of at least 30 independent timers, at most this many more fire in one window by chance.
  constexpr uint64_t kChanceCount = 10;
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
  std::vector<uint64_t> ledger_request_counts;
  RequestCounter counter;
  sim::Host& ledger_host = simulation.cluster.get_ledger_host();
  sim::RequestObserver* const payment_observer = std::exchange(ledger_host.observer, &counter);
  while (byte_counts.size() < 330) {
    const uint64_t earlier_count = sum_sent_bytes();
    simulation.run_for(2s);
    byte_counts.push_back(sum_sent_bytes() - earlier_count);
    ledger_request_counts.push_back(std::exchange(counter.request_count, 0));
  }
  ledger_host.observer = payment_observer;
  const uint64_t request_count =
      std::reduce(ledger_request_counts.begin(), ledger_request_counts.end());
  const uint64_t peak_request_count = std::ranges::max(ledger_request_counts);
  simulation.figures["ledger_request_count"] = request_count;
  simulation.figures["peak_ledger_request_count"] = peak_request_count;
  simulation.expect_that(
      peak_request_count <= kMaxBurstFactor * request_count / byte_counts.size() + kChanceCount,
      fmt::format("the peak of {} of {} requests to the ledger in 2 s is near the mean",
                  peak_request_count, request_count));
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

// Returns whether one of the first `variant_count` variants of a new chunk is saved in time, after
// the nearest node of its variant 0 has lost power.
bool save_without_nearest_node(Simulation& simulation, uint8_t variant_count) {
  const uint64_t content_id = simulation.create_content_id();
  std::vector<ChunkAddress> addresses;
  addresses.reserve(variant_count);
  for (uint8_t variant = 0; variant < variant_count; ++variant)
    addresses.push_back(compute_chunk_address(make_chunk(content_id, variant).get_bytes()));
  simulation.get_truth().get_group(addresses.front()).front()->cut_power();
  simulation.clients.front().start_upload(content_id);
  const auto is_saved = [&] {
    const auto& saved_addresses = simulation.checker.get_saved_addresses();
    return std::ranges::find_first_of(saved_addresses, addresses) != saved_addresses.end();
  };
  return simulation.run_until(is_saved, kViewDelay);
}

void run_black_hole(Simulation& simulation) {
  start_loaded_network(simulation);
  // After a failed delivery of another chunk, the client chooses a variant with a complete group.
  simulation.expect_that(save_without_nearest_node(simulation, kVariantCount),
                         "a variant of the chunk is saved under load");
  simulation.verify_recovery();
  // A new process has had no failure, so it must get the receipts from the other four members.
  simulation.clients.front().kill_process();
  simulation.clients.front().start_process();
  simulation.expect_that(save_without_nearest_node(simulation, 1),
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
    {"synchronized-start", "all nodes start in the same instant", run_synchronized_start, 20, 30,
     enlarge_network_without_relays},
    {"slow-member", "the second-nearest node has a round trip of 800 ms", run_slow_member},
    {"black-hole", "the nearest node drops all packets during an upload", run_black_hole},
    {"mass-join", "60 nodes join in the same instant", run_mass_join, 12, 16},
    {"hidden-group", "a chunk is uploaded while its holders are cut off", run_hidden_group},
});

}  // namespace

std::span<const Scenario> list_routing_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
