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
  size_t start_second;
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

void set_uplink(NodeMachine& node, double mbit_per_second) {
  node.host.observer = nullptr;  // The checker does not know these clients' chunks.
  node.host.link.up_bytes_per_second = mbit_per_second * kBytesPerMbit;
  node.host.link.congestion_control = sim::CongestionControl::kBbr;
  node.host.link.has_fair_queueing = false;
}

// By the second at which each action runs.
using FaultSchedule = std::multimap<size_t, std::function<void()>>;

void run_uploads(Simulation& simulation, std::deque<Upload>& uploads, const FaultSchedule& faults) {
  double capacity = 0;
  for (const NodeMachine* node : simulation.list_nodes(&NodeMachine::is_responsive)) {
    capacity += node->host.link.up_bytes_per_second / kBytesPerMbit /
                static_cast<double>(simulation.get_parameters().get_copy_count() - 1);
  }
  std::vector<Sample> samples;
  for (size_t second = 0; second == 0 || samples.back().offered_mbit_per_second > 0; ++second) {
    for (auto& [process, file, start_second, variants, task] : uploads) {
      if (second != start_second) continue;
      task.emplace(sim::upload_file(process->context.loop, process->client, file, variants))
          .start();
    }
    for (auto [fault, end] = faults.equal_range(second); fault != end; ++fault) fault->second();
    samples.push_back(take_sample(uploads));
    simulation.world.run_for(1s);
  }
  for (Upload& upload : uploads)
    simulation.expect_that(upload.task->await_resume().has_value(), "every upload succeeds");
  check_goodput(simulation, samples, capacity);
  summarize_node_traffic(simulation, simulation.list_nodes(&NodeMachine::is_responsive),
                         samples.back().saved_mbit);
}

template <bool HasDiskFaults>
void run_overload(Simulation& simulation) {
  for (NodeMachine& node : simulation.nodes) set_uplink(node, kNodeMbitPerSecond);
  simulation.start_network(30s);
  const size_t holder_count = simulation.list_nodes(&NodeMachine::is_reachable).size();
  std::deque<Upload> uploads;
  for (size_t index = 0; index < kClientCount * holder_count / 150; ++index) {
    const bool is_steady = index < kSteadyClientCount * holder_count / 150;
    uploads.emplace_back(start_client(simulation),
                         sim::TestFile{std::to_string(index), is_steady ? 180U : 60U},
                         is_steady ? 0 : 45 + index % 5);
  }
  FaultSchedule faults;
  if (HasDiskFaults) {
    faults.emplace(70, [&] {
      const NodeList victims = simulation.draw_responsive_nodes(holder_count / 15);
      for (size_t index = 0; index < victims.size(); ++index) {
        sim::Disk& disk = victims[index]->host.disk;
        disk.is_failing = index % 2 == 0;
        if (!disk.is_failing) disk.capacity_bytes = disk.put_bytes;
      }
    });
  }
  run_uploads(simulation, uploads, faults);
}

FaultSchedule plan_churn(Simulation& simulation) {
  FaultSchedule faults;
  NodeList victims = simulation.draw_responsive_nodes(15);
  using Action = std::function<void(NodeMachine*)>;
  const auto add_faults = [&](size_t count, const Action& begin, size_t duration_s,
                              const Action& end) {
    for (; count > 0; --count, victims.pop_back()) {
      const size_t second = 25 + simulation.get_random().generate_below(100);
      faults.emplace(second, std::bind_front(begin, victims.back()));
      if (end) faults.emplace(second + duration_s, std::bind_front(end, victims.back()));
    }
  };
  const auto set_paused = [](bool is_paused, NodeMachine* node) {
    node->host.loop.set_paused(is_paused);
  };
  add_faults(4, &NodeMachine::kill_process, 0, nullptr);
  add_faults(3, std::bind_front(set_paused, true), 40, std::bind_front(set_paused, false));
  add_faults(6, &NodeMachine::kill_process, 5, &NodeMachine::start_process);
  add_faults(2, [](NodeMachine* node) { node->replace_disk({}); }, 5, &NodeMachine::start_process);
  victims = simulation.add_nodes(6);
  for (NodeMachine* joiner : victims) set_uplink(*joiner, 6);
  add_faults(victims.size(), &NodeMachine::start_process, 0, nullptr);
  return faults;
}

void run_overload_with_churn(Simulation& simulation) {
  for (NodeMachine& node : simulation.nodes)
    set_uplink(node, 4 + 4 * simulation.get_random().generate_fraction());
  simulation.start_network(30s);
  std::deque<Upload> uploads;
  // The last five stand for one client with five times the uplink.
  for (size_t index = 0; index < 17; ++index) {
    uploads.emplace_back(start_client(simulation),
                         sim::TestFile{std::to_string(index), index < 12 ? 130U : 60U}, index % 5);
  }
  run_uploads(simulation, uploads, plan_churn(simulation));
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"overload", "clients offer five times what 150 uplinks of 5 Mbit/s can forward",
     run_overload<false>, 100, 100},
    {"overload-disks", "the same while a fifteenth of the disks become full or fail",
     run_overload<true>, 100, 100},
    {"overload-churn", "clients offer three times the capacity while nodes fail, restart and join",
     run_overload_with_churn, 72, 72},
});

}  // namespace

std::span<const Scenario> list_overload_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
