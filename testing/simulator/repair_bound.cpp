#include "testing/simulator/repair_bound.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace larkspur::simulator {

void log_progress(std::span<const MissingReplica> missing) {
  std::map<size_t, std::pair<size_t, const MissingReplica*>> counts;  // By host, with an example.
  size_t total_count = 0;
  for (const MissingReplica& replica : missing) {
    if (replica.receiver->has_replica(replica.address)) continue;
    auto& entry = counts[replica.receiver->host.index];
    entry = {entry.first + 1, &replica};
    ++total_count;
  }
  if (counts.empty()) return;
  const auto [count, example] = std::ranges::max(counts | std::views::values);
  const NodeMachine& node = *example->receiver;
  std::string uplinks;
  for (const NodeMachine* source : example->sources)
    uplinks += fmt::format(" {:.0f}{}", source->host.link.up_bytes_per_second / 125e3,
                           source->is_dialable() ? "" : " (relayed)");
  spdlog::warn(
      "{} nodes lack {} replicas; {} host {} with {} bands and {:.0f} Mbit/s lacks {}, one from "
      "uplinks of{}",
      counts.size(), total_count, node.is_dialable() ? "dialable" : "relayed", node.host.index,
      node.options.replication.position_count, node.host.link.down_bytes_per_second / 125e3, count,
      uplinks);
}

double get_transfer_s(const NodeMachine* sender) {
  return kMaxChunkSize / sender->host.link.up_bytes_per_second;
}

double compute_bound_s(const Simulation& simulation, std::span<const MissingReplica> missing) {
  const size_t host_count = simulation.world.get_network().get_hosts().size();
  std::vector<double> receive_s(host_count);
  std::vector<double> send_s(host_count);
  for (const MissingReplica& replica : missing) {
    const sim::Host& host = replica.receiver->host;
    receive_s[host.index] += kMaxChunkSize / host.link.down_bytes_per_second;
  }
  const auto get_finish_s = [&](const NodeMachine* node) {
    return send_s[node->host.index] + get_transfer_s(node);
  };
  std::vector<const NodeMachine*> senders(missing.size());
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (size_t index = 0; index < missing.size(); ++index) {
      const NodeMachine*& sender = senders[index];
      if (sender != nullptr) send_s[sender->host.index] -= get_transfer_s(sender);
      const NodeMachine* best = std::ranges::min(missing[index].sources, {}, get_finish_s);
      constexpr double kMinGainS = 1e-6;
      if (sender == nullptr || get_finish_s(best) + kMinGainS < get_finish_s(sender)) {
        sender = best;
        has_moved = true;
      }
      send_s[sender->host.index] += get_transfer_s(sender);
    }
  }
  return std::max(std::ranges::max(receive_s), std::ranges::max(send_s));
}

double measure_repair_s(Simulation& simulation, std::span<const MissingReplica> missing) {
  const TimePoint start_time = simulation.world.get_time();
  auto next = missing.begin();
  const auto is_repaired = [&] {
    if ((simulation.world.get_time() - start_time) % 30s == 0s) log_progress({next, missing.end()});
    while (next != missing.end() && next->receiver->has_replica(next->address)) ++next;
    return next == missing.end();
  };
  simulation.expect_that(simulation.run_until(is_repaired, 6h, 5s), "repair ends");
  const double repair_s = to_seconds(simulation.world.get_time() - start_time);
  const auto sent_bytes = static_cast<double>(simulation.checker.get_repair_traffic().sent_bytes);
  simulation.figures.update(
      {{"missing_replica_count", missing.size()},
       {"repair_s", repair_s},
       {"traffic_ratio", sent_bytes / static_cast<double>(missing.size() * kMaxChunkSize)}});
  return repair_s;
}

void check_repair_time(Simulation& simulation, double repair_s, double bound_s) {
  simulation.expect_that(repair_s <= 1.3 * bound_s + to_seconds(kDetectionDelay),
                         "repair takes at most 1.3 times the bandwidth bound, plus 60 s");
}

}  // namespace larkspur::simulator
