// Scenarios of the size of the real network. They take minutes, and measure as well as check.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "testing/simulator/figures.hpp"
#include "testing/simulator/lookup_check.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

// The sizes and rates are those of 20,000 dialable nodes, and scale with their number.
constexpr double kFullDialableCount = 20'000;
constexpr double kDroppedNodeCount = 1'500;
constexpr double kPreloadedChunkCount = 200'000;
constexpr double kChunksPerSecond = 63;
constexpr size_t kDialableCountPerClient = 100;

constexpr Duration kStartDuration = 3min;
constexpr Duration kChurnDuration = 10min;
constexpr Duration kStormRepairTimeout = 120s;

Json check_and_summarize(Simulation& simulation, const LookupResults& results) {
  check_lookups(simulation, results);
  return {{"count", results.lookup_count},
          {"exact_count", results.exact_count},
          {"query_count", results.query_count}};
}

void run_idle_network(Simulation& simulation) {
  const TimePoint start_time = simulation.world.get_time();
  simulation.start_network(kStartDuration);
  simulation.figures["convergence_after_last_start_s"] =
      to_seconds(simulation.world.get_time() - start_time - kStartDuration);
  spdlog::info("all nodes are active or unreachable");
  simulation.run_for(3min);
  simulation.figures["idle"] = measure_node_load(simulation, 2min);
  simulation.figures["cold_lookups"] =
      check_and_summarize(simulation, measure_lookups(simulation, 2000, 1));
  simulation.figures["warm_lookups"] =
      check_and_summarize(simulation, measure_lookups(simulation, 200, 40));
  simulation.figures["member_views"] =
      check_and_summarize(simulation, measure_member_views(simulation, 10'000));
  simulation.wait_for_convergence();
  spdlog::info("the idle network is measured: {}", format_json(simulation.figures));
}

void run_storm(Simulation& simulation) {
  run_idle_network(simulation);
  const double scale =
      static_cast<double>(simulation.list_nodes(&NodeMachine::is_reachable).size()) /
      kFullDialableCount;
  simulation.preload_chunks(static_cast<size_t>(kPreloadedChunkCount * scale));
  simulation.workload = {kChunksPerSecond * scale, kChunksPerSecond * scale};
  simulation.run_for(30s);

  const NodeList dropped_nodes =
      simulation.draw_responsive_nodes(static_cast<size_t>(kDroppedNodeCount * scale));
  for (size_t index = 0; index < dropped_nodes.size(); ++index) {
    simulation.run_for(kChurnDuration / std::ssize(dropped_nodes));
    // A power loss takes longer to detect than a killed process, whose host refuses dials.
    index % 4 == 1 ? dropped_nodes[index]->kill_process() : dropped_nodes[index]->cut_power();
  }
  spdlog::info("the churn has stopped");
  simulation.figures["dropped_node_count"] = dropped_nodes.size();
  simulation.figures["repair_s"] = to_seconds(simulation.wait_for_repair(kStormRepairTimeout));
  simulation.verify_recovery();
  simulation.checker.check_repair_traffic();
  simulation.figures["final_lookups"] =
      check_and_summarize(simulation, measure_lookups(simulation, 1000, 10));
  simulation.expect_that(simulation.get_truth().get_lost_count() == 0, "no chunk is lost");
}

// Returns the mean number of nodes that store a saved chunk.
double compute_copy_count(const Simulation& simulation) {
  size_t replica_count = 0;
  for (const NodeMachine& node : simulation.nodes) {
    replica_count += node.host.disk.content.replicas.size();
  }
  return static_cast<double>(replica_count) /
         static_cast<double>(simulation.checker.get_saved_addresses().size());
}

void run_growth(Simulation& simulation, size_t preloaded_chunk_count) {
  constexpr size_t kJoinerCount = 385;
  constexpr Duration kJoinDuration = 20s;
  constexpr Duration kUploadDuration = 60s;
  simulation.start_network();
  simulation.preload_chunks(preloaded_chunk_count);
  simulation.workload = {.uploads_per_second = 3, .reads_per_second = 1};
  simulation.run_for(30s);
  const NodeList joiners = simulation.add_nodes(kJoinerCount);
  const TimePoint start_time = simulation.world.get_time();
  simulation.start_nodes(joiners, kJoinDuration);
  std::vector<double> activation_times_s;
  const auto record_activations = [&] {
    const Duration elapsed_time = simulation.world.get_time() - start_time;
    if (elapsed_time >= kUploadDuration) simulation.workload.uploads_per_second = 0;
    const size_t active_count = std::ranges::count_if(joiners, [](const NodeMachine* node) {
      return node->get_record()->active_mask != 0 && node->get_record()->syncing_mask == 0;
    });
    activation_times_s.resize(active_count, to_seconds(elapsed_time));
    return active_count == kJoinerCount && elapsed_time >= kUploadDuration;
  };
  simulation.expect_that(simulation.run_until(record_activations, 30min), "all joiners are active");
  simulation.figures["activation_s"] = summarize_values(activation_times_s);
  simulation.verify_recovery();
  simulation.figures["copies_per_chunk"] = compute_copy_count(simulation);
}

void add_clients(FleetOptions& options, Random& /*random*/) {
  options.client_count += options.dialable_count / kDialableCountPerClient;
}

void use_sections(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.section_depth = 2;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"idle", "30,000 nodes start; measures idle load and lookups", run_idle_network, 20'000,
     20'000},
    {"storm", "the same, then 1,500 dialable nodes drop within 10 minutes under load", run_storm,
     20'000, 20'000, add_clients},
    {"growth", "385 nodes join 15 under uploads; measures copies and activation",
     [](Simulation& simulation) { run_growth(simulation, 0); }, 15, 15, use_sections},
    {"growth-loaded", "the same with 2,000 chunks stored before",
     [](Simulation& simulation) { run_growth(simulation, 2000); }, 15, 15, use_sections},
});

}  // namespace

std::span<const Scenario> list_large_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
