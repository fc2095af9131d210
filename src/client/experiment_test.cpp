#include "client/experiment.hpp"

#include "sim_cluster/cluster_fixture.hpp"
#include "sim_cluster/nat_limited_transport.hpp"

namespace larkspur::sim {
namespace {

constexpr double kMegabit = 125e3;

// Measures one design, which environment variables select, on the links of the speed scenarios.
class ExperimentTest : public ClusterTest {
 protected:
  double draw_between(double low, double high) {
    return low + (high - low) * random.generate_fraction();
  }

  Link draw_link(size_t index) {
    constexpr std::array<std::array<double, 4>, 3> kRates = {
        {{5, 20, 30, 100}, {20, 50, 100, 500}, {100, 500, 500, 1000}}};
    const auto& rates = kRates[index % kRates.size()];
    return {from_seconds(draw_between(0.005, 0.05)), draw_between(0.0005, 0.005),
            kMegabit * draw_between(rates[0], rates[1]),
            kMegabit * draw_between(rates[2], rates[3])};
  }

  void start_network() {
    world.get_config().parameters.position_count =
        static_cast<uint32_t>(get_setting("POSITIONS", 16));
    const auto node_count = static_cast<size_t>(get_setting("NODES", 200));
    for (size_t count = 20; cluster.nodes.size() < node_count; count *= 3) {
      while (cluster.nodes.size() < std::min(count, node_count)) {
        cluster.register_node(draw_link(cluster.nodes.size()));
      }
      cluster.start_nodes();
    }
  }

  // Prints the figures of the Task that `make_task` returns for a client with a cold peer cache.
  template <typename MakeTask>
  auto measure_transfer(const char* name, uint64_t TransportStatistics::* bytes,
                        MakeTask make_task) {
    const auto process = cluster.start_client(
        user, {.upload_window_bytes = static_cast<uint64_t>(get_setting("WINDOW_MIB", 384)) * kMiB},
        [](NetworkContext context, const NodeIdentity&) {
          return std::make_unique<NatLimitedTransport>(
              context.loop, context.transport,
              NatLimits{.dial_count_per_window =
                            static_cast<size_t>(get_setting("NAT_ENTRIES", 4000))});
        });
    const auto get_mib = [&] {
      return static_cast<double>(process->context.transport.get_statistics().*bytes) / kMiB;
    };
    auto task = make_task(process->client);
    task.start();
    int step_count = 0;
    std::string timeline;
    for (double previous_mib = 0; !task.is_done(); world.run_for(100ms)) {
      if (++step_count % 10 != 0) continue;
      timeline += fmt::format(" {:.0f}", get_mib() - std::exchange(previous_mib, get_mib()));
    }
    const auto chunk_count = static_cast<double>(file.chunk_count);
    fmt::print(
        "{}: {:.1f} s, {:.1f}% of the link, {:.3f} times the bytes, {:.2f} dials per chunk, {} "
        "hedges\n",
        name, step_count / 10.0, 1000 * chunk_count * kMiB / step_count / link_rate,
        get_mib() / chunk_count,
        static_cast<double>(process->context.transport.get_statistics().dial_count) / chunk_count,
        process->client.get_statistics().hedge_count);
    if (get_setting("TIMELINE", 0) > 0) fmt::print("MiB per second:{}\n", timeline);
    return task.await_resume();
  }

  SeededRandom random{static_cast<uint64_t>(get_setting("SEED", 1))};
  double link_rate = kMegabit * get_setting("MBIT", 1000);
  TestFile file{"file",
                static_cast<size_t>(get_setting("DURATION_S", 60) * link_rate / kMaxChunkSize)};
};

TEST_F(ExperimentTest, DISABLED_PutAndGet) {
  start_network();
  user.host.link = {10ms, 0.0005, link_rate, link_rate};
  const auto chunks = measure_transfer(
      "put", &TransportStatistics::sent_bytes,
      [&](Client& client) { return upload_file(user.host.loop, client, file, variants); });
  ASSERT_TRUE(chunks);
  if (get_setting("GET", 1) == 0) return;
  world.run_for(1min);
  const auto failed_count = static_cast<size_t>(get_setting("FAILED_NODES", 0));
  for (size_t index = 0; index < failed_count; ++index)
    cluster.nodes[3 + index].host.is_online = false;
  EXPECT_TRUE(measure_transfer("get", &TransportStatistics::received_bytes, [&](Client& client) {
    return download_file(user.host.loop, client, list_addresses(*chunks));
  }));
}

}  // namespace
}  // namespace larkspur::sim
