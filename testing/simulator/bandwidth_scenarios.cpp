// Repair when the links are the limit, compared with the least time that they allow.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "testing/simulator/figures.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/repair_bound.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kDialableCount = 160;
constexpr size_t kShortDialableCount = 200;
constexpr size_t kChunkCountPerNode = 1000;  // Before replication.
constexpr double kCallsPerSecondPerNode = 0.005;
constexpr Duration kSampleInterval = 5s;
constexpr Duration kTimeout = 24h;

std::vector<MissingReplica> list_missing_replicas(const Simulation& simulation,
                                                  std::span<const ChunkAddress> addresses) {
  std::vector<MissingReplica> missing;
  for (const ChunkAddress& address : addresses) {
    NodeList sources = simulation.get_truth().get_holders(address);
    std::erase_if(sources, [&](const NodeMachine* node) { return !node->has_replica(address); });
    for (const NodeMachine* member : simulation.get_truth().get_group(address)) {
      if (!member->has_replica(address) && !sources.empty()) {
        missing.push_back({address, member, sources});
      }
    }
  }
  return missing;
}

// The seconds at which each chunk gets its first new copy, by the number of its surviving copies.
using FirstCopyTimes = std::map<size_t, std::vector<double>>;

// Returns the times of a planner that sends the first copies strictly in order of fewest copies,
// each from the holder that would finish it first.
FirstCopyTimes plan_first_copies(std::vector<MissingReplica> missing, size_t host_count) {
  std::ranges::sort(missing, {}, [](const MissingReplica& replica) {
    return std::pair(replica.sources.size(), replica.address);
  });
  std::vector<double> send_s(host_count);
  const auto get_finish_s = [&](const NodeMachine* node) {
    return send_s[node->host.index] + get_transfer_s(node);
  };
  FirstCopyTimes times;
  std::set<ChunkAddress> copied_addresses;
  for (const MissingReplica& replica : missing) {
    if (!copied_addresses.insert(replica.address).second) continue;
    const NodeMachine* sender = std::ranges::min(replica.sources, {}, get_finish_s);
    send_s[sender->host.index] = get_finish_s(sender);
    times[replica.sources.size()].push_back(send_s[sender->host.index]);
  }
  return times;
}

// Runs until all replicas exist.
FirstCopyTimes time_first_copies(Simulation& simulation, std::vector<MissingReplica> missing) {
  const TimePoint start_time = simulation.world.get_time();
  FirstCopyTimes seconds_by_copy_count;
  std::set<ChunkAddress> copied_addresses;
  const auto record_if_stored = [&](const MissingReplica& replica) {
    if (!replica.receiver->has_replica(replica.address)) return false;
    if (copied_addresses.insert(replica.address).second) {
      seconds_by_copy_count[replica.sources.size()].push_back(
          to_seconds(simulation.world.get_time() - start_time));
    }
    return true;
  };
  const auto is_repaired = [&] {
    std::erase_if(missing, record_if_stored);
    log_progress(missing);
    return missing.empty();
  };
  simulation.expect_that(simulation.run_until(is_repaired, kTimeout, kSampleInterval),
                         "repair ends");
  return seconds_by_copy_count;
}

// Rare chunks whose few holders have slow uplinks finish late under any schedule. So a median may
// exceed the next one by as much as it does in `planned`, and by no more.
void check_repair_order(Simulation& simulation, const FirstCopyTimes& measured,
                        const FirstCopyTimes& planned) {
  double previous_median_s = 0;
  double previous_planned_median_s = 0;
  for (const auto& [copy_count, seconds] : measured) {
    Json& summary = simulation.figures["first_new_copy_s"][std::to_string(copy_count)];
    summary = summarize_values(seconds);
    const double median_s = summary["p50"];
    const double planned_median_s = summarize_values(planned.at(copy_count))["p50"];
    summary["planned_p50"] = planned_median_s;
    const double planned_inversion_s = std::max(previous_planned_median_s - planned_median_s, 0.0);
    // With one position, distant groups share no link, so nothing orders their repairs.
    simulation.expect_that(previous_median_s - median_s <= planned_inversion_s ||
                               simulation.get_parameters().position_count == 1,
                           "chunks with fewer copies are repaired earlier");
    previous_median_s = median_s;
    previous_planned_median_s = planned_median_s;
  }
}

Json summarize_stored_chunks(Simulation& simulation) {
  std::vector<double> chunk_counts;
  for (const NodeMachine* node : simulation.list_nodes(&NodeMachine::is_responsive)) {
    chunk_counts.push_back(static_cast<double>(node->host.disk.content.replicas.size()));
  }
  return summarize_values(std::move(chunk_counts));
}

void measure_repair(Simulation& simulation, double dropped_fraction) {
  simulation.start_network();
  simulation.run_for(1min);
  const size_t node_count = simulation.list_nodes(&NodeMachine::is_responsive).size();
  simulation.preload_chunks(node_count * kChunkCountPerNode);
  const std::vector<ChunkAddress> addresses = simulation.checker.get_saved_addresses();
  Json& figures = simulation.figures;
  figures["stored_chunks_per_node"] = summarize_stored_chunks(simulation);
  const double call_rate = kCallsPerSecondPerNode * static_cast<double>(node_count);
  simulation.workload = {call_rate, call_rate};

  for (NodeMachine* node : simulation.draw_responsive_nodes(
           static_cast<size_t>(dropped_fraction * static_cast<double>(node_count)))) {
    node->cut_power();
  }
  // check_events would remove the relayed nodes that are about to replace their relays from the
  // groups, and their substitutes never get those copies.
  const std::vector<MissingReplica> missing = list_missing_replicas(simulation, addresses);
  simulation.checker.check_events();
  const TimePoint start_time = simulation.world.get_time();
  const size_t host_count = simulation.world.get_network().get_hosts().size();
  const double bound_s = compute_bound_s(simulation, missing);
  spdlog::info("{} replicas are missing; the bound is {:.0f} s", missing.size(), bound_s);
  check_repair_order(simulation, time_first_copies(simulation, missing),
                     plan_first_copies(missing, host_count));
  const double repair_s = to_seconds(simulation.world.get_time() - start_time);
  figures["missing_replica_count"] = missing.size();
  figures["lost_chunk_count"] = simulation.get_truth().get_lost_count();
  figures["bound_s"] = bound_s;
  figures["repair_s"] = repair_s;
  check_repair_time(simulation, repair_s, bound_s);
  simulation.expect_that(repair_s <= 1.5 * bound_s,
                         "repair takes at most 1.5 times the bandwidth bound");
  simulation.checker.check_repair_traffic();
  simulation.workload = {};
  simulation.wait_for_clients();
}

void run_bandwidth_bound(Simulation& simulation) { measure_repair(simulation, 0.25); }

void run_short_repair(Simulation& simulation) {
  measure_repair(simulation, 0.15);
  // A median does not show that a minority of the rarest chunks comes last.
  std::vector<double> mean_waits_s;
  for (const Json& summary : simulation.figures["first_new_copy_s"]) {
    mean_waits_s.push_back(summary["mean"]);
  }
  simulation.expect_that(std::ranges::is_sorted(mean_waits_s),
                         "the mean wait grows with the number of copies");
}

// Measures the repair after the kills that have just happened, without a workload.
void measure_idle_repair(Simulation& simulation) {
  simulation.checker.check_events();
  const auto missing = list_missing_replicas(simulation, simulation.checker.get_saved_addresses());
  const double bound_s = compute_bound_s(simulation, missing);
  // `missing` gives only the bound: it ignores relayed nodes that are about to replace their
  // relays.
  const double repair_s = to_seconds(simulation.wait_for_repair());
  simulation.figures.update(
      {{"missing_replica_count", missing.size()}, {"bound_s", bound_s}, {"repair_s", repair_s}});
  check_repair_time(simulation, repair_s, bound_s);
  simulation.checker.check_repair_traffic();
}

// The test bed's scenarios of the same names run the next two on real processes.
void run_slow_downlinks(Simulation& simulation) {
  constexpr size_t kSurvivorCount = 27;
  const std::array links = {make_link(0.5, 1.5), make_link(2, 10), make_link(10, 30)};
  simulation.start_network();
  simulation.run_for(2min);
  simulation.preload_chunks(2000);
  for (size_t index = 0; index < simulation.nodes.size(); ++index) {
    simulation.nodes[index].host.link = links.at(index % links.size());
    simulation.nodes[index].host.link.latency = 20ms;
    if (index >= kSurvivorCount) simulation.nodes[index].kill_process();
  }
  measure_idle_repair(simulation);
}

void run_section_storm(Simulation& simulation) {
  constexpr double kRateFactor = 0.105;
  simulation.start_network(40s);
  simulation.run_for(4min);
  simulation.preload_chunks(71'500);
  for (NodeMachine& node : simulation.nodes) {
    node.host.link = draw_test_bed_link(simulation.get_random());
    node.host.link.up_bytes_per_second *= kRateFactor;
    node.host.link.down_bytes_per_second *= kRateFactor;
  }
  for (NodeMachine* node : simulation.draw_responsive_nodes(simulation.nodes.size() / 5)) {
    node->kill_process();
  }
  measure_idle_repair(simulation);
}

template <size_t PositionCount, size_t StandbyCount>
void use_placement(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.position_count = PositionCount;
  options.world.parameters.standby_count = StandbyCount;
  // The refill of standbys is not part of the measured repair, however long that takes.
  options.world.parameters.standby_refill_delay = kTimeout;
  options.node_link = make_link(10, 50);
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"bandwidth", "a quarter of the nodes drop at once, with large stores on uplinks of 10 Mbit/s",
     run_bandwidth_bound, kDialableCount, kDialableCount, use_placement<16, 2>},
    {"bandwidth-16-0", "the same with 16 positions and no standbys", run_bandwidth_bound,
     kDialableCount, kDialableCount, use_placement<16, 0>},
    {"bandwidth-1-2", "the same with 1 position and 2 standbys", run_bandwidth_bound,
     kDialableCount, kDialableCount, use_placement<1, 2>},
    {"bandwidth-1-0", "the same with 1 position and no standbys", run_bandwidth_bound,
     kDialableCount, kDialableCount, use_placement<1, 0>},
    {"bandwidth-mixed", "the default placement on mixed home links", run_bandwidth_bound,
     kDialableCount, kDialableCount},
    {"bandwidth-short", "15% of 200 nodes drop, on uplinks of 10 Mbit/s", run_short_repair,
     kShortDialableCount, kShortDialableCount, use_placement<16, 2>},
    {"bandwidth-short-mixed", "the same on mixed home links", run_short_repair, kShortDialableCount,
     kShortDialableCount},
    {"slow-downlinks", "12 of 39 nodes die; a third of the others have downlinks of 1.5 Mbit/s",
     run_slow_downlinks, 39, 39,
     [](FleetOptions& options, Random&) { options.undialable_count = 0; }},
    {"section-storm", "a fifth of a section of 470 die; links have a tenth of their rates",
     run_section_storm, 314, 314,
     [](FleetOptions& options, Random&) { options.world.parameters.section_depth = 0; }},
});

}  // namespace

std::span<const Scenario> list_bandwidth_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
