#pragma once

#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {

inline double to_bytes_per_second(double megabits_per_second) {
  return megabits_per_second * 125e3;
}

// Virtual time makes the figures independent of the machine.
class ThroughputTest : public ClusterTest {
 protected:
  struct Measurement {
    double link_fraction;
    double byte_ratio;
  };

  // Round trips are 20 to 200 ms, and paths lose 0.1 to 1% of their packets.
  Link draw_link(double up_megabits, double down_megabits) {
    Random& random = world.get_random();
    return {.latency = from_seconds(0.005 + 0.045 * random.generate_fraction()),
            .loss_fraction = 0.0005 + 0.0045 * random.generate_fraction(),
            .up_bytes_per_second = to_bytes_per_second(up_megabits),
            .down_bytes_per_second = to_bytes_per_second(down_megabits)};
  }

  void add_home_nodes(size_t count) {
    constexpr std::array<double, 5> kUplinks = {5, 20, 50, 100, 500};
    for (size_t index = 0; index < count; ++index) {
      const double uplink = kUplinks[index % kUplinks.size()];
      cluster.register_node(draw_link(uplink, std::clamp(10 * uplink, 50.0, 1000.0)));
    }
    cluster.start_nodes();
  }

  // Uploads and then downloads what fills the link for `duration`, each with a cold peer cache.
  void expect_full_link(double megabits, Duration duration = 1min,
                        const TransportWrapper& wrapper = {}) {
    const double link_rate = to_bytes_per_second(megabits);
    const TestFile file{std::to_string(megabits),
                        static_cast<size_t>(to_seconds(duration) * link_rate / kMaxChunkSize)};
    const auto file_size = static_cast<double>(file.chunk_count * file.chunk_size);
    user.host.link = {25ms, 0.001, link_rate, link_rate};
    const auto measure = [&](const char* name, auto transfer,
                             uint64_t TransportStatistics::* bytes) {
      const auto process = cluster.start_client(user, {}, wrapper);
      const TimePoint start_time = world.get_time();
      transfer(*process);
      const Measurement measurement{
          file_size / to_seconds(world.get_time() - start_time) / link_rate,
          static_cast<double>(process->context.transport.get_statistics().*bytes) / file_size};
      fmt::print(
          "{} at {} Mbit/s: {:.1f}% of the link, {:.3f} times the bytes, {} retries, {} hedges\n",
          name, megabits, 100 * measurement.link_fraction, measurement.byte_ratio,
          process->client.get_statistics().retry_count,
          process->client.get_statistics().hedge_count);
      return measurement;
    };
    Chunks chunks;
    const Measurement up = measure(
        "upload", [&](ClientProcess& process) { chunks = upload(process, file); },
        &TransportStatistics::sent_bytes);
    world.run_for(2min);
    const Measurement down = measure(
        "download",
        [&](ClientProcess& process) {
          EXPECT_TRUE(world.run_task(
              download_file(user.host.loop, process.client, list_addresses(chunks))));
        },
        &TransportStatistics::received_bytes);
    EXPECT_GE(up.link_fraction, 0.9);
    EXPECT_LE(up.byte_ratio, 1.05);
    EXPECT_GE(down.link_fraction, 0.9);
    EXPECT_LE(down.byte_ratio, 1.1);
  }

  // Returns the saved bytes per second of `client_count` endless uploads.
  double measure_total_goodput(size_t client_count, double megabits) {
    std::vector<std::unique_ptr<ClientProcess>> processes(client_count);
    for (auto& process : processes) {
      process = cluster.start_client(cluster.add_user(draw_link(megabits, megabits)));
    }
    std::vector<Task<Result<Chunks>>> tasks;
    for (const auto& process : processes) {
      const TestFile file{fmt::format("{}/{}", client_count, tasks.size()), 5000};
      tasks.push_back(upload_file(process->context.loop, process->client, file, variants));
      tasks.back().start();
    }
    const auto sum_saved_bytes = [&] {
      uint64_t byte_count = 0;
      for (const auto& process : processes)
        byte_count += process->client.get_statistics().saved_bytes;
      return static_cast<double>(byte_count);
    };
    world.run_for(30s);
    const double start_bytes = sum_saved_bytes();
    world.run_for(90s);
    for (auto& task : tasks) EXPECT_FALSE(task.is_done()) << task.await_resume().error().message;
    const double goodput = (sum_saved_bytes() - start_bytes) / 90;
    fmt::print("{} clients offer {} Mbit/s and save {:.0f} Mbit/s\n", client_count,
               static_cast<double>(client_count) * megabits, goodput / to_bytes_per_second(1));
    return goodput;
  }

  void expect_goodput_under_overload(size_t node_count) {
    // Three uplinks of 40 Mbit/s carry the six other copies of one client's 20 Mbit/s.
    for (size_t index = 0; index < node_count; ++index) cluster.register_node(draw_link(40, 200));
    cluster.start_nodes();
    const double peak = measure_total_goodput(node_count / 3, 20);
    world.run_for(2min);
    EXPECT_GE(measure_total_goodput(5 * node_count / 3, 20), 0.8 * peak);
  }
};

}  // namespace larkspur::sim
