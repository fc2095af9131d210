// The share of one client's link that an upload and a download reach, under modeled TCP.

#include "testing/cluster/file_transfer.hpp"
#include "testing/cluster/nat_limited_transport.hpp"
#include "testing/simulator/links.hpp"
#include "testing/simulator/scenario.hpp"

namespace larkspur::simulator {
namespace {

using sim::CongestionControl;

constexpr int kCardChunkCount = 76'000;  // 80 GB.

struct Job {
  double mbit_per_second;
  Duration link_duration = 86s;
  bool has_fair_queueing = false;
  Duration queue_limit = 100ms;
  size_t nat_entry_count = 4000;
};

// The links are those of the test bed: tail-drop queues of 100 ms, without fair queueing.
void start_network(Simulation& simulation, CongestionControl algorithm) {
  for (NodeMachine& node : simulation.nodes) {
    node.host.observer = nullptr;  // The checker cannot follow relayed payloads.
    node.host.link.congestion_control = algorithm;
    node.host.link.has_fair_queueing = false;
  }
  simulation.start_network(1min);
}

// A client with a cold peer cache.
std::unique_ptr<sim::ClientProcess> start_client(Simulation& simulation, const Job& job) {
  sim::Link link = make_link(job.mbit_per_second, job.mbit_per_second);
  link.latency = 10ms;
  link.loss_fraction = 0.0005;
  link.congestion_control = simulation.nodes.front().host.link.congestion_control;
  link.queue_limit = job.queue_limit;
  link.has_fair_queueing = job.has_fair_queueing;
  const auto limits = sim::NatLimits::make_for_client(job.nat_entry_count);
  return simulation.cluster.start_client(
      simulation.cluster.add_user(link), {.max_transfer_count = limits.connection_count * 7 / 8},
      [&](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<sim::NatLimitedTransport>(context.loop, context.transport, limits);
      });
}

// Runs `task`, and adds its figures to the list `name`.
template <typename T>
Result<T> measure_transfer(Simulation& simulation, const char* name, const Job& job,
                           const sim::ClientProcess& process, Task<Result<T>> task) {
  const sim::Host& host = simulation.world.get_network().get_hosts().back();
  const TimePoint start_time = simulation.world.get_time();
  std::vector<Duration> queue_delays;
  task.start();
  while (!task.is_done()) {
    simulation.world.run_for(20ms);
    queue_delays.push_back(std::clamp<Duration>(
        std::max(host.uplink_free_time, host.downlink_free_time) - simulation.world.get_time(), 0s,
        job.queue_limit));
  }
  Result<T> result = task.await_resume();
  simulation.expect_that(result.has_value(), fmt::format("{} succeeds: {}", name,
                                                         result ? "" : result.error().message));
  std::ranges::sort(queue_delays);
  const double seconds = to_seconds(simulation.world.get_time() - start_time);
  const ClientStatistics client = process.client.get_statistics();
  const TransportStatistics transport = process.context.transport.get_statistics();
  const auto byte_count = static_cast<double>(client.saved_bytes + client.fetched_bytes);
  simulation.figures[name].push_back(
      {{"mbit_per_s", job.mbit_per_second},
       {"has_fair_queueing", job.has_fair_queueing},
       {"duration_s", seconds},
       {"link_share", byte_count / seconds / host.link.up_bytes_per_second},
       {"payload_ratio",
        static_cast<double>(transport.sent_payload_bytes + transport.received_payload_bytes) /
            byte_count},
       {"queue_p95_ms", queue_delays.at(queue_delays.size() * 95 / 100) / 1ms},
       {"dial_count", transport.dial_count},
       {"hedge_count", client.hedge_count},
       {"retry_count", client.retry_count}});
  return result;
}

void run_job(Simulation& simulation, const Job& job) {
  const double byte_count =
      make_link(job.mbit_per_second, 0).up_bytes_per_second * to_seconds(job.link_duration);
  const sim::TestFile file{std::to_string(simulation.create_content_id()),
                           static_cast<size_t>(byte_count / kMaxChunkSize)};
  auto process = start_client(simulation, job);
  sim::VariantChoices variants;
  const auto chunks =
      measure_transfer(simulation, "put", job, *process,
                       sim::upload_file(process->context.loop, process->client, file, variants));
  if (!chunks) return;
  simulation.world.run_for(30s);
  process = start_client(simulation, job);
  std::ignore = measure_transfer(
      simulation, "get", job, *process,
      sim::download_file(process->context.loop, process->client, sim::list_addresses(*chunks)));
}

template <CongestionControl Algorithm>
void run_main_job(Simulation& simulation) {
  start_network(simulation, Algorithm);
  for (const bool has_fair_queueing : {false, true}) {
    for (const double rate : {100.0, 20.0, 300.0, 5.0, 1.0, 0.5}) {
      run_job(simulation, {.mbit_per_second = rate, .has_fair_queueing = has_fair_queueing});
    }
  }
  run_job(simulation, {.mbit_per_second = 100, .queue_limit = 500ms});
  run_job(simulation, {.mbit_per_second = 100, .link_duration = 2700ms});
}

void run_gigabit_job(Simulation& simulation) {
  start_network(simulation, CongestionControl::kBbr);
  run_job(simulation, {.mbit_per_second = 1000, .link_duration = 80s});
}

// Nearly every chunk meets other nodes than the last hundreds did, as on 30,000 nodes.
void run_sectioned_jobs(Simulation& simulation) {
  for (NodeMachine& node : simulation.nodes)
    node.host.link = draw_test_bed_link(simulation.get_random());
  start_network(simulation, CongestionControl::kReno);
  for (const size_t nat_entry_count : {kAssumedNatEntryCount, 2000UZ})
    run_job(simulation,
            {.mbit_per_second = 1000, .link_duration = 40s, .nat_entry_count = nat_entry_count});
}

void use_64_sections(FleetOptions& options, Random& /*random*/) {
  options.world.parameters.section_depth = 6;
}

Job make_fast_job(size_t nat_entry_count) {
  return {.mbit_per_second = 10'000, .nat_entry_count = nat_entry_count};
}

template <size_t NatEntryCount, CongestionControl Algorithm = CongestionControl::kBbr>
void run_fast_put(Simulation& simulation) {
  // As with the setting `uplink`. Otherwise a new network's nodes all seem equally fast.
  for (NodeMachine& node : simulation.nodes) {
    node.options.uplink_bytes_per_second =
        static_cast<uint64_t>(node.host.link.up_bytes_per_second);
  }
  start_network(simulation, Algorithm);
  const Job job = make_fast_job(NatEntryCount);
  const auto process = start_client(simulation, job);
  sim::VariantChoices variants;
  std::ignore = measure_transfer(simulation, "put", job, *process,
                                 sim::upload_file(process->context.loop, process->client,
                                                  {"card", kCardChunkCount}, variants));
}

// Downloads `chunk_count` of the preloaded chunks.
void measure_download(Simulation& simulation, const Job& job, size_t chunk_count) {
  const auto process = start_client(simulation, job);
  const auto& addresses = simulation.checker.get_saved_addresses();
  std::vector<ChunkAddress> shuffled(addresses.begin(), addresses.end());
  for (size_t index = shuffled.size(); index > 1; --index)
    std::swap(shuffled[index - 1], shuffled[simulation.get_random().generate_below(index)]);
  shuffled.resize(chunk_count);
  std::ignore = measure_transfer(
      simulation, "get", job, *process,
      sim::download_file(process->context.loop, process->client, std::move(shuffled)));
}

template <size_t NatEntryCount>
void run_fast_get(Simulation& simulation) {
  start_network(simulation, CongestionControl::kBbr);
  simulation.preload_chunks(kCardChunkCount);
  measure_download(simulation, make_fast_job(NatEntryCount), kCardChunkCount);
}

template <CongestionControl Algorithm>
void run_downloads(Simulation& simulation) {
  constexpr size_t kChunkCountPerMbit = 10;  // 84 s of the link.
  start_network(simulation, Algorithm);
  simulation.preload_chunks(1000 * kChunkCountPerMbit);
  for (const size_t rate : {100, 300, 600, 1000}) {
    measure_download(simulation, {.mbit_per_second = static_cast<double>(rate)},
                     rate * kChunkCountPerMbit);
  }
}

Task<> probe_chunk(Client& client, uint64_t content_id, size_t& replicated_count) {
  const Payload payload = make_chunk(content_id);
  const auto probe = co_await client.probe_chunk(compute_chunk_address(payload.get_bytes()),
                                                 co_await client.prepare_challenge(payload));
  if (probe && probe->holders.size() >= probe->group.size()) ++replicated_count;
}

// Starts a probe for each chunk as `verify --source` does, while it reads the card.
Task<size_t> probe_card(sim::ClientProcess& process, size_t chunk_count, Duration read_interval) {
  size_t replicated_count = 0;
  TaskScope probes(process.context.loop);
  for (uint64_t content_id = 1; content_id <= chunk_count; ++content_id) {
    co_await sleep_for(process.context.loop, read_interval);
    co_await probes.wait_until_fewer_than(8192);
    probes.spawn(probe_chunk(process.client, content_id, replicated_count));
  }
  co_await probes.wait_for_all();
  co_return replicated_count;
}

void run_verification(Simulation& simulation) {
  constexpr Duration kReadInterval = 2ms;
  start_network(simulation, CongestionControl::kCubic);
  simulation.preload_chunks(kCardChunkCount);
  const auto process = start_client(simulation, {.mbit_per_second = 100});
  const TimePoint start_time = simulation.world.get_time();
  const size_t replicated_count =
      simulation.world.run_task(probe_card(*process, kCardChunkCount, kReadInterval));
  simulation.expect_that(replicated_count == kCardChunkCount, "every chunk has five proofs");
  simulation.figures["time_beyond_reading_s"] =
      to_seconds(simulation.world.get_time() - start_time - kCardChunkCount * kReadInterval);
}

void adjust_options(FleetOptions& options, Random& /*random*/) { options.undialable_count = 0; }

constexpr auto kScenarios = std::to_array<Scenario>({
    {"link-reno", "put and get at 0.5 to 300 Mbit/s, with and without fair queueing, under Reno",
     run_main_job<CongestionControl::kReno>, 150, 150},
    {"link-cubic", "the same under CUBIC", run_main_job<CongestionControl::kCubic>, 200, 200,
     adjust_options},
    {"link-bbr", "the same under BBR", run_main_job<CongestionControl::kBbr>, 200, 200,
     adjust_options},
    {"get-reno", "downloads at 100 Mbit/s to 1 Gbit/s under Reno",
     run_downloads<CongestionControl::kReno>, 200, 200},
    {"get-cubic", "the same under CUBIC", run_downloads<CongestionControl::kCubic>, 200, 200},
    {"verify-card", "the probes of an 80 GB card that is read at 500 MiB/s", run_verification, 2700,
     2700},
    {"gigabit", "put and get of 10 GB at 1 Gbit/s under BBR", run_gigabit_job, 2400, 2400,
     adjust_options},
    {"gigabit-sections", "5 GB at 1 Gbit/s in 64 sections, also with 2,000 NAT entries",
     run_sectioned_jobs, 1600, 1600, use_64_sections},
    {"ten-gigabit-put", "80 GB at 10 Gbit/s under BBR, with 1,000,000 NAT entries",
     run_fast_put<1'000'000>, 4000, 4000, adjust_options},
    {"ten-gigabit-get", "the same for a download", run_fast_get<1'000'000>, 4000, 4000,
     adjust_options},
    {"ten-gigabit-put-nat", "the upload with the default NAT entries", run_fast_put<4000>, 4000,
     4000, adjust_options},
    {"ten-gigabit-put-cubic", "the same under CUBIC", run_fast_put<4000, CongestionControl::kCubic>,
     4000, 4000, adjust_options},
});

}  // namespace

std::span<const Scenario> list_link_scenarios() { return kScenarios; }

}  // namespace larkspur::simulator
