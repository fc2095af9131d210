// Restarts of many nodes with their disks, and the split of the sections.
#include <algorithm>

#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kChunkCountPerNode = 20;  // Before replication.

// Returns the stored bytes.
double start_filled_network(Simulation& simulation) {
  simulation.start_network(1min);
  simulation.run_for(2min);
  const size_t chunk_count =
      simulation.list_nodes(&NodeMachine::is_responsive).size() * kChunkCountPerNode;
  simulation.preload_chunks(chunk_count);
  simulation.run_for(1min);
  return static_cast<double>(chunk_count * simulation.get_parameters().get_copy_count() *
                             kMaxChunkSize);
}

double get_moved_bytes(const Simulation& simulation) {
  return static_cast<double>(simulation.checker.get_repair_traffic().sent_bytes);
}

template <int Percent, int ReturnMinutes>
void run_restart(Simulation& simulation) {
  const double stored_bytes = start_filled_network(simulation);
  NodeList nodes = simulation.list_nodes(&NodeMachine::is_running);
  std::ranges::shuffle(nodes, simulation.get_random());
  nodes.resize(nodes.size() * Percent / 100);
  const bool is_power_loss = simulation.get_random().generate_below(2) == 0;
  for (NodeMachine* node : nodes) is_power_loss ? node->cut_power() : node->kill_process();
  const Duration interval = Duration(ReturnMinutes * 1min) / std::ssize(nodes);
  for (NodeMachine* node : nodes) {
    simulation.run_for(interval);
    node->start_process();
  }

  const TimePoint last_start_time = simulation.world.get_time();
  simulation.wait_for_convergence();
  const Duration activation_delay = simulation.world.get_time() - last_start_time;
  simulation.figures["active_after_last_start_s"] = to_seconds(activation_delay);
  simulation.expect_that(activation_delay <= 2min,
                         "all nodes are active within 2 minutes of the last start");
  simulation.verify_recovery();
  const double moved_share = get_moved_bytes(simulation) / stored_bytes;
  simulation.figures["moved_share"] = moved_share;
  simulation.expect_that(ReturnMinutes > 2 || moved_share < 0.02,
                         "under 2% of the stored bytes move");
}

void run_split(Simulation& simulation) {
  constexpr size_t kDroppedPerMille = 75;
  const double stored_bytes = start_filled_network(simulation);
  simulation.workload = {.uploads_per_second = 1, .reads_per_second = 1};
  simulation.run_for(30s);

  const TimePoint start_time = simulation.world.get_time();
  ++simulation.world.get_config().parameters.section_depth;
  const size_t node_count = simulation.list_nodes(&NodeMachine::is_responsive).size();
  const NodeList dropped_nodes =
      simulation.draw_responsive_nodes(1 + node_count * kDroppedPerMille / 1000);
  const Duration storm_duration = draw_duration(simulation.get_random(), 10s, 3min);
  for (NodeMachine* node : dropped_nodes) {
    simulation.run_for(storm_duration / std::ssize(dropped_nodes));
    node->cut_power();
  }
  const auto is_moving = [&](const NodeMachine& node) {
    if (!node.is_responsive()) return false;
    const RecordPtr record = node.get_record();
    return record->section_depth != simulation.get_parameters().section_depth ||
           (record->parent_mask | record->syncing_mask) != 0 ||
           node.get_node().get_status().replication.is_handing_off;
  };
  simulation.expect_that(
      simulation.run_until([&] { return simulation.list_nodes(is_moving).empty(); }, 30min),
      "the move ends");
  simulation.figures["move_s"] = to_seconds(simulation.world.get_time() - start_time);
  simulation.figures["moved_share"] = get_moved_bytes(simulation) / stored_bytes;
  // This node has missed the end of the move.
  dropped_nodes.front()->start_process();
  simulation.verify_recovery();
  simulation.expect_that(simulation.get_truth().get_lost_count() == 0, "no chunk is lost");
}

// A store then takes 18 minutes to send. At year one it takes 100 times as long, which bounds the
// share that can move in a restart to 0.3%, so these links make that check the stricter one.
void use_slow_links(FleetOptions& options, Random& /*random*/) {
  options.node_link = make_link(1, 8);
}

void draw_section_depth(FleetOptions& options, Random& random) {
  options.world.parameters.section_depth = static_cast<int>(random.generate_below(2));
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"restart-all", "all nodes stop, and return with their disks over 2 minutes",
     run_restart<100, 2>, 150, 150, use_slow_links},
    {"restart-half", "the same with half of them", run_restart<50, 2>, 150, 150, use_slow_links},
    {"restart-all-slowly", "all nodes stop, and return over an hour", run_restart<100, 60>, 150,
     150, use_slow_links},
    {"restart-half-slowly", "the same with half of them", run_restart<50, 60>, 150, 150,
     use_slow_links},
    {"split", "section_depth rises under uploads, reads and a storm", run_split, 20, 160,
     draw_section_depth},
});

}  // namespace

std::span<const Scenario> list_section_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
