#pragma once

#include <span>

#include "testing/simulator/simulation.hpp"

namespace larkspur::simulator {

struct Scenario {
  std::string_view name;
  std::string_view description;
  void (*run)(Simulation&);
  // The seed selects the number of dialable nodes. Half as many undialable ones are added.
  size_t min_dialable_count = 12;
  size_t max_dialable_count = 24;
  void (*adjust_options)(FleetOptions&, Random&) = nullptr;
};

// The scenarios of each source file.
std::span<const Scenario> list_random_scenarios();
std::span<const Scenario> list_churn_scenarios();
std::span<const Scenario> list_routing_scenarios();
std::span<const Scenario> list_relay_scenarios();
std::span<const Scenario> list_relay_share_scenarios();
std::span<const Scenario> list_repair_scenarios();
std::span<const Scenario> list_large_scenarios();
std::span<const Scenario> list_bandwidth_scenarios();
std::span<const Scenario> list_year_one_scenarios();
std::span<const Scenario> list_section_scenarios();
std::span<const Scenario> list_night_scenarios();
std::span<const Scenario> list_cpu_scenarios();
std::span<const Scenario> list_slow_node_scenarios();
std::span<const Scenario> list_overload_scenarios();
std::span<const Scenario> list_saturation_scenarios();
std::span<const Scenario> list_link_scenarios();
std::span<const Scenario> list_upload_scenarios();
std::span<const Scenario> list_card_scenarios();
std::span<const Scenario> list_read_scenarios();

std::vector<Scenario> list_scenarios();
// Returns a random-fault scenario for an even seed, and the other short ones in turn for odd seeds.
Scenario select_campaign_scenario(uint64_t seed);

struct RunOptions {
  uint64_t seed = 1;
  std::optional<size_t> node_count;  // Overrides the scenario's size. A third are undialable.
  size_t thread_count = 1;
  bool allows_relayed_nodes = true;
};

struct RunResult {
  Violations violations;
  Json figures;
};

RunResult run_scenario(const Scenario& scenario, const RunOptions& options);

// The usual beginning: starts the network, saves some chunks and starts a light workload.
void start_loaded_network(Simulation& simulation);
// Returns a duration in [low, high) whose logarithm is uniform.
Duration draw_duration(Random& random, Duration low, Duration high);
// Returns how often all running nodes together have evicted a peer as failed.
uint64_t count_evictions(Simulation& simulation);

}  // namespace larkspur::simulator
