#include "common/transport/nat_table_monitor.hpp"

#include <linux/filter.h>
#include <sys/socket.h>

#include <list>

#include "common/transport/socket.hpp"
#include "common/transport/threaded_transport.hpp"
#include "common/transport/transport_fixture.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur::transport {
namespace {

// Returns how often 100,000 dials with these chances of a loss show a full table.
int count_detections(double syn_loss_fraction, double hello_loss_fraction) {
  SeededRandom random(1);
  NatTableMonitor monitor;
  int detection_count = 0;
  for (TimePoint now; now < TimePoint(100'000s); now += 1s) {
    const NatTableMonitor::Dial dial{now, random.generate_fraction() < syn_loss_fraction,
                                     random.generate_fraction() < hello_loss_fraction};
    detection_count += monitor.record_handshake(dial, now) ? 1 : 0;
  }
  return detection_count;
}

TEST(NatTableMonitorTest, TellsAFullTableFromALossyLink) {
  EXPECT_GT(count_detections(0.5, 0.01), 1000);
  for (const double fraction : {0.01, 0.1, 0.3}) EXPECT_EQ(count_detections(fraction, fraction), 0);
}

TEST(NatTableMonitorTest, TellsAFullTableFromDeadPeers) {
  NatTableMonitor monitor;
  TimePoint now;
  for (; now < TimePoint(10min); now += 100ms) {
    if (now.time_since_epoch() % 15s == 0s) monitor.record_success();
    ASSERT_FALSE(monitor.record_timeout(now));
  }
  EXPECT_TRUE(monitor.record_timeout(now + 1min));
}

TEST(NatTableMonitorTest, TellsAFullTableFromAnOutage) {
  NatTableMonitor monitor;
  for (TimePoint now; now < TimePoint(2min); now += 100ms) {
    // The first and the last dials overlap the time when the link works.
    ASSERT_FALSE(monitor.record_timeout(now, now < TimePoint(10s) || now > TimePoint(110s)));
  }
}

class NatBackoffTest : public TransportTest {
 protected:
  // The listener is the first socket on its port.
  static int find_listening_socket(const Peer& peer) {
    int descriptor = 0;
    while (get_local_endpoint(descriptor) != peer.destination.endpoint) ++descriptor;
    return descriptor;
  }

  // Opens one more connection of `joiner` for each flow index from `first_index` to `end_index`.
  void open_connections(const Peer& peer, int first_index, int end_index, bool loses_syns) {
    const int listener = find_listening_socket(peer);
    sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog filter{1, &drop_all};
    if (loses_syns) setsockopt(listener, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter));
    std::vector<Task<Result<CallResult>>> calls;
    const uint64_t dial_count = joiner->get_statistics().dial_count + end_index - first_index;
    for (int index = first_index; index < end_index; ++index) {
      calls.push_back(
          start_call(joiner, peer.destination, kEcho, {},
                     {.timeout = kTestTimeout, .flow_index = static_cast<uint8_t>(index)}));
    }
    ASSERT_TRUE(wait_until([&] { return joiner->get_statistics().dial_count == dial_count; }));
    setsockopt(listener, SOL_SOCKET, SO_DETACH_FILTER, &filter, sizeof(filter));
    for (auto& running : calls) ASSERT_THAT(finish_call(running), succeeds());
  }

  Peer joiner = start_peer({.limits = TransportLimits::make_for_node()});
  Peer sibling = start_peer();
};

TEST_F(NatBackoffTest, DialsOfAJoinFitIntoASmallTable) {
  constexpr int kNatEntryCount = 512;
  const auto count_admission_dials = [&](const TransportLimits& limits) {
    const Peer dialler = start_peer({.limits = limits});
    int dial_count = 0;
    for (; dial_count < kNatEntryCount && dialler->get_dial_budget() >= 0.5; ++dial_count) {
      EXPECT_THAT(call(dialler, sibling.destination, kEcho, {},
                       {.timeout = kTestTimeout, .use_fresh_connection = true}),
                  succeeds());
    }
    return dial_count;
  };
  TransportLimits limits = TransportLimits::make_for_node();
  limits.limit_nat_entries(kNatEntryCount);
  EXPECT_LT(count_admission_dials(limits), kNatEntryCount / 2);
  EXPECT_KNOWN_BUG(count_admission_dials(TransportLimits::make_for_node()) < kNatEntryCount);
}

TEST_F(NatBackoffTest, ANodeWithDefaultLimitsBacksOffUntilItFitsASmallTable) {
  open_connections(sibling, 0, 200, false);
  EXPECT_EQ(joiner->get_statistics().connection_count, 200);
  open_connections(sibling, 200, 220, true);
  open_connections(sibling, 220, 240, true);
  EXPECT_LE(joiner->get_statistics().connection_count, 128);

  // Admission dials while half of the budget remains.
  for (int count = 0; joiner->get_dial_budget() >= 0.5; ++count) {
    ASSERT_LT(count, 128);
    ASSERT_THAT(call(joiner, sibling.destination, kEcho, {},
                     {.timeout = kTestTimeout, .use_fresh_connection = true}),
                succeeds());
  }
}

TEST_F(NatBackoffTest, AClientWithDefaultLimitsBacksOffWhenItsDialsStall) {
  const auto client =
      create_threaded_transport(
          loop, {.key_pair = generate_key_pair(), .limits = TransportLimits::make_for_client()})
          .value();
  const auto echo = [&](bool is_fresh) {
    return client->call(sibling.destination, kEcho, {},
                        {.timeout = kTestTimeout, .use_fresh_connection = is_fresh});
  };
  for (int count = 0; count < 600; ++count) ASSERT_THAT(loop.run_task(echo(count > 0)), succeeds());
  EXPECT_GT(client->get_dial_budget(), 0.9);

  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  setsockopt(find_listening_socket(sibling), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter));
  std::list<Task<Result<CallResult>>> stalled_calls;
  while (client->get_dial_budget() > 0.5) {
    ASSERT_LT(stalled_calls.size(), 100);
    stalled_calls.emplace_back(echo(true)).start();
    ASSERT_THAT(loop.run_task(echo(false)), succeeds());
    run_for(100ms);
  }
  EXPECT_THAT(loop.run_task(echo(false)), succeeds());
}

}  // namespace
}  // namespace larkspur::transport
