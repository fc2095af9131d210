// Scenarios about repair traffic, disks and prices. docs/testing/simulator.md names the reports
// behind them.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "testing/dishonest/dishonest_transport.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

uint64_t get_stored_bytes(const NodeMachine& node) {
  return node.get_process().store.get_usage().stored_bytes;
}

void run_repair_traffic(Simulation& simulation) {
  simulation.start_network();
  simulation.run_for(kViewDelay);
  simulation.preload_chunks(100);
  for (NodeMachine* node : simulation.draw_responsive_nodes(4)) node->cut_power();
  simulation.verify_recovery();
  simulation.checker.check_repair_traffic();
}

void run_slow_links(Simulation& simulation) {
  constexpr uint64_t kMaxPoolBytes = 32 * kMiB;
  simulation.start_network();
  simulation.workload = {.uploads_per_second = 3};
  const auto has_oversized_pool = [&] {
    return std::ranges::any_of(simulation.nodes, [](const NodeMachine& node) {
      return node.get_node().get_status().replication.pool_used_bytes > kMaxPoolBytes;
    });
  };
  simulation.expect_that(!simulation.run_until(has_oversized_pool, 40s),
                         "no node buffers over 32 MiB of payloads");
  simulation.verify_recovery();
  simulation.expect_that(count_evictions(simulation) == 0, "no overloaded node is evicted");
}

void run_full_disks(Simulation& simulation) {
  simulation.start_network();
  simulation.preload_chunks(100);
  const NodeList full_nodes = simulation.draw_responsive_nodes(
      simulation.list_nodes(&NodeMachine::is_reachable).size() / 4);
  for (NodeMachine* node : full_nodes) {
    node->host.disk.capacity_bytes = get_stored_bytes(*node) + 4 * kMiB;
  }
  simulation.workload = {.uploads_per_second = 0.5, .reads_per_second = 0.3};
  simulation.run_for(3min);
  simulation.verify_recovery();
  simulation.run_for(5min);
  simulation.checker.reset_repair_traffic();
  simulation.run_for(5min);
  simulation.expect_that(simulation.checker.get_repair_traffic().sent_bytes == 0,
                         "full nodes come to rest, and do not fetch what they delete");
}

void run_lagging_member(Simulation& simulation) {
  simulation.start_network();
  simulation.preload_chunks(60);
  NodeMachine& node = simulation.draw_responsive_node();
  const NodeList joiners = simulation.add_nodes(20);
  simulation.start_nodes(joiners, 10s);
  simulation.wait_for_convergence();
  joiners.front()->host.disk.is_stalled = true;
  const uint64_t initial_bytes = get_stored_bytes(node);
  node.host.disk.capacity_bytes = initial_bytes;
  const auto has_pruned = [&] { return get_stored_bytes(node) < initial_bytes * 9 / 10; };
  simulation.expect_that(simulation.run_until(has_pruned, kRepairTimeout),
                         "the full node deletes surplus copies although one member lags");
  joiners.front()->host.disk.is_stalled = false;
  simulation.verify_recovery();
}

void run_price_rise(Simulation& simulation) {
  start_loaded_network(simulation);
  const NodeList old_nodes = simulation.list_nodes(&NodeMachine::is_reachable);
  const NodeList new_nodes = simulation.add_nodes(10);
  for (NodeMachine* node : new_nodes) {
    sim::Disk& disk = node->host.disk;
    disk.ballast_bytes =
        disk.capacity_bytes / 100 * (50 + simulation.get_random().generate_below(25));
  }
  simulation.start_nodes(new_nodes, 10s);
  simulation.wait_for_convergence();
  for (NodeMachine* node : old_nodes) {
    simulation.wait_for_repair();
    node->kill_process();
    simulation.run_for(20s);
  }
  simulation.verify_recovery();
  simulation.expect_that(simulation.get_truth().get_lost_count() == 0, "no chunk is lost");
}

void run_stalled_disk(Simulation& simulation) {
  start_loaded_network(simulation);
  NodeMachine& node = simulation.draw_responsive_node();
  node.host.disk.is_stalled = true;
  simulation.save_chunks(20);
  simulation.run_for(2min);
  node.host.disk.is_stalled = false;
  node.host.disk.sync_latency = 2s;
  simulation.verify_recovery();
}

void run_failing_disks(Simulation& simulation) {
  start_loaded_network(simulation);
  for (NodeMachine* node : simulation.draw_responsive_nodes(3)) node->host.disk.is_failing = true;
  simulation.save_chunks(40);
  simulation.verify_recovery();
}

void run_corruption(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.wait_for_repair();
  for (int index = 0; index < 5; ++index) {
    const ChunkAddress address = simulation.draw_saved_address();
    NodeList holders = simulation.list_nodes(
        [&](const NodeMachine& node) { return node.has_intact_replica(address); });
    std::ranges::shuffle(holders, simulation.get_random());
    holders.pop_back();
    for (NodeMachine* holder : holders) holder->corrupt_replica(address);
    simulation.clients.front().start_read(address);
  }
  simulation.verify_recovery();
}

void run_dishonest_node(Simulation& simulation) {
  const auto& behaviors = dishonest::get_behaviors_by_name();
  const auto& [name, behavior] =
      *std::next(behaviors.begin(),
                 static_cast<ptrdiff_t>(simulation.get_random().generate_below(behaviors.size())));
  NodeMachine& node = *simulation.list_nodes(&NodeMachine::is_dialable).back();
  spdlog::info("{} has the behavior {}", node.get_name(), name);
  node.make_dishonest(
      std::bind(dishonest::make_transport, std::placeholders::_1, std::placeholders::_2, behavior));
  start_loaded_network(simulation);
  simulation.expect_that(count_evictions(simulation) == 0, "no honest node is evicted");
  for (NodeMachine* wiped : simulation.draw_responsive_nodes(3)) {
    wiped->replace_disk({});
    wiped->start_process();
  }
  simulation.verify_recovery();
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"repair-traffic", "four nodes die; each missing replica is sent once, to a holder",
     run_repair_traffic, 20, 30,
     [](FleetOptions& options, Random&) { options.world.parameters.standby_refill_delay = 30s; }},
    {"slow-links", "uploads exceed what uplinks of 5 Mbit/s can forward", run_slow_links, 12, 24,
     [](FleetOptions& options, Random&) { options.node_link = make_link(5, 25); }},
    {"full-disks", "a quarter of the disks fill", run_full_disks},
    {"lagging-member", "a full node prunes while one member's disk is stalled", run_lagging_member},
    {"price-rise", "fuller, more expensive nodes replace all nodes", run_price_rise, 5, 8,
     [](FleetOptions& options, Random&) { options.undialable_count = 0; }},
    {"stalled-disk", "a disk stalls, and then stays slow", run_stalled_disk},
    {"failing-disks", "three disks refuse all writes", run_failing_disks},
    {"corruption", "all replicas of some chunks but one are corrupted", run_corruption},
    {"dishonest-node", "one node is dishonest while three are refilled", run_dishonest_node},
});

}  // namespace

std::span<const Scenario> list_repair_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
