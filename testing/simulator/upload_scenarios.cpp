// The share of its link that each upload reaches, on the networks of the test bed's link scenarios.

#include <spdlog/spdlog.h>

#include <cmath>

#include "testing/cluster/file_transfer.hpp"
#include "testing/cluster/nat_limited_transport.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

using sim::CongestionControl;

constexpr double kBytesPerMbit = 125'000;
constexpr double kMinFiberRate = 100 * kBytesPerMbit;
constexpr Duration kStepDuration = 20ms;
constexpr Duration kSampleInterval = 5s;

struct UploadPlan {
  double up_mbit_per_second;
  double down_mbit_per_second = up_mbit_per_second;
  size_t chunk_count;
  Duration start_delay{};
  Duration latency = 10ms;
  double loss_fraction = 0.0005;
  Duration queue_limit = 100ms;
  CongestionControl algorithm = CongestionControl::kReno;
};

struct Upload {
  UploadPlan plan;
  const sim::Host& host;
  std::unique_ptr<sim::ClientProcess> process;
  sim::VariantChoices variants{};
  std::optional<Task<Result<std::vector<sim::UploadedChunk>>>> task{};
  std::vector<Duration> queue_delays{};  // One for each step while the task ran.
};

// By the time after the start of the first upload.
using FaultSchedule = std::multimap<Duration, std::function<void()>>;

void draw_links(Simulation& simulation, CongestionControl algorithm) {
  for (NodeMachine& node : simulation.nodes) {
    node.host.observer = nullptr;  // The checker does not know these clients' chunks.
    node.host.link = draw_test_bed_link(simulation.get_random());
    node.host.link.congestion_control = algorithm;
    node.host.link.has_fair_queueing = false;
  }
}

// A client with a cold peer cache, behind a home router.
Upload create_upload(Simulation& simulation, const UploadPlan& plan) {
  sim::Link link = make_link(plan.up_mbit_per_second, plan.down_mbit_per_second);
  link.latency = plan.latency;
  link.loss_fraction = plan.loss_fraction;
  link.congestion_control = plan.algorithm;
  link.queue_limit = plan.queue_limit;
  link.has_fair_queueing = false;
  const sim::User user = simulation.cluster.add_user(link);
  const auto add_nat = [](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<sim::NatLimitedTransport>(context.loop, context.transport,
                                                      sim::NatLimits::make_for_client());
  };
  return {plan, user.host, simulation.cluster.start_client(user, {}, add_nat)};
}

Json summarize_upload(Upload& upload) {
  const double seconds = to_seconds(kStepDuration * upload.queue_delays.size());
  const ClientStatistics client = upload.process->client.get_statistics();
  const TransportStatistics transport = upload.process->context.transport.get_statistics();
  const auto byte_count = static_cast<double>(client.saved_bytes);
  std::ranges::sort(upload.queue_delays);
  return {{"mbit_per_s", upload.plan.up_mbit_per_second},
          {"duration_s", seconds},
          {"link_share", byte_count / seconds / upload.host.link.up_bytes_per_second},
          {"payload_ratio", static_cast<double>(transport.sent_payload_bytes) / byte_count},
          {"queue_p95_ms", upload.queue_delays.at(upload.queue_delays.size() * 95 / 100) / 1ms},
          {"dial_count", transport.dial_count},
          {"hedge_count", client.hedge_count},
          {"retry_count", client.retry_count}};
}

void run_uploads(Simulation& simulation, const std::vector<UploadPlan>& plans,
                 FaultSchedule faults = {}) {
  std::deque<Upload> uploads;
  for (const UploadPlan& plan : plans) uploads.push_back(create_upload(simulation, plan));
  for (const NodeMachine& node : simulation.nodes) {
    spdlog::debug("node {:.4} at {} sends {:.0f} Mbit/s, and is {}", node.identity.id.to_hex(),
                  node.host.address.to_text(), node.host.link.up_bytes_per_second / kBytesPerMbit,
                  node.is_dialable() ? "dialable" : "relayed");
  }
  const auto is_done = [](const Upload& upload) { return upload.task && upload.task->is_done(); };
  uint64_t sampled_bytes = 0;
  for (Duration time{}; !std::ranges::all_of(uploads, is_done); time += kStepDuration) {
    for (; !faults.empty() && faults.begin()->first <= time; faults.erase(faults.begin()))
      faults.begin()->second();
    uint64_t saved_bytes = 0;
    for (Upload& upload : uploads) {
      sim::ClientProcess& process = *upload.process;
      saved_bytes += process.client.get_statistics().saved_bytes;
      if (time < upload.plan.start_delay || is_done(upload)) continue;
      if (!upload.task) {
        const sim::TestFile file{std::to_string(simulation.create_content_id()),
                                 upload.plan.chunk_count};
        upload.task = sim::upload_file(process.context.loop, process.client, file, upload.variants);
        upload.task->start();
      }
      upload.queue_delays.push_back(std::clamp<Duration>(
          upload.host.uplink_free_time - simulation.world.get_time(), 0s, upload.plan.queue_limit));
    }
    if (time > 0s && time % kSampleInterval == 0s) {
      simulation.figures["saved_mbit_per_s"].push_back(
          std::lround(static_cast<double>(saved_bytes - std::exchange(sampled_bytes, saved_bytes)) /
                      kBytesPerMbit / to_seconds(kSampleInterval)));
    }
    simulation.world.run_for(kStepDuration);
  }
  for (Upload& upload : uploads) {
    const auto result = upload.task->await_resume();
    simulation.expect_that(result.has_value(),
                           "the upload succeeds: " + (result ? "" : result.error().message));
    simulation.figures["put"].push_back(summarize_upload(upload));
  }
}

void run_on_new_network(Simulation& simulation, const std::vector<UploadPlan>& plans,
                        CongestionControl node_algorithm = CongestionControl::kReno) {
  draw_links(simulation, node_algorithm);
  simulation.start_network(30s);
  run_uploads(simulation, plans);
}

template <int MbitPerSecond, size_t ChunkCount,
          CongestionControl NodeAlgorithm = CongestionControl::kReno>
void run_one_upload(Simulation& simulation) {
  run_on_new_network(simulation, {{.up_mbit_per_second = MbitPerSecond, .chunk_count = ChunkCount}},
                     NodeAlgorithm);
}

void run_weak_section(Simulation& simulation) {
  draw_links(simulation, CongestionControl::kReno);
  const auto section = AddressRange::from_prefix(0, simulation.get_parameters().section_depth);
  for (size_t fiber_count = 0; NodeMachine & node : simulation.nodes) {
    double& rate = node.host.link.up_bytes_per_second;
    if (section.contains(node.identity.id.get_prefix()) && node.is_dialable() &&
        rate >= kMinFiberRate && ++fiber_count > 2) {
      rate /= 10;
    }
  }
  simulation.start_network(30s);
  run_uploads(simulation, {{.up_mbit_per_second = 300, .chunk_count = 3072}});
}

void run_wireless_uploads(Simulation& simulation) {
  run_on_new_network(simulation, {{10, 50, 107, 0s, 20ms, 0.02},
                                  {20, 80, 215, 0s, 20ms, 0.02},
                                  {40, 150, 429, 0s, 20ms, 0.02}});
}

void run_satellite_uploads(Simulation& simulation) {
  run_on_new_network(simulation, {{10, 50, 107, 0s, 275ms, 0.0005, 600ms},
                                  {40, 150, 429, 0s, 275ms, 0.0005, 600ms}});
}

void run_slow_uploads(Simulation& simulation) {
  run_on_new_network(simulation, {{0.5, 4, 16},
                                  {1, 8, 16},
                                  {5, 30, 54},
                                  {20, 100, 215},
                                  {20, 100, 215, 0s, 10ms, 0.0005, 500ms}});
}

void run_short_uploads(Simulation& simulation) {
  std::vector<UploadPlan> plans(16, {.up_mbit_per_second = 100, .chunk_count = 32});
  for (UploadPlan& plan : plans)
    plan.start_delay = from_seconds(80 * simulation.get_random().generate_fraction());
  run_on_new_network(simulation, plans);
}

// Each victim fails at a random time within `spread`, after the first 5 s.
FaultSchedule plan_failures(Simulation& simulation, size_t victim_count, Duration spread) {
  const std::array<std::function<void(NodeMachine*)>, 3> kinds{
      &NodeMachine::kill_process, &NodeMachine::cut_power,
      [](NodeMachine* node) { node->host.loop.set_paused(true); }};
  FaultSchedule faults;
  const NodeList bootstrap_nodes = simulation.list_bootstrap_nodes();
  const auto is_volunteer = [&](const NodeMachine& node) {
    return std::ranges::count(bootstrap_nodes, &node) == 0;
  };
  for (NodeMachine* victim : simulation.draw_responsive_nodes(victim_count, is_volunteer)) {
    const double delay_s = to_seconds(spread) * simulation.get_random().generate_fraction();
    faults.emplace(5s + from_seconds(delay_s),
                   std::bind_front(kinds.at(faults.size() % kinds.size()), victim));
  }
  return faults;
}

void run_evening(Simulation& simulation) {
  draw_links(simulation, CongestionControl::kReno);
  simulation.start_network(30s);
  run_uploads(simulation, {{20, 100, 215}, {100, 100, 1073}},
              plan_failures(simulation, simulation.nodes.size() / 3, 80s));
}

void run_storm(Simulation& simulation) {
  draw_links(simulation, CongestionControl::kBbr);
  simulation.start_network(30s);
  const UploadPlan plan{.up_mbit_per_second = 20,
                        .down_mbit_per_second = 100,
                        .chunk_count = 150,
                        .algorithm = CongestionControl::kBbr};
  run_uploads(simulation, std::vector(30, plan),
              plan_failures(simulation, simulation.nodes.size() * 3 / 40, 45s));
}

void use_four_sections(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.section_depth = std::max(options.world.parameters.section_depth, 2);
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"put-100", "1 GiB at 100 Mbit/s, under Reno", run_one_upload<100, 1024>, 100, 100,
     use_four_sections},
    {"put-300", "3 GiB at 300 Mbit/s", run_one_upload<300, 3072>, 100, 100, use_four_sections},
    {"put-300-bbr", "the same with BBR on the nodes",
     run_one_upload<300, 3072, CongestionControl::kBbr>, 100, 100, use_four_sections},
    {"put-weak-section", "the same under Reno, with only two dialable fiber nodes in one section",
     run_weak_section, 100, 100, use_four_sections},
    {"put-wireless", "90 s at 10 to 40 Mbit/s, with 2% loss", run_wireless_uploads, 100, 100,
     use_four_sections},
    {"put-satellite", "90 s at 10 and 40 Mbit/s, with a round trip of 600 ms",
     run_satellite_uploads, 100, 100, use_four_sections},
    {"put-slow", "uploads at 0.5 to 20 Mbit/s, the last behind a queue of 500 ms", run_slow_uploads,
     100, 100, use_four_sections},
    {"put-short", "16 uploads of 32 MiB at 100 Mbit/s", run_short_uploads, 100, 100,
     use_four_sections},
    {"put-evening", "90 s at 20 and 100 Mbit/s, while a third of the nodes stop", run_evening, 100,
     100, use_four_sections},
    {"put-storm", "30 uploads of a minute under BBR, while 7.5% of the nodes stop", run_storm, 200,
     200},
    {"put-gigabit-150", "3 GB at 1 Gbit/s on 150 nodes", run_one_upload<1000, 2861>, 100, 100,
     use_four_sections},
    {"put-gigabit", "10 GB at 1 Gbit/s on 3,000 nodes, under Reno", run_one_upload<1000, 9537>,
     2000, 2000},
});

}  // namespace

std::span<const Scenario> list_upload_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
