// The share of a large read that relays carry, and the time that a node needs to replace them.
#include <spdlog/spdlog.h>

#include "testing/cluster/file_transfer.hpp"
#include "testing/cluster/nat_limited_transport.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr size_t kChunkCount = 20'000;
constexpr double kMaxRelayedShare = 0.05;

struct NodeTotals {
  uint64_t relayed_bytes = 0;
  uint64_t undialable_sent_bytes = 0;
  uint64_t dial_count = 0;
};

NodeTotals sum_node_totals(Simulation& simulation) {
  NodeTotals totals;
  for (const NodeMachine& node : simulation.nodes) {
    const NodeStatus status = node.get_node().get_status();
    totals.relayed_bytes += status.routing.relayed_payload_bytes;
    totals.dial_count += status.transport.dial_count;
    if (!node.is_dialable()) totals.undialable_sent_bytes += status.transport.sent_payload_bytes;
  }
  return totals;
}

// Reads all chunks with a new client on a link of 1 Gbit/s, and returns the relayed share.
double measure_read(Simulation& simulation, const char* name, sim::NatLimits limits) {
  sim::Link link = make_link(1000, 1000);
  link.congestion_control = sim::CongestionControl::kBbr;
  const auto process = simulation.cluster.start_client(
      simulation.cluster.add_user(link), {}, [&](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<sim::NatLimitedTransport>(context.loop, context.transport, limits);
      });
  auto& router = static_cast<sim::NatLimitedTransport&>(*process->transport);
  const auto& saved_addresses = simulation.checker.get_saved_addresses();
  std::vector<ChunkAddress> addresses(saved_addresses.begin(), saved_addresses.end());
  std::ranges::shuffle(addresses, simulation.get_random());

  const NodeTotals before = sum_node_totals(simulation);
  auto download = sim::download_file(process->context.loop, process->client, std::move(addresses));
  download.start();
  int duration_s = 0;
  int full_table_s = 0;
  for (; !download.is_done(); ++duration_s) {
    simulation.world.run_for(1s);
    full_table_s += router.is_table_full() ? 1 : 0;
  }
  simulation.expect_that(download.await_resume().has_value(),
                         fmt::format("read {} succeeds", name));
  const NodeTotals after = sum_node_totals(simulation);
  const auto compute_share = [&](uint64_t NodeTotals::* bytes) {
    return static_cast<double>(after.*bytes - before.*bytes) / (kChunkCount * kMaxChunkSize);
  };
  simulation.figures[name] = {
      {"duration_s", duration_s},
      {"relayed_share", compute_share(&NodeTotals::relayed_bytes)},
      {"share_from_behind_nat", compute_share(&NodeTotals::undialable_sent_bytes)},
      {"client_dial_count", router.get_statistics().dial_count},
      {"node_dial_count", after.dial_count - before.dial_count},
      {"punched_connection_count", router.get_statistics().punched_connection_count},
      {"peak_nat_entry_count", router.get_peak_entry_count()},
      {"full_table_s", full_table_s}};
  spdlog::info("{}: {}", name, simulation.figures[name].dump());
  return compute_share(&NodeTotals::relayed_bytes);
}

void run_large_read(Simulation& simulation) {
  for (NodeMachine& node : simulation.nodes) {
    node.host.observer = nullptr;  // The checker cannot follow relayed payloads.
    node.host.link.congestion_control = sim::CongestionControl::kBbr;
  }
  simulation.start_network(1min);
  simulation.preload_chunks(kChunkCount);
  measure_read(simulation, "within_dial_budget", sim::NatLimits::make_for_client(4000));
  sim::NatLimits limits = sim::NatLimits::make_for_client();
  simulation.expect_that(measure_read(simulation, "default", limits) < kMaxRelayedShare,
                         "relays carry under 5% of a read with the default options");
  limits.table_size = 2000;
  limits.closed_entry_lifetime = kNatEntryLifetime;
  measure_read(simulation, "small_nat_table", limits);
}

// The reader sees 64 sections, as at full size. Smaller sections make the start cheaper.
void use_small_sections(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.section_depth =
      std::min(6, static_cast<int>(std::bit_width(options.dialable_count / 100)));
}

void run_dead_relays(Simulation& simulation) {
  constexpr Duration kMaxRecoveryDuration = 30s;
  simulation.start_network(30s);
  simulation.preload_chunks(500);
  simulation.run_for(draw_duration(simulation.get_random(), 1min, 2min));
  NodeList victims;
  const auto is_relayed = [](const NodeMachine& node) { return node.get_record()->is_relayed(); };
  NodeList subjects = simulation.draw_responsive_nodes(8, is_relayed);
  for (const NodeMachine* subject : subjects) {
    for (const RelayAddress& relay : subject->get_record()->route.relays)
      victims.push_back(simulation.find_node(relay.key));
  }
  std::ranges::copy(
      simulation.draw_responsive_nodes(
          simulation.nodes.size() / 8,
          [&](const NodeMachine& node) { return std::ranges::count(subjects, &node) == 0; }),
      std::back_inserter(victims));
  for (NodeMachine* victim : victims) victim->cut_power();
  const auto has_recovered = [&](const NodeMachine* node) {
    const RecordPtr record = node->get_record();
    return record->state == NodeState::kActive &&
           std::ranges::any_of(record->route.relays, [&](const RelayAddress& relay) {
             return simulation.find_node(relay.key)->is_alive();
           });
  };
  std::map<const NodeMachine*, Duration> durations;  // Until the end of the node's last outage.
  for (Duration time = 0s; time < 4min; time += 1s) {
    for (const NodeMachine* subject : subjects) {
      if (!has_recovered(subject)) durations[subject] = time + 1s;
    }
    simulation.run_for(1s);
  }
  for (const NodeMachine* subject : subjects) {
    simulation.figures["recovery_s"].push_back(durations[subject] / 1s);
    simulation.expect_that(durations[subject] <= kMaxRecoveryDuration,
                           subject->get_name() + " is active with a live relay within 30 s");
  }
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"large-read", "20 GiB are read from 7,500 nodes; measures relayed bytes and NAT entries",
     run_large_read, 5000, 5000, use_small_sections},
    {"dead-relays", "a quarter of the nodes lose power, among them all relays of eight nodes",
     run_dead_relays, 100, 100},
});

}  // namespace

std::span<const Scenario> list_relay_share_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
