#include "testing/simulator/repair_bound.hpp"

#include <algorithm>

namespace larkspur::simulator {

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
