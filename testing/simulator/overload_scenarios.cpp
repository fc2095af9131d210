// The goodput of a network whose clients offer five times what the nodes' uplinks can forward.

#include <cmath>

#include "testing/cluster/file_transfer.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

// As in the test bed's scenario of the same name, per 150 holders.
constexpr double kNodeMbitPerSecond = 5;
constexpr double kClientMbitPerSecond = 20;
constexpr size_t kSteadyClientCount = 6;
constexpr size_t kClientCount = 32;
constexpr size_t kWindowSeconds = 30;
constexpr double kBytesPerMbit = 125'000;

struct Upload {
  std::unique_ptr<sim::ClientProcess> process;
  sim::TestFile file;
  sim::VariantChoices variants{};
  std::optional<Task<Result<std::vector<sim::UploadedChunk>>>> task{};
};

// The state at the start of one second.
struct Sample {
  double saved_mbit = 0;
  double offered_mbit_per_second = 0;
};

std::unique_ptr<sim::ClientProcess> start_client(Simulation& simulation) {
  sim::Link link = make_link(kClientMbitPerSecond, 100);
  link.latency = 10ms;
  link.congestion_control = sim::CongestionControl::kBbr;
  link.has_fair_queueing = false;
  return simulation.cluster.start_client(simulation.cluster.add_user(link));
}

Sample take_sample(const std::deque<Upload>& uploads) {
  Sample sample;
  for (const Upload& upload : uploads) {
    sample.saved_mbit +=
        static_cast<double>(upload.process->client.get_statistics().saved_bytes) / kBytesPerMbit;
    if (upload.task && !upload.task->is_done())
      sample.offered_mbit_per_second += kClientMbitPerSecond;
  }
  return sample;
}

// The windows and the definition of overload are those of the test bed's check P5.goodput.
void check_goodput(Simulation& simulation, const std::vector<Sample>& samples, double capacity) {
  double peak = 0;
  double worst = std::numeric_limits<double>::infinity();
  for (size_t begin = 0; begin + kWindowSeconds < samples.size(); ++begin) {
    const std::span window(&samples[begin], kWindowSeconds + 1);
    const double goodput = (window.back().saved_mbit - window.front().saved_mbit) / kWindowSeconds;
    if (begin % 10 == 0) simulation.figures["goodput_mbit_per_s"].push_back(std::lround(goodput));
    peak = std::max(peak, goodput);
    const auto offers_overload = [&](const Sample& sample) {
      return sample.offered_mbit_per_second >= 2 * capacity;
    };
    if (std::ranges::all_of(window, offers_overload) &&
        samples.back().saved_mbit - window.front().saved_mbit >= kWindowSeconds * capacity) {
      worst = std::min(worst, goodput);
    }
  }
  simulation.figures["duration_s"] = samples.size();
  simulation.figures["peak_share_of_capacity"] = peak / capacity;
  simulation.figures["worst_share_of_peak"] = worst / peak;
  simulation.expect_that(worst >= 0.8 * peak && worst <= peak,
                         "the worst overloaded window has 80% of the peak goodput");
}

void summarize_node_traffic(Simulation& simulation, const NodeList& holders, double saved_mbit) {
  std::map<std::string, uint64_t> byte_counts;
  for (const NodeMachine* node : holders) {
    const NodeStatus status = node->get_node().get_status();
    byte_counts[node->is_dialable() ? "dialable" : "relayed"] +=
        status.transport.sent_payload_bytes;
    byte_counts["as_relay"] += status.routing.relayed_payload_bytes;
  }
  for (const auto& [name, byte_count] : byte_counts) {
    simulation.figures["sent_copies_per_chunk"][name] =
        static_cast<double>(byte_count) / kBytesPerMbit / saved_mbit;
  }
}

template <bool HasDiskFaults>
void run_overload(Simulation& simulation) {
  for (NodeMachine& node : simulation.nodes) {
    node.host.observer = nullptr;  // The checker does not know these clients' chunks.
    node.host.link.up_bytes_per_second = kNodeMbitPerSecond * kBytesPerMbit;
    node.host.link.congestion_control = sim::CongestionControl::kBbr;
    node.host.link.has_fair_queueing = false;
  }
  simulation.start_network(30s);
  const NodeList holders = simulation.list_nodes(&NodeMachine::is_reachable);
  std::deque<Upload> uploads;
  std::vector<Sample> samples;
  const auto add_uploads = [&](size_t total_count, size_t chunk_count) {
    while (uploads.size() < total_count * holders.size() / 150) {
      uploads.emplace_back(start_client(simulation),
                           sim::TestFile{std::to_string(uploads.size()), chunk_count});
    }
  };
  add_uploads(kSteadyClientCount, 180);
  const size_t steady_count = uploads.size();
  add_uploads(kClientCount, 60);
  for (size_t second = 0; second == 0 || samples.back().offered_mbit_per_second > 0; ++second) {
    for (size_t index = 0; index < uploads.size(); ++index) {
      if (second != (index < steady_count ? 0 : 45 + index % 5)) continue;
      auto& [process, file, variants, task] = uploads[index];
      task.emplace(sim::upload_file(process->context.loop, process->client, file, variants))
          .start();
    }
    if (HasDiskFaults && second == 70) {
      const NodeList victims = simulation.draw_responsive_nodes(holders.size() / 15);
      for (size_t index = 0; index < victims.size(); ++index) {
        sim::Disk& disk = victims[index]->host.disk;
        disk.is_failing = index % 2 == 0;
        if (!disk.is_failing) disk.capacity_bytes = disk.put_bytes;
      }
    }
    samples.push_back(take_sample(uploads));
    simulation.world.run_for(1s);
  }
  for (Upload& upload : uploads)
    simulation.expect_that(upload.task->await_resume().has_value(), "every upload succeeds");
  check_goodput(simulation, samples,
                kNodeMbitPerSecond * static_cast<double>(holders.size()) /
                    static_cast<double>(simulation.get_parameters().get_copy_count() - 1));
  summarize_node_traffic(simulation, holders, samples.back().saved_mbit);
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"overload", "clients offer five times what 150 uplinks of 5 Mbit/s can forward",
     run_overload<false>, 100, 100},
    {"overload-disks", "the same while a fifteenth of the disks become full or fail",
     run_overload<true>, 100, 100},
});

}  // namespace

std::span<const Scenario> list_overload_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
