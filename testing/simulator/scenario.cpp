#include "testing/simulator/scenario.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "testing/simulator/figures.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kMinSectionedNodeCount = 200;
constexpr size_t kMaxSectionSize = 470;

std::vector<Scenario> join_lists(std::initializer_list<std::span<const Scenario>> lists) {
  std::vector<Scenario> scenarios;
  for (const auto list : lists) std::ranges::copy(list, std::back_inserter(scenarios));
  return scenarios;
}

std::vector<Scenario> list_scripted_scenarios() {
  return join_lists({list_churn_scenarios(), list_routing_scenarios(), list_repair_scenarios(),
                     list_relay_scenarios()});
}

FleetOptions make_fleet_options(const Scenario& scenario, const RunOptions& run) {
  SeededRandom random(~run.seed);
  FleetOptions options{.world = {.seed = run.seed, .thread_count = run.thread_count}};
  options.dialable_count =
      run.node_count
          ? *run.node_count - *run.node_count / 3
          : scenario.min_dialable_count + random.generate_below(scenario.max_dialable_count -
                                                                scenario.min_dialable_count + 1);
  options.world.parameters.allows_relayed_nodes = run.allows_relayed_nodes;
  options.undialable_count = options.dialable_count / 2;
  const size_t node_count = options.dialable_count + options.undialable_count;
  if (node_count >= kMinSectionedNodeCount) {
    options.world.parameters.section_depth =
        std::max(2, static_cast<int>(std::bit_width(node_count / kMaxSectionSize)));
  }
  if (scenario.adjust_options != nullptr) scenario.adjust_options(options, random);
  return options;
}

}  // namespace

std::vector<Scenario> list_scenarios() {
  return join_lists({list_random_scenarios(), list_scripted_scenarios(), list_large_scenarios(),
                     list_relay_share_scenarios(), list_bandwidth_scenarios(),
                     list_year_one_scenarios(), list_section_scenarios(), list_night_scenarios(),
                     list_cpu_scenarios(), list_slow_node_scenarios(), list_overload_scenarios(),
                     list_link_scenarios(), list_upload_scenarios(), list_card_scenarios(),
                     list_saturation_scenarios(), list_read_scenarios()});
}

Scenario select_campaign_scenario(uint64_t seed) {
  const auto scenarios =
      seed % 2 == 0 ? join_lists({list_random_scenarios()}) : list_scripted_scenarios();
  return scenarios[seed / 2 % scenarios.size()];
}

RunResult run_scenario(const Scenario& scenario, const RunOptions& options) {
  const FleetOptions fleet_options = make_fleet_options(scenario, options);
  const NetworkParameters& parameters = fleet_options.world.parameters;
  spdlog::info("{} dialable and {} undialable nodes, {} positions, {} standbys",
               fleet_options.dialable_count, fleet_options.undialable_count,
               parameters.position_count, parameters.standby_count);
  Simulation simulation(fleet_options);
  const TimePoint start_time = simulation.world.get_time();
  scenario.run(simulation);
  Json figures = {{"scenario", scenario.name},
                  {"seed", options.seed},
                  {"node_count", simulation.nodes.size()},
                  {"simulated_s", to_seconds(simulation.world.get_time() - start_time)}};
  figures.update(simulation.figures);
  figures.update(summarize_run(simulation));
  return {simulation.checker.get_violations(), std::move(figures)};
}

void start_loaded_network(Simulation& simulation) {
  simulation.start_network();
  simulation.run_for(draw_duration(simulation.get_random(), 1s, 2min));
  simulation.save_chunks(30);
  simulation.workload = {.uploads_per_second = 0.2, .reads_per_second = 0.3};
  simulation.run_for(draw_duration(simulation.get_random(), 1s, 2min));
}

Duration draw_duration(Random& random, Duration low, Duration high) {
  const double ratio = to_seconds(high) / to_seconds(low);
  return from_seconds(to_seconds(low) * std::pow(ratio, random.generate_fraction()));
}

uint64_t count_evictions(Simulation& simulation) {
  uint64_t count = 0;
  for (const NodeMachine* node : simulation.list_nodes(&NodeMachine::is_running)) {
    count += node->get_node().get_status().routing.eviction_count;
  }
  return count;
}

}  // namespace larkspur::simulator
