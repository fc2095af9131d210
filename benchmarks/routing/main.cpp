// Simulates the start, the idle state and a churn storm of a network of Routers.
// Usage: routing_benchmark NODE_COUNT START_SECONDS THREAD_COUNT [SEED]
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <cstdio>
#include <string>

#include "tests/membership/router_network.hpp"

namespace larkspur::membership_sim {
namespace {

constexpr size_t kBootstrapCount = 3;
constexpr double kDroppedFraction = 0.075;
constexpr Duration kSettleTime = 120s;
constexpr Duration kIdleTime = 120s;
constexpr Duration kStormTime = 60s;
constexpr sim::Link kClientLink{.latency = 20ms};

struct Totals {
  double node_count = 0;
  double dial_count = 0;
  double sent_bytes = 0;
  double received_bytes = 0;
  double peer_count = 0;
  double admission_count = 0;
  double eviction_count = 0;
  double cpu_seconds = 0;
  double peak_memory_bytes = 0;
};

Totals sum_dialable_members(const RouterNetwork& network) {
  Totals totals;
  for (const Member& member : network.members) {
    if (!member.is_dialable()) continue;
    const TransportStatistics transport = member.running->process.transport.get_statistics();
    const RoutingStatistics routing = member.get_router().get_statistics();
    totals.node_count += 1;
    totals.dial_count += static_cast<double>(transport.dial_count);
    totals.sent_bytes += static_cast<double>(transport.sent_bytes);
    totals.received_bytes += static_cast<double>(transport.received_bytes);
    totals.peer_count += static_cast<double>(routing.peer_count);
    totals.admission_count += static_cast<double>(routing.admission_count);
    totals.eviction_count += static_cast<double>(routing.eviction_count);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  totals.cpu_seconds = static_cast<double>(usage.ru_utime.tv_sec) +
                       static_cast<double>(usage.ru_utime.tv_usec) / 1e6;
  totals.peak_memory_bytes = static_cast<double>(usage.ru_maxrss) * 1024;
  return totals;
}

void start_members(RouterNetwork& network, size_t node_count, Duration start_time) {
  constexpr std::array kFirewalls = {sim::Firewall::kDrop, sim::Firewall::kReject,
                                     sim::Firewall::kStatefulNat};
  Random& random = network.world.get_random();
  for (size_t index = 0; index < node_count; ++index) {
    const bool is_dialable = index < kBootstrapCount || index % 3 != 0;
    network.add_member(is_dialable ? sim::Firewall::kOpen : kFirewalls.at(index / 3 % 3),
                       {.latency = 5ms + 1ms * random.generate_below(45),
                        .loss_fraction = 0.002,
                        .up_bytes_per_second = 2.5e6});
  }
  const TimePoint first_time = network.world.get_time();
  for (size_t index = 0; index < node_count; ++index) {
    const TimePoint time =
        first_time + start_time * static_cast<int64_t>(index) / static_cast<int64_t>(node_count);
    if (time - network.world.get_time() >= 50ms) {
      network.world.run_for(time - network.world.get_time());
    }
    network.start_member(network.members[index]);
  }
}

void report_start(const RouterNetwork& network) {
  std::vector<double> seconds;
  for (const Member& member : network.members) {
    const auto time = member.running->final_state_time;
    seconds.push_back(time ? to_seconds(*time - member.start_time)
                           : std::numeric_limits<double>::infinity());
  }
  std::ranges::sort(seconds);
  const Totals totals = sum_dialable_members(network);
  const auto bootstrap = network.members.front().running->process.transport.get_statistics();
  fmt::print("start: final state after p50 {:.1f} s, p99 {:.1f} s, max {:.1f} s; all final: {}\n",
             seconds[seconds.size() / 2], seconds[seconds.size() * 99 / 100], seconds.back(),
             network.has_final_states());
  fmt::print(
      "  per dialable node: {:.0f} peers, {:.0f} admissions, {:.2f} evictions, {:.0f} dials, "
      "{:.1f} "
      "MB sent, {:.0f} ms of simulator CPU; a bootstrap node sent {:.1f} MB\n",
      totals.peer_count / totals.node_count, totals.admission_count / totals.node_count,
      totals.eviction_count / totals.node_count, totals.dial_count / totals.node_count,
      totals.sent_bytes / totals.node_count / 1e6, 1e3 * totals.cpu_seconds / totals.node_count,
      static_cast<double>(bootstrap.sent_bytes) / 1e6);
}

void report_idle_cost(RouterNetwork& network) {
  const Totals before = sum_dialable_members(network);
  network.world.run_for(kIdleTime);
  const Totals after = sum_dialable_members(network);
  const auto get_rate = [&](double Totals::* field) {
    return (after.*field - before.*field) / after.node_count / to_seconds(kIdleTime);
  };
  fmt::print(
      "idle, per dialable node: {:.0f} B/s sent, {:.0f} B/s received, {:.2f} dials/s, {:.3f}% of a "
      "core in the simulator, {:.0f} KB of peak memory\n",
      get_rate(&Totals::sent_bytes), get_rate(&Totals::received_bytes),
      get_rate(&Totals::dial_count), 100 * get_rate(&Totals::cpu_seconds),
      after.peak_memory_bytes / after.node_count / 1e3);
}

void report_lookups(RouterNetwork& network, const char* label, Client& client, size_t count) {
  const uint64_t old_query_count = client.finder.get_statistics().query_count;
  const double accuracy = network.measure_lookup_accuracy(client, count);
  const uint64_t query_count = client.finder.get_statistics().query_count - old_query_count;
  fmt::print("  {} client: {:.2f}% of {} lookups exact, {:.2f} queries each\n", label,
             100 * accuracy, count, static_cast<double>(query_count) / static_cast<double>(count));
}

void report_accuracy(RouterNetwork& network, const char* label, Client& warm_client) {
  fmt::print("{}: {} invalid table entries; all holders agree on {:.2f}% of 2000 addresses\n",
             label, network.count_invalid_entries(), 100 * network.measure_view_accuracy(2000));
  report_lookups(network, "cold", network.add_client(kClientLink, 16), 1000);
  report_lookups(network, "warm", warm_client, 1000);
}

void drop_members(RouterNetwork& network) {
  const auto drop_count = static_cast<int64_t>(
      kDroppedFraction * static_cast<double>(network.list_true_records().size()));
  for (int64_t dropped_count = 0; dropped_count < drop_count;) {
    Member& member =
        network.members[network.world.get_random().generate_below(network.members.size())];
    if (!member.is_dialable()) continue;
    RouterNetwork::power_off(member);
    ++dropped_count;
    network.world.run_for(kStormTime / drop_count);
  }
}

void run_benchmark(size_t node_count, Duration start_time, const sim::WorldOptions& options) {
  RouterNetwork network(options);
  constexpr size_t kMaxSectionSize = 500;
  NetworkParameters& parameters = network.world.get_config().parameters;
  parameters.section_depth = static_cast<int>(std::bit_width(node_count / kMaxSectionSize));
  parameters.allows_relayed_nodes = true;
  network.bootstrap_count = kBootstrapCount;
  start_members(network, node_count, start_time);
  network.world.run_for(kSettleTime);
  report_start(network);

  Client& warm_client = network.add_client(kClientLink);
  for (RecordPtr& record : network.list_true_records()) warm_client.finder.add_record(record);
  report_accuracy(network, "after the start", warm_client);
  report_idle_cost(network);

  drop_members(network);
  network.world.run_for(kSettleTime);
  report_accuracy(network, "120 s after 7.5% dropped", warm_client);
}

}  // namespace
}  // namespace larkspur::membership_sim

int main(int argument_count, char** arguments) {
  if (argument_count < 4) {
    fmt::print(stderr, "usage: {} NODE_COUNT START_SECONDS THREAD_COUNT [SEED]\n", arguments[0]);
    return 2;
  }
  spdlog::set_level(spdlog::level::err);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  larkspur::membership_sim::run_benchmark(
      std::stoul(arguments[1]), std::chrono::seconds(std::stoul(arguments[2])),
      {.seed = argument_count > 4 ? std::stoul(arguments[4]) : 1,
       .thread_count = std::stoul(arguments[3])});
}
