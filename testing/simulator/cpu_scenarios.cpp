// Networks whose nodes share slow cores, as those of docs/testing/scale.md do.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "testing/simulator/figures.hpp"
#include "testing/simulator/lookup_check.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kNodeCountPerCore = 50;
// Of a virtual machine, with its packet tunnel and steal time; see
// journal/measurements/join-cost.md.
constexpr sim::CpuCosts kCosts{.handshake = 2300us, .message = 300us, .received_kibibyte = 300us};
constexpr Duration kStartDuration = 400s;
constexpr Duration kJoinTimeout = 5min;

// Starts nodes at an even rate, and records how long each takes to its final state.
class StartRecorder {
 public:
  StartRecorder(Simulation& simulation, Duration duration) : simulation_(simulation) {
    NodeList nodes = simulation.list_nodes(std::not_fn(&NodeMachine::is_running));
    std::ranges::shuffle(nodes, simulation.get_random());
    for (int64_t index = 0; NodeMachine * node : nodes) {
      pending_.emplace_back(node,
                            simulation.world.get_time() + duration * index++ / std::ssize(nodes));
    }
  }

  // Returns whether all nodes have reached their final state.
  bool advance_nodes() {
    const TimePoint now = simulation_.world.get_time();
    std::erase_if(pending_, [&](const auto& entry) {
      const auto [node, start_time] = entry;
      if (now < start_time) return false;
      node->start_process();
      const RecordPtr record = node->get_record();
      if (record->syncing_mask != 0 ||
          record->state != (node->is_reachable() ? NodeState::kActive : NodeState::kUnreachable)) {
        return false;
      }
      durations_s_.push_back(to_seconds(now - start_time));
      return true;
    });
    return pending_.empty();
  }

  const std::vector<double>& get_durations_s() const { return durations_s_; }

 private:
  Simulation& simulation_;
  std::vector<std::pair<NodeMachine*, TimePoint>> pending_;
  std::vector<double> durations_s_;
};

using CoreList = std::vector<sim::Processor*>;

// The cores use the factors of `cost_factors` in turn.
CoreList share_cores(sim::World& world, const NodeList& nodes, std::span<const double> cost_factors,
                     size_t node_count_per_core = kNodeCountPerCore) {
  CoreList cores;
  while (cores.size() * node_count_per_core < nodes.size()) {
    const auto scale = [factor = cost_factors[cores.size() % cost_factors.size()]](Duration cost) {
      return from_seconds(to_seconds(cost) * factor);
    };
    cores.push_back(&world.add_processor(
        {scale(kCosts.handshake), scale(kCosts.message), scale(kCosts.received_kibibyte)}));
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->host.loop.set_processor(*cores[index % cores.size()]);
  }
  return cores;
}

double get_mean_busy_seconds(const CoreList& cores) {
  Duration total{};
  for (const sim::Processor* core : cores) total += core->get_busy_duration();
  return to_seconds(total) / static_cast<double>(cores.size());
}

Json summarize_dial_counts(Simulation& simulation) {
  std::vector<double> counts;
  for (const NodeMachine* node : simulation.list_nodes(&NodeMachine::is_responsive)) {
    counts.push_back(
        static_cast<double>(node->get_process().transport.get_statistics().dial_count));
  }
  return summarize_values(counts);
}

CoreList start_on_shared_cores(Simulation& simulation, Duration duration,
                               std::span<const double> cost_factors, size_t node_count_per_core,
                               Duration join_timeout = kJoinTimeout) {
  // The bootstrap nodes share no core, as they have a higher priority on the real machines.
  for (NodeMachine* node : simulation.list_bootstrap_nodes()) node->start_process();
  const CoreList cores =
      share_cores(simulation.world, simulation.list_nodes(std::not_fn(&NodeMachine::is_running)),
                  cost_factors, node_count_per_core);
  StartRecorder recorder(simulation, duration);
  simulation.run_until([&] { return recorder.advance_nodes(); }, duration + 2 * join_timeout,
                       250ms);
  const std::vector<double>& durations_s = recorder.get_durations_s();
  simulation.figures["start"] = {{"final_count", durations_s.size()},
                                 {"duration_s", summarize_values(durations_s)},
                                 {"dial_count", summarize_dial_counts(simulation)},
                                 {"core_busy_s", get_mean_busy_seconds(cores)},
                                 {"eviction_count", count_evictions(simulation)}};
  spdlog::info("the start is measured: {}", format_json(simulation.figures));
  simulation.expect_that(
      recorder.advance_nodes() && std::ranges::max(durations_s) <= to_seconds(join_timeout),
      fmt::format("each node reaches its final state within {} minutes", join_timeout / 1min));
  return cores;
}

void run_shared_cores(Simulation& simulation) {
  const CoreList cores =
      start_on_shared_cores(simulation, kStartDuration, std::array{1.0}, kNodeCountPerCore);
  constexpr Duration kIdleDuration = 1min;
  simulation.run_for(2min);
  const double busy_seconds = get_mean_busy_seconds(cores);
  simulation.figures["idle"] = measure_node_load(simulation, kIdleDuration);
  simulation.figures["idle"]["core_busy_fraction"] =
      (get_mean_busy_seconds(cores) - busy_seconds) / to_seconds(kIdleDuration);
  check_lookups(simulation, measure_member_views(simulation, 10'000));
  simulation.expect_that(count_evictions(simulation) == 0, "no node is evicted");
}

// Runs `step` and returns the share of its duration for which the cores were busy.
Json measure_core_load(Simulation& simulation, const CoreList& cores,
                       const std::function<void()>& step) {
  const TimePoint start_time = simulation.world.get_time();
  std::vector<double> fractions;
  for (const sim::Processor* core : cores)
    fractions.push_back(to_seconds(core->get_busy_duration()));
  step();
  const double duration_s = to_seconds(simulation.world.get_time() - start_time);
  for (size_t index = 0; index < cores.size(); ++index) {
    fractions[index] =
        (to_seconds(cores[index]->get_busy_duration()) - fractions[index]) / duration_s;
  }
  return summarize_values(fractions);
}

// Kills `victims` at an even rate. Returns the number of their entries in the other nodes' tables.
size_t kill_nodes(Simulation& simulation, const NodeList& victims, Duration duration) {
  size_t entry_count = 0;
  for (NodeMachine* victim : victims) {
    simulation.run_for(duration / std::ssize(victims));
    for (const NodeMachine* node : simulation.list_nodes(&NodeMachine::is_running)) {
      if (std::ranges::count(victims, node) == 0 &&
          node->get_node().get_membership().find_peer(victim->identity.id))
        ++entry_count;
    }
    victim->kill_process();
  }
  return entry_count;
}

void run_storm(Simulation& simulation, const CoreList& cores, size_t victim_count,
               Duration duration) {
  simulation.run_for(30s);

  Json load;
  load["before"] = measure_core_load(simulation, cores, [&] { simulation.run_for(1min); });
  const NodeList victims = simulation.draw_responsive_nodes(victim_count);
  size_t dead_entry_count = 0;
  load["storm"] = measure_core_load(
      simulation, cores, [&] { dead_entry_count = kill_nodes(simulation, victims, duration); });
  simulation.figures["repair_s"] = to_seconds(simulation.wait_for_repair(2min));
  simulation.run_for(2min);
  load["after"] = measure_core_load(simulation, cores, [&] { simulation.run_for(1min); });
  simulation.figures["core_load"] = load;
  simulation.figures["dead_entry_count"] = dead_entry_count;
  simulation.figures["eviction_count"] = count_evictions(simulation);
  simulation.expect_that(count_evictions(simulation) <= dead_entry_count,
                         "the evictions do not outnumber the entries of dead peers");
  simulation.expect_that(load["after"]["mean"] <= 1.1 * load["before"]["mean"].get<double>(),
                         "the cores return to within 10% of their earlier load");
  check_lookups(simulation, measure_member_views(simulation, 2000));
  simulation.verify_recovery();
}

// The tables of 1,000 nodes are smaller than those of 30,000, so the nodes die twice as fast. The
// cost factors stand for the payloads, which the model does not charge for: they give the load that
// the real machines had before their storm (journal/decisions/storm-dials.md).
void run_shared_core_storm(Simulation& simulation) {
  constexpr double kKilledFraction = 0.075;
  constexpr Duration kStormDuration = 5min;
  constexpr std::array kCostFactors = {4.5, 3.0, 3.0, 3.0};
  simulation.start_network(30s);
  const auto dialable_count =
      static_cast<double>(simulation.list_nodes(&NodeMachine::is_dialable).size());
  const auto holder_count =
      static_cast<double>(simulation.list_nodes(&NodeMachine::is_reachable).size());
  simulation.preload_chunks(static_cast<size_t>(4.5 * dialable_count));
  simulation.run_for(1min);
  NodeList nodes = simulation.list_nodes(&NodeMachine::is_running);
  std::erase_if(nodes,
                [bootstrap_nodes = simulation.list_bootstrap_nodes()](const NodeMachine* node) {
                  return std::ranges::count(bootstrap_nodes, node) != 0;
                });
  const CoreList cores = share_cores(simulation.world, nodes, kCostFactors);
  simulation.workload = {0.0045 * dialable_count, 0.0015 * dialable_count};
  run_storm(simulation, cores, static_cast<size_t>(kKilledFraction * holder_count), kStormDuration);
}

// The density and the rates per node of 30,000 nodes on 667 cores, with 630 chunks a second and
// 1,500 failures. Every fourth core is slower by half.
void run_dense_sections(Simulation& simulation) {
  constexpr size_t kDenseNodeCountPerCore = 45;
  constexpr double kKilledFraction = 0.05;
  const CoreList cores = start_on_shared_cores(simulation, 14min, std::array{1.5, 1.0, 1.0, 1.0},
                                               kDenseNodeCountPerCore);
  const auto node_count = static_cast<double>(simulation.nodes.size());
  simulation.run_for(2min);
  Json& idle = simulation.figures["idle"];
  const Json idle_load =
      measure_core_load(simulation, cores, [&] { idle = measure_node_load(simulation, 1min); });
  idle["core_load"] = idle_load;
  simulation.workload = {0.021 * node_count, 0.001 * node_count};
  run_storm(simulation, cores, static_cast<size_t>(kKilledFraction * node_count), 10min);
}

// The start that collapsed on real machines (journal/measurements/scale-0.2.0.md), whose costs
// were 1.8 times those of run_dense_sections.
void run_fast_start(Simulation& simulation) {
  constexpr size_t kFastStartNodeCountPerCore = 43;
  const CoreList cores = start_on_shared_cores(simulation, 330s, std::array{2.7, 1.8, 1.8, 1.8},
                                               kFastStartNodeCountPerCore);
  simulation.figures["core_load"] =
      measure_core_load(simulation, cores, [&] { simulation.run_for(3min); });
  simulation.figures["eviction_count"] = count_evictions(simulation);
  simulation.expect_that(count_evictions(simulation) == 0, "no node is evicted");
  check_lookups(simulation, measure_member_views(simulation, 2000));
}

// The first set-up of the test bed's section-storm, which had 24 hosts of 2 cores.
void run_fast_restart(Simulation& simulation) {
  constexpr size_t kSparseNodeCountPerCore = 10;
  constexpr Duration kActivationTimeout = 2min;
  start_on_shared_cores(simulation, 40s, std::array{1.0}, kSparseNodeCountPerCore,
                        kActivationTimeout);
  simulation.expect_that(count_evictions(simulation) == 0, "no node is evicted in the start");
  simulation.preload_chunks(2000);
  simulation.run_for(30s);
  for (NodeMachine& node : simulation.nodes) node.kill_process();
  simulation.run_for(10s);
  StartRecorder recorder(simulation, 30s);
  simulation.expect_that(simulation.run_until([&] { return recorder.advance_nodes(); },
                                              30s + kActivationTimeout, 250ms),
                         "all nodes are active within 2 minutes of the last restart");
  simulation.figures["restart_duration_s"] = summarize_values(recorder.get_durations_s());
  simulation.expect_that(count_evictions(simulation) == 0, "no node is evicted in the restart");
  simulation.verify_recovery();
}

// The test bed's saturated-cores: a quarter more nodes join, a tenth restart and some ports close,
// while the cores cannot keep up with the admissions.
void run_saturated_cores(Simulation& simulation) {
  constexpr size_t kSaturatedNodeCountPerCore = 50;
  simulation.start_network(30s);
  simulation.run_for(2min);
  const size_t node_count = simulation.nodes.size();
  const NodeList joiners = simulation.add_nodes(node_count / 7, node_count / 9);
  NodeList nodes = simulation.list_nodes([](const NodeMachine&) { return true; });
  for (NodeMachine* node : simulation.list_bootstrap_nodes()) std::erase(nodes, node);
  const CoreList cores =
      share_cores(simulation.world, nodes, std::array{3.0}, kSaturatedNodeCountPerCore);
  simulation.workload = {.uploads_per_second = 0.5};
  simulation.figures["core_load"] = measure_core_load(simulation, cores, [&] {
    simulation.start_nodes(joiners, 30s);
    const NodeList restarted = simulation.draw_responsive_nodes(node_count / 10);
    for (NodeMachine* node : restarted) node->kill_process();
    simulation.start_nodes(restarted, 30s);
    for (NodeMachine* node :
         simulation.draw_responsive_nodes(node_count / 20, &NodeMachine::is_dialable))
      node->host.firewall = sim::Firewall::kDrop;
    simulation.run_for(10min);
  });
  simulation.verify_recovery();
}

// The start of the test bed's slow-nodes-fail: a quarter of the nodes have satellite links.
void run_distant_start(Simulation& simulation) {
  const NodeList bootstrap_nodes = simulation.list_bootstrap_nodes();
  for (NodeMachine& node : simulation.nodes) {
    if (std::ranges::count(bootstrap_nodes, &node) == 0 && node.host.index % 4 == 0)
      node.host.link.latency = 500ms + simulation.get_random().generate_below(250) * 1ms;
  }
  start_on_shared_cores(simulation, 8s, std::array{0.2}, 10, 2min);
  simulation.expect_that(count_evictions(simulation) == 0, "no node is evicted");
}

void use_four_sections(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.section_depth = 2;
}

void use_full_sections(FleetOptions& options, Random& /*random*/) {
  constexpr size_t kSectionSize = 470;
  const size_t node_count = options.dialable_count + options.undialable_count;
  options.world.parameters.section_depth =
      static_cast<int>(std::bit_width(node_count / (2 * kSectionSize)));
  options.client_count = 1 + node_count / 30;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"shared-cores", "30,000 nodes start, with 50 on each slow core", run_shared_cores, 20'000,
     20'000},
    {"shared-core-storm", "7.5% of the nodes die on shared cores that are 60 to 90% busy",
     run_shared_core_storm, 667, 667},
    {"dense-sections", "a start and a storm in sections of 470, with 45 nodes on each slow core",
     run_dense_sections, 314, 314, use_full_sections},
    {"fast-start", "a section of 470 starts within 330 s, with 43 nodes on each slower core",
     run_fast_start, 314, 314, use_full_sections},
    {"fast-restart",
     "a section of 470 starts within 40 s and restarts within 30 s, with 10 nodes on each core",
     run_fast_restart, 314, 314, use_full_sections},
    {"distant-start", "240 nodes start together, a quarter of them on satellite links",
     run_distant_start, 160, 160, use_four_sections},
    {"saturated-cores", "joins, restarts and closing ports under uploads, on saturated cores",
     run_saturated_cores, 130, 130, use_full_sections},
});

}  // namespace

std::span<const Scenario> list_cpu_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
