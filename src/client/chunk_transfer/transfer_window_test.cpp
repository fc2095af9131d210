#include "client/chunk_transfer/transfer_window.hpp"

#include <gtest/gtest.h>

#include "common/rpc/forwarding_transport.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::chunk_transfer {
namespace {

// The two uploads of `full-scale` needed 130 and 204 MiB beside their chunks.
TEST(TransferWindowTest, ChunksLeaveMemoryForLargeNetwork) {
  EXPECT_LE(compute_gigabit_memory(6, 448) / kMiB + 130, 490);
  EXPECT_LE(compute_gigabit_memory(6, 3584) / kMiB + 204, 490);
  EXPECT_EQ(compute_gigabit_memory(3, 448) / kMiB, 384);
}

class ByteCountingTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;
  TransportStatistics get_statistics() const override { return statistics; }

  TransportStatistics statistics;
};

// A window with a running transfer, on paths with a round trip of 60 ms.
class MemoryLimitTest : public sim::ClusterTest {
 protected:
  static constexpr uint64_t kBaseBytes = 384 * kMiB;
  static constexpr uint64_t kGigabitRate = 125'000'000;

  void SetUp() override {
    cluster.add_nodes(3);
    user.host.link.latency = 30ms;
    for (const sim::NodeHost& node : cluster.nodes) probe.offer_node(node.get_record());
    probe.request_samples(100ms);
    slot = world.run_task(window.acquire_slot(true));
    world.run_for(2s);
    ASSERT_GE(window.estimate_path_rtt(), 60ms);
  }

  // Returns the highest limit within `duration`.
  uint64_t transfer_bytes(uint64_t bytes_per_second, Duration duration) {
    uint64_t max_limit = 0;
    for (Duration time = 0s; time < duration; time += 10ms) {
      transport.statistics.sent_payload_bytes += bytes_per_second / 100;
      world.run_for(10ms);
      max_limit = std::max(max_limit, window.compute_memory_limit(kBaseBytes));
    }
    return max_limit;
  }

  std::unique_ptr<sim::ClientProcess> process = cluster.start_client(user);
  ByteCountingTransport transport{process->context.transport};
  NetworkContext context = world.make_context(user.host, transport);
  QueueProbe probe{context};
  TransferWindow window{context, ClientOptions(), probe, Direction::kUpload};
  std::optional<Semaphore::Permit> slot;
};

TEST_F(MemoryLimitTest, BurstAfterStallDoesNotRaiseLimit) {
  for (const uint64_t burst_bytes : {20 * kMiB, 100 * kMiB, 300 * kMiB}) {
    EXPECT_EQ(transfer_bytes(kGigabitRate, 30s), kBaseBytes);
    transfer_bytes(0, 3s);
    transport.statistics.sent_payload_bytes += burst_bytes;
    EXPECT_EQ(transfer_bytes(kGigabitRate, 5s), kBaseBytes) << burst_bytes;
  }
}

TEST_F(MemoryLimitTest, FasterLinkRaisesLimit) {
  EXPECT_GT(transfer_bytes(5 * kGigabitRate / 2, 4s), 3 * kBaseBytes);
}

}  // namespace
}  // namespace larkspur::chunk_transfer
