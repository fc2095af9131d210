// Gigabit transfers on a large network in which many nodes answer seconds late.
#include <algorithm>
#include <cmath>

#include "testing/cluster/file_transfer.hpp"
#include "testing/cluster/nat_limited_transport.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr double kLinkBytesPerSecond = 125e6;
constexpr Duration kCalmDuration = 15s;
constexpr Duration kStormDuration = 60s;
// 7.5% of the nodes in 10 minutes.
constexpr double kKilledFractionPerSecond = 0.075 / 600;
constexpr size_t kReadChunkCount = 3800;  // 4 GB.

// A client with a cold cache and 1,000 Mbit/s.
struct FastClient {
  FastClient(Simulation& simulation, sim::NatLimits limits) {
    sim::Link link = make_link(1000, 1000);
    link.latency = 25ms;
    process = simulation.cluster.start_client(simulation.cluster.add_user(link), {},
                                              [&](NetworkContext context, const NodeIdentity&) {
                                                return std::make_unique<sim::NatLimitedTransport>(
                                                    context.loop, context.transport, limits);
                                              });
  }

  // Returns the time that the link needs for the chunks so far.
  double get_link_seconds() const {
    const ClientStatistics statistics = process->client.get_statistics();
    return static_cast<double>(statistics.saved_bytes + statistics.fetched_bytes) /
           kLinkBytesPerSecond;
  }

  Json summarize_costs() const {
    const ClientStatistics client = process->client.get_statistics();
    const TransportStatistics transport = process->context.transport.get_statistics();
    const auto divide = [&](uint64_t count) {
      return static_cast<double>(count) /
             static_cast<double>(client.saved_chunk_count + client.fetched_chunk_count);
    };
    return {{"dials", divide(transport.dial_count)},
            {"relayed_calls", divide(client.relayed_call_count)},
            {"retries", divide(client.retry_count)},
            {"hedges", divide(client.hedge_count)},
            {"copies", divide(transport.sent_payload_bytes + transport.received_payload_bytes) /
                           kMaxChunkSize}};
  }

  std::unique_ptr<sim::ClientProcess> process;
};

void run_with_kills(Simulation& simulation, Duration duration) {
  const Duration interval =
      from_seconds(1 / (kKilledFractionPerSecond * static_cast<double>(simulation.nodes.size())));
  for (; duration > 0s; duration -= interval) {
    simulation.draw_responsive_node().kill_process();
    simulation.world.run_for(std::min(interval, duration));
  }
}

// Their round trips take 1 to 10 s, and a dial three times as long.
void delay_nodes(Simulation& simulation, double fraction) {
  const auto count = static_cast<size_t>(fraction * static_cast<double>(simulation.nodes.size()));
  const NodeList bootstrap_nodes = simulation.list_bootstrap_nodes();
  for (NodeMachine* node : simulation.draw_responsive_nodes(count)) {
    if (std::ranges::count(bootstrap_nodes, node) > 0) continue;
    node->host.link.latency =
        from_seconds(0.5 * std::pow(10, simulation.get_random().generate_fraction()));
  }
}

void measure_read(Simulation& simulation, const std::string& name) {
  FastClient reader(simulation, {});
  const auto& addresses = simulation.checker.get_saved_addresses();
  auto read = sim::download_file(reader.process->context.loop, reader.process->client,
                                 {addresses.begin(), addresses.end()});
  const TimePoint start_time = simulation.world.get_time();
  const Result<> result = simulation.world.run_task(std::move(read));
  simulation.expect_that(result.has_value(), "the read succeeds");
  simulation.figures[name] = {{"duration_s", to_seconds(simulation.world.get_time() - start_time)},
                              {"per_chunk", reader.summarize_costs()}};
}

struct Upload {
  Upload(Simulation& simulation, std::string upload_name, sim::NatLimits limits)
      : name(std::move(upload_name)),
        client(simulation, limits),
        task(sim::upload_file(client.process->context.loop, client.process->client, {name, 76'000},
                              variants)) {
    task.start();
  }

  std::string name;
  FastClient client;
  sim::VariantChoices variants;
  Task<Result<std::vector<sim::UploadedChunk>>> task;
  double start_link_seconds = 0;
};

// Records, under `key`, the share of its link that each upload uses in the next `duration`.
void measure_uploads(Simulation& simulation, std::deque<Upload>& uploads, const char* key,
                     Duration duration) {
  for (Upload& upload : uploads) upload.start_link_seconds = upload.client.get_link_seconds();
  run_with_kills(simulation, duration);
  for (const Upload& upload : uploads) {
    simulation.expect_that(!upload.task.is_done(), "no upload fails");
    Json& figures = simulation.figures[upload.name];
    figures[key] =
        (upload.client.get_link_seconds() - upload.start_link_seconds) / to_seconds(duration);
    figures["per_chunk"] = upload.client.summarize_costs();
    figures["variant_count"] = upload.variants.size();
  }
}

void run_slow_nodes(Simulation& simulation, double slow_fraction) {
  for (NodeMachine& node : simulation.nodes) {
    node.host.observer = nullptr;  // The checker cannot follow relayed payloads.
    node.host.link.latency = 10ms + simulation.get_random().generate_below(80) * 1ms;
  }
  simulation.start_network(1min);
  simulation.preload_chunks(kReadChunkCount);
  std::deque<Upload> uploads;
  uploads.emplace_back(simulation, "relayed_upload", sim::NatLimits());
  uploads.emplace_back(simulation, "direct_upload", sim::NatLimits{512, 200'000});
  simulation.world.run_for(10s);
  measure_uploads(simulation, uploads, "calm_link_share", kCalmDuration);
  delay_nodes(simulation, slow_fraction);
  measure_uploads(simulation, uploads, "storm_link_share", kStormDuration);
  uploads.clear();
  measure_read(simulation, "read");
}

// Few positions make a large network cheap to simulate.
void adjust_options(FleetOptions& options, Random& /*random*/) {
  options.undialable_count = 0;
  options.world.parameters.position_count = 2;
  options.node_link = make_link(1000, 1000);
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"slow-tenth", "gigabit clients on 3,000 nodes, of which 10% answer 1 to 10 s late",
     [](Simulation& simulation) { run_slow_nodes(simulation, 0.1); }, 3000, 3000, adjust_options},
    {"slow-third", "the same with 30%",
     [](Simulation& simulation) { run_slow_nodes(simulation, 0.3); }, 3000, 3000, adjust_options},
});

}  // namespace

std::span<const Scenario> list_slow_node_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
