// Scenarios in which nodes fail, return, join and leave.
#include <algorithm>

#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

void run_for_random_duration(Simulation& simulation, Duration limit) {
  simulation.run_for(draw_duration(simulation.get_random(), 1s, limit));
}

void run_sole_survivor(Simulation& simulation) {
  simulation.start_network();
  simulation.save_chunks(20);
  simulation.clients.front().start_upload(simulation.create_content_id());
  const auto is_saved = [&] { return simulation.checker.get_saved_addresses().size() > 20; };
  simulation.expect_that(simulation.run_until(is_saved, kCallTimeout, 20ms), "the chunk is saved");

  const Outcome<SavedChunk> upload = simulation.checker.get_latest_upload();
  const auto& receipts = upload.result->receipts;
  const NodeMachine* survivor = simulation.find_node(
      receipts.at(simulation.get_random().generate_below(receipts.size())).signer->key);
  const NodeList holders = simulation.get_truth().get_holders(upload.address);
  for (NodeMachine& node : simulation.nodes) {
    const bool is_holder =
        node.has_replica(upload.address) || std::ranges::count(holders, &node) > 0;
    if (is_holder && &node != survivor) node.cut_power();
  }
  simulation.verify_recovery();
  simulation.expect_that(!simulation.get_truth().is_lost(upload.address), "the chunk survives");
}

void run_group_outage(Simulation& simulation) {
  start_loaded_network(simulation);
  const ChunkAddress address = simulation.draw_saved_address();
  const NodeList holders = simulation.get_truth().get_holders(address);
  for (NodeMachine* node : holders) node->cut_power();
  for (int index = 0; index < 12; ++index) {
    simulation.clients.front().start_read(address);
    simulation.run_for(15s);
  }
  simulation.start_nodes(holders);
  simulation.verify_recovery();
}

void run_tenfold_growth(Simulation& simulation) {
  start_loaded_network(simulation);
  const size_t dialable_count = simulation.list_nodes(&NodeMachine::is_dialable).size();
  const size_t relayed_count =
      simulation.list_nodes(&NodeMachine::is_reachable).size() - dialable_count;
  simulation.start_nodes(
      simulation.add_nodes(9 * dialable_count, std::max(9 * relayed_count, dialable_count)),
      draw_duration(simulation.get_random(), 1s, 1min));
  simulation.verify_recovery();
}

void run_old_disk(Simulation& simulation) {
  start_loaded_network(simulation);
  NodeMachine& node = simulation.draw_responsive_node();
  const sim::DiskContent backup = node.host.disk.content;
  // The restart makes the node's record newer than any that the backup knows.
  node.kill_process();
  node.start_process();
  simulation.save_chunks(30);
  node.replace_disk(backup);
  run_for_random_duration(simulation, 2min);
  node.start_process();
  simulation.verify_recovery();
}

void run_empty_disks(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.wait_for_repair();
  NodeList wiped_nodes = simulation.get_truth().get_group(simulation.draw_saved_address());
  wiped_nodes.resize(simulation.get_parameters().get_majority());
  for (NodeMachine* node : wiped_nodes) node->replace_disk({});
  run_for_random_duration(simulation, 2min);
  simulation.start_nodes(wiped_nodes);
  simulation.verify_recovery();
}

void run_mass_restart(Simulation& simulation) {
  start_loaded_network(simulation);
  for (NodeMachine& node : simulation.nodes) node.cut_power();
  run_for_random_duration(simulation, 2min);
  simulation.start_nodes(simulation.list_nodes(std::not_fn(&NodeMachine::is_running)),
                         draw_duration(simulation.get_random(), 1s, 3min));
  simulation.verify_recovery();
  simulation.expect_that(simulation.get_truth().get_lost_count() == 0, "no chunk is lost");
}

void run_bootstrap_loss(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.run_for(30s);
  for (NodeMachine* node : simulation.list_bootstrap_nodes()) node->cut_power();
  run_for_random_duration(simulation, 2min);
  for (NodeMachine* node : simulation.draw_responsive_nodes(4)) {
    node->kill_process();
    node->start_process();
  }
  simulation.verify_recovery();
}

void run_partition(Simulation& simulation) {
  start_loaded_network(simulation);
  Random& random = simulation.get_random();
  auto side = list_hosts(simulation.draw_responsive_nodes(3 + random.generate_below(6)));
  side.push_back(&simulation.clients.back().host);
  simulation.start_partition(side, random.generate_below(3) == 0);
  simulation.run_for(draw_duration(random, 20s, 10min));
  simulation.heal_partition();
  simulation.verify_recovery();
}

void run_closed_firewall(Simulation& simulation) {
  start_loaded_network(simulation);
  NodeMachine& node = *simulation.draw_responsive_nodes(1, &NodeMachine::is_dialable).front();
  node.host.firewall = simulation.get_random().generate_below(2) == 0 ? sim::Firewall::kDrop
                                                                      : sim::Firewall::kReject;
  // The node has the only copy of one chunk, which it can hand off only over outbound connections.
  if (!node.host.disk.content.replicas.empty()) {
    const ChunkAddress address = node.host.disk.content.replicas.begin()->first;
    for (NodeMachine& other : simulation.nodes) {
      if (&other == &node || !other.has_replica(address)) continue;
      other.kill_process();
      other.host.disk.content.replicas.erase(address);
      other.start_process();
    }
  }
  simulation.verify_recovery();
  simulation.undialable_ids.insert(node.identity.id.get_prefix());
  for (const NodeMachine* other : simulation.list_nodes(&NodeMachine::is_running)) {
    const RecordPtr peer = other->get_node().get_membership().find_peer(node.identity.id);
    simulation.expect_that(!peer || peer->is_relayed(),
                           other->get_name() + " has evicted the undialable endpoint");
  }
}

void run_changed_addresses(Simulation& simulation) {
  start_loaded_network(simulation);
  for (NodeMachine* node : simulation.draw_responsive_nodes(4)) {
    simulation.world.get_network().assign_new_address(node->host);
    run_for_random_duration(simulation, 30s);
  }
  simulation.verify_recovery();
}

void run_interrupted_join(Simulation& simulation) {
  start_loaded_network(simulation);
  simulation.run_for(kViewDelay);
  Random& random = simulation.get_random();
  for (NodeMachine* node : simulation.add_nodes(5)) {
    node->start_process();
    simulation.run_until([&] { return node->get_record()->syncing_mask != 0; }, 1min, 20ms);
    simulation.run_for(draw_duration(random, 50ms, 1s));
    simulation.world.get_network().assign_new_address(node->host);
  }
  simulation.verify_recovery();
}

void run_graceful_leave(Simulation& simulation) {
  start_loaded_network(simulation);
  const NodeList leaving_nodes =
      simulation.get_truth().get_holders(simulation.draw_saved_address());
  for (NodeMachine* node : leaving_nodes) node->get_node().start_leaving();
  const auto switch_off_safe_nodes = [&] {
    for (NodeMachine* node : leaving_nodes) {
      if (node->is_running() && node->get_node().get_status().replication.is_safe_to_switch_off) {
        node->cut_power();
      }
    }
    return std::ranges::none_of(leaving_nodes, &NodeMachine::is_running);
  };
  simulation.expect_that(simulation.run_until(switch_off_safe_nodes, kRepairTimeout),
                         "all leaving nodes become safe to switch off");
  simulation.verify_recovery();
  simulation.expect_that(simulation.get_truth().get_lost_count() == 0, "no chunk is lost");
}

void run_clock_skew(Simulation& simulation) {
  const auto shift_clocks = [&] {
    for (sim::Host& host : simulation.world.get_network().get_hosts()) {
      host.loop.set_clock_offset(
          std::chrono::seconds(simulation.get_random().generate_below(86'400)) - 12h);
    }
  };
  shift_clocks();
  start_loaded_network(simulation);
  shift_clocks();
  for (NodeMachine* node : simulation.draw_responsive_nodes(3)) {
    node->replace_disk({});
    node->start_process();
  }
  simulation.save_chunks(10);
  simulation.verify_recovery();
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"sole-survivor", "all holders but one receipt signer fail as a chunk is saved",
     run_sole_survivor},
    {"group-outage", "all holders of a chunk are off for 3 minutes while it is read",
     run_group_outage, 20, 30},
    {"tenfold-growth", "the network grows tenfold", run_tenfold_growth, 5, 8,
     [](FleetOptions& options, Random&) { options.undialable_count = 0; }},
    {"old-disk", "a node returns with an old backup", run_old_disk},
    {"empty-disks", "a majority of a group returns with empty disks", run_empty_disks},
    {"mass-restart", "all nodes lose power and restart", run_mass_restart},
    {"bootstrap-loss", "all bootstrap nodes die, then other nodes restart", run_bootstrap_loss},
    {"partition", "a two-way or one-way partition heals", run_partition},
    {"closed-firewall", "a sole holder becomes undialable while its connections stay open",
     run_closed_firewall},
    {"changed-addresses", "nodes get new IP addresses", run_changed_addresses},
    {"interrupted-join", "nodes get new IP addresses while they dial their neighbors",
     run_interrupted_join},
    {"graceful-leave", "all holders of a chunk leave at once", run_graceful_leave},
    {"clock-skew", "all clocks are hours apart, and jump", run_clock_skew},
});

}  // namespace

std::span<const Scenario> list_churn_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
