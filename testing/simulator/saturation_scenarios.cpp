// How much of the nodes' uplinks forwarding uses when clients offer more, and how clients share it.

#include <cmath>

#include "testing/cluster/file_transfer.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

constexpr double kBytesPerMbit = 125'000;
constexpr size_t kEndlessChunkCount = 4096;
constexpr size_t kClipChunkCount = 5;
constexpr Duration kWarmUpDuration = 60s;
constexpr size_t kWindowSeconds = 90;
// A node with a faster uplink is reported as fiber.
constexpr double kMinFiberRate = 20 * kBytesPerMbit;

// In Mbit/s.
struct RateRange {
  double draw_rate(Random& random) const {
    return kBytesPerMbit * std::lerp(min_rate, max_rate, random.generate_fraction());
  }

  double min_rate;
  double max_rate;
};

struct ClientClass {
  size_t client_count;
  double up_mbit_per_second;
};

struct Upload {
  Upload(Simulation& simulation, double up_mbit_per_second, size_t chunk_count)
      : link_rate(up_mbit_per_second * kBytesPerMbit) {
    sim::Link link = make_link(up_mbit_per_second, 100);
    link.latency = 10ms;
    link.loss_fraction = 0.0005;
    link.congestion_control = sim::CongestionControl::kReno;
    link.has_fair_queueing = false;
    process = simulation.cluster.start_client(simulation.cluster.add_user(link));
    const sim::TestFile file{std::to_string(simulation.create_content_id()), chunk_count};
    task = sim::upload_file(process->context.loop, process->client, file, variants);
  }

  double get_saved_bytes() const {
    return static_cast<double>(process->client.get_statistics().saved_bytes);
  }

  double link_rate;
  std::unique_ptr<sim::ClientProcess> process;
  sim::VariantChoices variants;
  Task<Result<std::vector<sim::UploadedChunk>>> task;
  double saved_rate = 0;  // In the measured window.
};

std::string get_class_name(const NodeMachine& node) {
  return fmt::format("{}_{}", node.is_dialable() ? "dialable" : "relayed",
                     node.host.link.up_bytes_per_second >= kMinFiberRate ? "fiber" : "slow");
}

// Returns the byte counters of all nodes, and the sent bytes of each class.
std::map<std::string, double> sum_counters(Simulation& simulation) {
  std::map<std::string, double> sums;
  for (const NodeMachine& node : simulation.nodes) {
    const NodeStatus status = node.get_node().get_status();
    sums[get_class_name(node)] += static_cast<double>(status.transport.sent_bytes);
    sums["stored"] += static_cast<double>(status.usage.stored_bytes);
    sums["sent"] += static_cast<double>(status.transport.sent_payload_bytes);
    sums["relayed"] += static_cast<double>(status.routing.relayed_payload_bytes);
    sums["repaired"] += static_cast<double>(status.replication.counters.repaired_bytes);
    sums["duplicate"] += static_cast<double>(status.replication.counters.duplicate_bytes);
  }
  return sums;
}

// `uploads` is sorted by link_rate.
void report_fairness(Simulation& simulation, const std::deque<Upload>& uploads, double total_rate) {
  double share_sum = 0;
  double square_sum = 0;
  double fair_rate = 0;
  for (size_t index = 0; index < uploads.size(); ++index) {
    fair_rate = std::min(uploads[index].link_rate,
                         total_rate / static_cast<double>(uploads.size() - index));
    total_rate -= fair_rate;
    const double share = uploads[index].saved_rate / fair_rate;
    share_sum += share;
    square_sum += share * share;
  }
  simulation.figures["jain_index"] =
      share_sum * share_sum / square_sum / static_cast<double>(uploads.size());
  simulation.figures["clip_fair_s"] = kClipChunkCount * kMaxChunkSize / fair_rate;
}

void report_uplinks(Simulation& simulation, const std::map<std::string, double>& old_sums,
                    double saved_rate) {
  std::map<std::string, double> rates = sum_counters(simulation);
  for (auto& [name, rate] : rates) rate = (rate - old_sums.at(name)) / kWindowSeconds;
  std::map<std::string, double> capacities;
  double capacity = 0;
  for (const NodeMachine& node : simulation.nodes) {
    capacities[get_class_name(node)] += node.host.link.up_bytes_per_second;
    capacity += node.host.link.up_bytes_per_second;
  }
  const auto copy_count = static_cast<double>(simulation.get_parameters().get_copy_count());
  const double bound = capacity / (copy_count - 1);
  simulation.figures["saved_share_of_bound"] = saved_rate / bound;
  simulation.figures["stored_share_of_bound"] = rates["stored"] / copy_count / bound;
  for (const auto& [name, rate] : rates) {
    if (capacities.contains(name)) {
      simulation.figures["uplink_use"][name] = rate / capacities[name];
    } else {
      simulation.figures["bytes_per_saved_byte"][name] = rate / saved_rate;
    }
  }
}

// Of every `fiber_period` nodes, one has fiber. With 0, none has.
void run_saturation(Simulation& simulation, size_t fiber_period,
                    const std::vector<ClientClass>& classes) {
  Random& random = simulation.get_random();
  for (size_t index = 0; NodeMachine & node : simulation.nodes) {
    const bool is_fiber = fiber_period > 0 && ++index % fiber_period == 0;
    sim::Link& link = node.host.link;
    node.host.observer = nullptr;  // The checker does not know these clients' chunks.
    link.up_bytes_per_second = (is_fiber ? RateRange{40, 60} : RateRange{3, 8}).draw_rate(random);
    link.down_bytes_per_second =
        (is_fiber ? RateRange{500, 1000} : RateRange{30, 100}).draw_rate(random);
    link.queue_limit = is_fiber ? 100ms : 250ms;
    link.congestion_control = sim::CongestionControl::kReno;
    link.has_fair_queueing = false;
  }
  simulation.start_network(30s);
  std::deque<Upload> uploads;
  for (const auto& [client_count, up_mbit_per_second] : classes) {
    for (size_t index = 0; index < client_count; ++index)
      uploads.emplace_back(simulation, up_mbit_per_second, kEndlessChunkCount);
  }
  Upload clip(simulation, 20, kClipChunkCount);
  for (Upload& upload : uploads) upload.task.start();
  simulation.world.run_for(kWarmUpDuration);

  const std::map<std::string, double> old_sums = sum_counters(simulation);
  for (Upload& upload : uploads) upload.saved_rate = -upload.get_saved_bytes() / kWindowSeconds;
  clip.task.start();
  size_t clip_seconds = 0;
  for (size_t second = 0; second < kWindowSeconds; ++second) {
    if (!clip.task.is_done()) ++clip_seconds;
    simulation.world.run_for(1s);
  }
  double saved_rate = 0;
  for (Upload& upload : uploads) {
    simulation.expect_that(!upload.task.is_done(), "no upload fails");
    upload.saved_rate += upload.get_saved_bytes() / kWindowSeconds;
    saved_rate += upload.saved_rate;
  }
  simulation.figures["clip_s"] = clip.task.is_done() ? Json(clip_seconds) : Json();
  report_fairness(simulation, uploads, saved_rate);
  report_uplinks(simulation, old_sums, saved_rate + clip.get_saved_bytes() / kWindowSeconds);
}

void run_slow_nodes(Simulation& simulation) {
  run_saturation(simulation, 0, {{24, 2}, {20, 5}, {10, 20}, {2, 100}});
}

void run_mixed_nodes(Simulation& simulation) {
  run_saturation(simulation, 3, {{10, 20}, {2, 100}});
}

void make_half_undialable(FleetOptions& options, Random& /*random*/) {
  options.undialable_count = options.dialable_count;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"saturation-6x", "56 clients offer six times what uplinks of 3 to 8 Mbit/s can forward",
     run_slow_nodes, 67, 67},
    {"saturation-6x-half", "the same with half of the nodes undialable", run_slow_nodes, 50, 50,
     make_half_undialable},
    {"saturation-mixed", "12 clients saturate nodes of which a third has four fifths of the uplink",
     run_mixed_nodes, 32, 32},
    {"saturation-mixed-half", "the same with half of the nodes undialable", run_mixed_nodes, 24, 24,
     make_half_undialable},
});

}  // namespace

std::span<const Scenario> list_saturation_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
