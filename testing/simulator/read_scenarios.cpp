// Reads in any order and in order, by cold clients with default options, under modeled Reno.

#include "common/core/async.hpp"
#include "testing/cluster/file_transfer.hpp"
#include "testing/cluster/nat_limited_transport.hpp"
#include "testing/simulator/figures.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

using Addresses = std::vector<ChunkAddress>;
using ArrivalTimes = std::vector<TimePoint>;

// `draw_link` gives each node its link.
void start_network(Simulation& simulation, sim::Link (*draw_link)(Random&)) {
  for (NodeMachine& node : simulation.nodes) {
    node.host.observer = nullptr;  // The checker cannot follow relayed payloads.
    node.host.link = draw_link(simulation.get_random());
  }
  simulation.start_network(20s);
  for (NodeMachine& node : simulation.nodes) {
    node.host.link.congestion_control = sim::CongestionControl::kReno;
    node.host.link.has_fair_queueing = false;
  }
}

Addresses preload_file(Simulation& simulation, size_t chunk_count) {
  Addresses addresses;
  while (addresses.size() < chunk_count) {
    const uint64_t content_id = simulation.create_content_id();
    simulation.preload_chunk(content_id);
    addresses.push_back(compute_chunk_address(make_chunk(content_id).get_bytes()));
  }
  simulation.world.run_for(5s);
  return addresses;
}

sim::Link make_reader_link(double mbit_per_second, Duration latency = 10ms,
                           bool has_fair_queueing = false) {
  sim::Link link = make_link(mbit_per_second, mbit_per_second);
  link.latency = latency;
  link.loss_fraction = 0.0005;
  link.has_fair_queueing = has_fair_queueing;
  return link;
}

std::unique_ptr<sim::ClientProcess> start_reader(Simulation& simulation, const sim::Link& link) {
  return simulation.cluster.start_client(
      {simulation.world.add_host(link), simulation.world.generate_key_pair()},
      {.max_transfer_count = 3584}, [](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<sim::NatLimitedTransport>(context.loop, context.transport,
                                                          sim::NatLimits::make_for_client());
      });
}

// Reads as PieceQueue does, and returns when each chunk was delivered.
Task<Result<ArrivalTimes>> read_in_order(sim::ClientProcess& process, Addresses addresses) {
  struct Fetch {
    std::shared_ptr<size_t> rank;
    std::optional<Result<Payload>> bytes{};
    Task<> task{};
  };
  Client& client = process.client;
  Condition fetch_ended(process.context.loop);
  std::deque<Fetch> fetches;
  ArrivalTimes times;
  while (times.size() < addresses.size()) {
    while (fetches.size() < std::min<size_t>(addresses.size() - times.size(),
                                             client.get_read_ahead_bytes() / kMaxChunkSize)) {
      const ChunkAddress& address = addresses[times.size() + fetches.size()];
      Fetch& fetch = fetches.emplace_back(client.add_fetch_rank(address, fetches.size()));
      fetch.task = store_result(client.fetch_chunk(address), fetch.bytes, fetch_ended);
      fetch.task.start();
    }
    while (!fetches.front().bytes) co_await fetch_ended.wait();
    CO_RETURN_IF_ERROR(*fetches.front().bytes);
    times.push_back(process.context.loop.get_time());
    fetches.pop_front();
    for (const Fetch& fetch : fetches) --*fetch.rank;
  }
  co_return times;
}

// Adds the figures of `get` and of `cat`, as shares of `limit_mbit_per_second` or of the link.
void measure_reads(Simulation& simulation, const Addresses& addresses, const sim::Link& link,
                   std::optional<double> limit_mbit_per_second = {}) {
  const double mbit_per_second = link.down_bytes_per_second / 125e3;
  for (const bool is_ordered : {false, true}) {
    const auto process = start_reader(simulation, link);
    const TimePoint start_time = simulation.world.get_time();
    const bool is_complete =
        is_ordered
            ? simulation.world.run_task(read_in_order(*process, addresses)).has_value()
            : simulation.world
                  .run_task(sim::download_file(process->context.loop, process->client, addresses))
                  .has_value();
    simulation.expect_that(is_complete, "the read succeeds");
    const double seconds = to_seconds(simulation.world.get_time() - start_time);
    const auto byte_count = static_cast<double>(addresses.size() * kMaxChunkSize);
    const TransportStatistics transport = process->context.transport.get_statistics();
    const ClientStatistics client = process->client.get_statistics();
    simulation.figures[is_ordered ? "cat" : "get"].push_back(
        {{"mbit_per_s", mbit_per_second},
         {"chunk_count", addresses.size()},
         {"duration_s", seconds},
         {"share", byte_count / seconds / 125e3 / limit_mbit_per_second.value_or(mbit_per_second)},
         {"payload_ratio", static_cast<double>(transport.received_payload_bytes) / byte_count},
         {"dial_count", transport.dial_count},
         {"hedge_count", client.hedge_count},
         {"retry_count", client.retry_count}});
    simulation.world.run_for(5s);
  }
}

// Adds the durations of reads of two chunks, which a range of 1 MiB spans, after a first one that
// stands for the manifest.
void measure_ranges(Simulation& simulation, const Addresses& addresses, const char* name) {
  constexpr size_t kReadCount = 100;
  std::vector<double> durations_s;
  for (size_t index = 0; index < kReadCount; ++index) {
    const auto process = start_reader(simulation, make_reader_link(100));
    const TimePoint start_time = simulation.world.get_time();
    const Addresses range{addresses.at(2 * index), addresses.at(2 * index + 1)};
    simulation.expect_that(simulation.world.run_task(read_in_order(*process, range)).has_value(),
                           "the range is read");
    durations_s.push_back(to_seconds(simulation.world.get_time() - start_time));
  }
  simulation.figures[name] = summarize_values(durations_s);
}

void run_fast_reads(Simulation& simulation) {
  start_network(simulation, draw_test_bed_link);
  measure_reads(simulation, preload_file(simulation, 2861), make_reader_link(1000));
  measure_reads(simulation, preload_file(simulation, 1000), make_reader_link(300, 100ms));
}

void run_slow_reads(Simulation& simulation) {
  start_network(simulation, draw_test_bed_link);
  for (const size_t rate : {100, 20, 5}) {
    const Addresses addresses = preload_file(simulation, 4 * rate);
    for (const bool has_fair_queueing : {false, true}) {
      measure_reads(simulation, addresses,
                    make_reader_link(static_cast<double>(rate), 10ms, has_fair_queueing));
    }
  }
}

void run_range_reads(Simulation& simulation) {
  start_network(simulation, draw_test_bed_link);
  const Addresses addresses = preload_file(simulation, 200);
  measure_ranges(simulation, addresses, "quiet_s");
  // No node evicts the silent ones, as in the first seconds after their failure.
  std::set<const sim::Host*> silent_hosts;
  for (const NodeMachine* node : simulation.draw_responsive_nodes(simulation.nodes.size() / 10))
    silent_hosts.insert(&node->host);
  const size_t host_count = simulation.world.get_network().get_hosts().size();
  simulation.world.get_network().set_partition(
      [silent_hosts, host_count](const sim::Host& source, const sim::Host& target) {
        return source.index >= host_count && silent_hosts.contains(&target);
      });
  measure_ranges(simulation, addresses, "tenth_silent_s");
}

void run_slow_holders(Simulation& simulation) {
  constexpr double kUplinkMbit = 1.1;
  start_network(simulation, draw_test_bed_link);
  const Addresses addresses = preload_file(simulation, 400);
  for (NodeMachine& node : simulation.nodes) {
    node.host.link.up_bytes_per_second = kUplinkMbit * 125e3;
    node.host.link.has_fair_queueing = true;
  }
  measure_reads(simulation, addresses, make_reader_link(1000),
                kUplinkMbit * static_cast<double>(simulation.nodes.size()));
}

sim::Link draw_narrow_link(Random& random) {
  sim::Link link = draw_test_bed_link(random);
  link.up_bytes_per_second = (5 + 15 * random.generate_fraction()) * 125e3;
  return link;
}

// A player starts with three chunks, and then takes 10 Mbit/s.
void measure_viewers(Simulation& simulation, const Addresses& clip, size_t viewer_count) {
  constexpr double kChunkSeconds = kMaxChunkSize / 1.25e6;
  std::vector<std::unique_ptr<sim::ClientProcess>> viewers;
  std::vector<Task<Result<ArrivalTimes>>> reads;
  std::vector<TimePoint> start_times;
  while (viewers.size() < viewer_count) {
    simulation.world.run_for(25ms);
    start_times.push_back(simulation.world.get_time());
    reads.push_back(
        read_in_order(*viewers.emplace_back(start_reader(simulation, make_reader_link(25))), clip));
    reads.back().start();
  }
  simulation.world.run_until(
      [&] { return std::ranges::all_of(reads, &Task<Result<ArrivalTimes>>::is_done); }, 10min);
  std::vector<double> starts_s;
  std::vector<double> stalls_s;
  std::vector<double> ends_s;
  for (auto& read : reads) {
    const TimePoint start_time = start_times[starts_s.size()];
    const ArrivalTimes times = read.await_resume().value();
    starts_s.push_back(to_seconds(times.at(2) - start_time));
    ends_s.push_back(to_seconds(times.back() - start_time));
    double& stall_s = stalls_s.emplace_back(0);
    for (size_t index = 3; index < times.size(); ++index) {
      stall_s = std::max(stall_s, to_seconds(times[index] - times[2]) -
                                      static_cast<double>(index) * kChunkSeconds);
    }
  }
  simulation.figures["viewers"].push_back({{"count", viewer_count},
                                           {"start_s", summarize_values(starts_s)},
                                           {"stall_s", summarize_values(stalls_s)},
                                           {"end_s", summarize_values(ends_s)}});
}

void run_hot_file(Simulation& simulation) {
  start_network(simulation, draw_narrow_link);
  const Addresses clip = preload_file(simulation, 96);
  for (const size_t viewer_count : {1, 40}) measure_viewers(simulation, clip, viewer_count);
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"read-fast", "get and cat at 1 Gbit/s, and at 300 Mbit/s over a long path", run_fast_reads,
     200, 200},
    {"read-slow", "the same at 5 to 100 Mbit/s, without and with fair queueing", run_slow_reads, 60,
     60},
    {"read-ranges", "cold reads of 1 MiB, also while a tenth of the nodes are silent",
     run_range_reads, 200, 200},
    {"read-slow-holders", "get and cat from 60 nodes with uplinks of 1.1 Mbit/s", run_slow_holders,
     40, 40},
    {"read-hot-file", "40 viewers play one clip from 100 nodes with narrow uplinks", run_hot_file,
     67, 67},
});

}  // namespace

std::span<const Scenario> list_read_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
