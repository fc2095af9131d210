#include "common/transport/port_check.hpp"
#include "common/transport/port_probe.hpp"
#include "common/transport/socket.hpp"
#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

constexpr Duration kIdleTimeout = 50ms;
constexpr CallOptions kProbe{
    .timeout = kTestTimeout, .use_fresh_connection = true, .keeps_connection = true};

class KeptConnectionTest : public TransportTest {
 protected:
  Peer start_keeping_peer(TransportLimits limits = {.idle_timeout = kIdleTimeout}) {
    Peer peer = start_peer({.limits = limits});
    peer->set_keep_policy([this](uint64_t key_prefix) { return key_prefix != excluded_prefix; });
    return peer;
  }

  static size_t count_connections(const Peer& peer) {
    return peer->get_statistics().connection_count;
  }
  static uint64_t count_handshakes(const Peer& peer) {
    return peer->get_statistics().dial_count - peer->get_statistics().port_check_count;
  }

  uint64_t excluded_prefix = 0;
  Peer dialler = start_keeping_peer();
  Peer listener = start_keeping_peer();
};

TEST_F(KeptConnectionTest, OnlyConnectionsThatThePolicyNamesOutlastTheIdleTimeout) {
  const Peer other = start_keeping_peer();
  excluded_prefix = other.destination.key->get_prefix();
  ASSERT_THAT(call(dialler, listener.destination, kEcho), succeeds());
  ASSERT_THAT(call(dialler, other.destination, kEcho), succeeds());
  run_for(6 * kIdleTimeout);
  EXPECT_FALSE(dialler->is_connected(*other.destination.key));
  const TimePoint time = loop.get_time();
  EXPECT_GE(dialler->get_last_contact_time(kLoopback), time);
  EXPECT_THAT(call(listener, dialler.destination, kEcho), succeeds());
  EXPECT_EQ(listener->get_statistics().dial_count, 0);
}

TEST_F(KeptConnectionTest, ConnectionsAboveTheLimitAreNotKept) {
  const Peer limited =
      start_keeping_peer({.max_kept_connection_count = 1, .idle_timeout = kIdleTimeout});
  ASSERT_THAT(call(limited, listener.destination, kEcho), succeeds());
  ASSERT_THAT(call(dialler, limited.destination, kEcho), succeeds());
  run_for(6 * kIdleTimeout);
  EXPECT_EQ(count_connections(limited), 1);
}

TEST_F(KeptConnectionTest, PeersThatDialledEachOtherKeepOneConnection) {
  auto reverse_call = start_call(listener, dialler.destination, kEcho);
  ASSERT_THAT(call(dialler, listener.destination, kEcho), succeeds());
  ASSERT_THAT(finish_call(reverse_call), succeeds());
  ASSERT_EQ(count_handshakes(dialler) + count_handshakes(listener), 2);
  run_for(6 * kIdleTimeout);
  EXPECT_EQ(count_connections(dialler), 1);
  EXPECT_EQ(count_connections(listener), 1);
}

class PortCheckTest : public KeptConnectionTest {
 protected:
  void SetUp() override { ASSERT_THAT(call(dialler, listener.destination, kEcho), succeeds()); }
};

TEST_F(PortCheckTest, ProbesInBothDirectionsDialWithoutAHandshake) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(call(dialler, listener.destination, kEcho, {}, kProbe), succeeds());
    EXPECT_THAT(call(listener, dialler.destination, kEcho, {}, kProbe), succeeds());
  }
  EXPECT_EQ(dialler->get_statistics().port_check_count, 3);
  EXPECT_EQ(listener->get_statistics().port_check_count, 3);
  EXPECT_EQ(count_handshakes(dialler) + count_handshakes(listener), 1);
}

TEST_F(PortCheckTest, OpenConnectionDoesNotHideAClosedPort) {
  const int descriptor = open_listening_socket({kLoopback, 0}).value();
  const Destination closed{get_local_endpoint(descriptor), dialler.destination.key};
  platform::close_socket(descriptor);
  EXPECT_THAT(call(listener, closed, kEcho, {}, kProbe),
              fails_with(ErrorCode::kConnectionFailed, "refused"));
}

TEST_F(PortCheckTest, OpenConnectionDoesNotHideAnotherNodeAtThePort) {
  const Peer other = start_keeping_peer();
  ASSERT_THAT(call(other, listener.destination, kEcho), succeeds());
  EXPECT_THAT(
      call(listener, {other.destination.endpoint, dialler.destination.key}, kEcho, {}, kProbe),
      fails_with(ErrorCode::kWrongPeer, ""));
  EXPECT_EQ(listener->get_statistics().port_check_count, 1);
}

// A firewall may pass nothing but TLS.
TEST_F(PortCheckTest, StalledCheckIsFollowedByAHandshake) {
  const int descriptor = open_listening_socket({kLoopback, 0}).value();
  const ScopeExit close_listener([&] { platform::close_socket(descriptor); });
  const Destination silent{get_local_endpoint(descriptor), dialler.destination.key};
  for (const Duration timeout : {2100ms, 500ms}) {
    CallOptions options = kProbe;
    options.timeout = timeout;
    const auto result = call(listener, silent, kEcho, {}, options);
    ASSERT_THAT(result, fails_with(ErrorCode::kTimeout, ""));
    EXPECT_EQ(result.error().timeout_phase, CallPhase::kHandshake);
  }
  EXPECT_EQ(listener->get_statistics().port_check_count, 1);
  EXPECT_EQ(count_handshakes(listener), 1);
}

TEST_F(PortCheckTest, InvalidChallengeGetsNoResponse) {
  for (const size_t size :
       {size_t{1}, PortCheckKey::kChallengeSize, 3 * PortCheckKey::kChallengeSize}) {
    const PortProbe probe =
        loop.run_task(probe_port(loop, listener.destination.endpoint, {}, kTestTimeout,
                                 std::string(size, PortCheckKey::kMarker)));
    EXPECT_EQ(probe.response, "");
  }
  EXPECT_TRUE(listener->is_connected(*dialler.destination.key));
}

}  // namespace
}  // namespace larkspur::transport
