#include <netinet/in.h>
#include <sys/socket.h>

#include "common/transport/raw_peer_fixture.hpp"
#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

// Longer than the kernel delays an acknowledgement.
constexpr Duration kAcknowledgedTimeout = 1s;

// The dialling side, against real listeners and against a socket that the test drives.
class ConnectionPoolTest : public TransportTest {
 protected:
  ~ConnectionPoolTest() override { close(raw_listener); }

  std::unique_ptr<RawPeer> accept_raw_peer(
      std::span<const std::string_view> protocol_names = kProtocolNames) {
    std::optional<AcceptedSocket> socket;
    EXPECT_TRUE(wait_until([&] {
      if (!socket) socket = accept_socket(raw_listener).value();
      return socket.has_value();
    }));
    auto peer = std::make_unique<RawPeer>(socket.value().descriptor, TlsRole::kListener,
                                          raw_key_pair, protocol_names);
    EXPECT_TRUE(wait_until([&] {
      peer->poll_socket();
      return peer->failure || !peer->received_frames.empty();
    }));
    return peer;
  }

  std::unique_ptr<RawPeer> connect_to_raw_peer(const Peer& client) {
    auto task = start_call(client, raw_destination, kEcho);
    auto peer = accept_raw_peer();
    peer->send_frame(ResponseFrame{});
    EXPECT_THAT(finish_call(task), succeeds());
    return peer;
  }

  int raw_listener = open_listening_socket({kLoopback, 0}).value();
  KeyPair raw_key_pair = generate_key_pair();
  Destination raw_destination{get_local_endpoint(raw_listener), raw_key_pair.public_key};
};

TEST_F(ConnectionPoolTest, ConcurrentCallsShareOneDial) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  std::vector<Task<Result<CallResult>>> calls(20);
  for (auto& task : calls) task = start_call(client, server.destination, kEcho);
  for (auto& task : calls) EXPECT_THAT(finish_call(task), succeeds());
  EXPECT_EQ(client->get_statistics().dial_count, 1);
}

TEST_F(ConnectionPoolTest, FreshConnectionIsDialledAndClosedForOneCall) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  ASSERT_THAT(call(client, server.destination, kEcho, {},
                   {.timeout = kTestTimeout, .use_fresh_connection = true}),
              succeeds());
  EXPECT_EQ(client->get_statistics().dial_count, 2);
  EXPECT_EQ(client->get_statistics().connection_count, 1);
}

TEST_F(ConnectionPoolTest, DoesNotReuseConnectionForAnotherEndpoint) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  const Destination moved{start_peer().destination.endpoint, server.destination.key};
  EXPECT_THAT(call(client, moved, kEcho), fails_with(ErrorCode::kConnectionFailed, "refused"));
}

TEST_F(ConnectionPoolTest, KeepsOneConnectionPerFlowIndex) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  CallOptions options = make_options();
  for (const uint8_t flow_index : {0, 1, 0, 1}) {
    options.flow_index = flow_index;
    ASSERT_THAT(call(client, server.destination, kEcho, {}, options), succeeds());
  }
  EXPECT_EQ(client->get_statistics().dial_count, 2);
}

TEST_F(ConnectionPoolTest, IdleTimeoutEndsOnlyACallWithoutProgress) {
  const Peer server = start_peer();
  const Peer client = start_peer({.download_rate_limit = 300 * kKiB});
  CallOptions options = make_options(2s);
  options.is_idle_timeout = true;
  EXPECT_THAT(call(client, server.destination, kDownload, {}, options), succeeds());
  options.timeout = 50ms;
  EXPECT_THAT(call(client, server.destination, kHang, {}, options),
              fails_with(ErrorCode::kTimeout, "timed out"));
}

TEST_F(ConnectionPoolTest, IdleTimeoutEndsUnansweredCallOnBusyConnection) {
  const Peer server = start_peer();
  const Peer client = start_peer({.download_rate_limit = 300 * kKiB});
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  CallOptions options = make_options(2s);
  options.is_idle_timeout = true;
  const auto unanswered_call = start_call(client, server.destination, kHang, {}, options);
  // The downloads take about three times `options.timeout`.
  for (int index = 0; index < 2; ++index)
    ASSERT_THAT(call(client, server.destination, kDownload), succeeds());
  EXPECT_TRUE(unanswered_call.is_done());
}

TEST_F(ConnectionPoolTest, IdleTimeoutKeepsUnansweredCallBehindAnEarlierTransfer) {
  const Peer server = start_peer();
  const Peer client = start_peer({.download_rate_limit = 200 * kKiB});
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  auto download = start_call(client, server.destination, kDownload);
  CallOptions options = make_options(2s);
  options.is_idle_timeout = true;
  auto unanswered_call = start_call(client, server.destination, kHang, {}, options);
  ASSERT_THAT(finish_call(download), succeeds());
  EXPECT_FALSE(unanswered_call.is_done());
  EXPECT_THAT(finish_call(unanswered_call), fails_with(ErrorCode::kTimeout, "timed out"));
}

TEST_F(ConnectionPoolTest, RedialsPeerThatRestarted) {
  TransportOptions options{.key_pair = generate_key_pair()};
  Peer server = start_peer(options);
  const Peer client = start_peer();
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  server.transport.reset();
  options.listen_endpoint = server.destination.endpoint;
  server = start_peer(options);
  EXPECT_THAT(call(client, server.destination, kEcho), succeeds());
  EXPECT_EQ(client->get_statistics().dial_count, 2);
}

TEST_F(ConnectionPoolTest, DropsConnectionWhoseRequestIsNotAcknowledged) {
  const Peer client = start_peer();
  const auto peer = connect_to_raw_peer(client);
  // The peer's kernel drops each segment, because its TTL is below this minimum.
  const int min_ttl = 255;
  ASSERT_EQ(setsockopt(peer->get_descriptor(), IPPROTO_IP, IP_MINTTL, &min_ttl, sizeof(min_ttl)),
            0);
  EXPECT_THAT(call(client, raw_destination, kEcho, {}, make_options(30ms)),
              fails_with(ErrorCode::kTimeout, "request timed out"));
  EXPECT_EQ(client->get_statistics().connection_count, 0);
}

TEST_F(ConnectionPoolTest, KeepsConnectionToSlowPeerUntilMaxSilenceDuration) {
  for (const auto& [max_silence_duration, expected_connection_count] :
       {std::pair<Duration, size_t>{kTestTimeout, 1}, {kAcknowledgedTimeout, 0}}) {
    const Peer client = start_peer({.limits{.max_silence_duration = max_silence_duration}});
    const auto peer = connect_to_raw_peer(client);
    EXPECT_THAT(call(client, raw_destination, kEcho, {}, make_options(kAcknowledgedTimeout)),
                fails_with(ErrorCode::kTimeout, "request timed out"));
    EXPECT_EQ(client->get_statistics().connection_count, expected_connection_count);
  }
}

TEST_F(ConnectionPoolTest, ReportsThatTheKernelOfASilentPeerHasAcknowledgedTheRequest) {
  const Peer client = start_peer();
  EXPECT_FALSE(client->is_acknowledged(*raw_destination.key));
  const auto peer = connect_to_raw_peer(client);
  ASSERT_THAT(call(client, raw_destination, kEcho, {}, make_options(kAcknowledgedTimeout)),
              fails_with(ErrorCode::kTimeout, "request timed out"));
  // The frame that cancels the request is acknowledged a little later.
  EXPECT_TRUE(wait_until([&] { return client->is_acknowledged(*raw_destination.key); }));
}

TEST_F(ConnectionPoolTest, NextCallContinuesHandshakeWithSlowListener) {
  const Peer client = start_peer({.limits{.handshake_timeout = kTestTimeout}});
  ASSERT_THAT(call(client, raw_destination, kEcho, {}, make_options(kAcknowledgedTimeout)),
              fails_with(ErrorCode::kTimeout, "TLS handshake timed out"));
  auto second = start_call(client, raw_destination, kEcho);
  const auto peer = accept_raw_peer();
  peer->send_frame(ResponseFrame{.stream_id = 1});
  EXPECT_THAT(finish_call(second), succeeds());
  EXPECT_EQ(client->get_statistics().dial_count, 1);
}

TEST_F(ConnectionPoolTest, TimesOutHandshakeWithSilentListener) {
  const auto result =
      call(start_peer({.limits{.handshake_timeout = 50ms}}), raw_destination, kEcho);
  ASSERT_THAT(result, fails_with(ErrorCode::kTimeout, "TLS handshake timed out"));
  EXPECT_EQ(result.error().timeout_phase, CallPhase::kHandshake);
}

TEST_F(ConnectionPoolTest, TimesOutConnectWhenSynIsDropped) {
  // The kernel drops a SYN while the backlog is full.
  ASSERT_EQ(listen(raw_listener, 0), 0);
  const Peer first_client = start_peer();
  const auto queued = start_call(first_client, raw_destination, kEcho);
  ASSERT_TRUE(wait_until([&] { return first_client->get_statistics().sent_bytes > 0; }));
  const auto result =
      call(start_peer({.limits{.handshake_timeout = 50ms}}), raw_destination, kEcho);
  ASSERT_THAT(result, fails_with(ErrorCode::kTimeout, "connection timed out"));
  EXPECT_EQ(result.error().timeout_phase, CallPhase::kConnect);
}

TEST_F(ConnectionPoolTest, ReportsOtherProtocolVersion) {
  const Peer client = start_peer();
  auto task = start_call(client, raw_destination, kEcho);
  const auto peer = accept_raw_peer(std::array<std::string_view, 1>{"larkspur/1"});
  EXPECT_THAT(finish_call(task), fails_with(ErrorCode::kUnsupportedVersion, "larkspur/2"));
}

TEST_F(ConnectionPoolTest, AgreesOnACommonProtocolVersionWithANewerPeer) {
  const Peer client = start_peer();
  auto task = start_call(client, raw_destination, kEcho);
  const auto peer = accept_raw_peer(std::array<std::string_view, 2>{"larkspur/4", "larkspur/3"});
  EXPECT_TRUE(wait_until([&] { return client->is_connected(*raw_destination.key); }));
}

TEST_F(ConnectionPoolTest, ProbesAPeerOfProtocolVersion2WithAHandshake) {
  constexpr std::array<std::string_view, 1> kOldNames = {"larkspur/2"};
  const Peer client = start_peer();
  auto first_call = start_call(client, raw_destination, kEcho);
  const auto first_peer = accept_raw_peer(kOldNames);
  auto probe =
      start_call(client, raw_destination, kEcho, {},
                 {.timeout = kTestTimeout, .use_fresh_connection = true, .keeps_connection = true});
  const auto second_peer = accept_raw_peer(kOldNames);
  second_peer->send_frame(ResponseFrame{});
  EXPECT_THAT(finish_call(probe), succeeds());
  EXPECT_EQ(client->get_statistics().port_check_count, 0);
}

TEST_F(ConnectionPoolTest, EndsVersion2ConnectionsFromTheActivationTime) {
  constexpr std::array<std::string_view, 1> kOldNames = {"larkspur/2"};
  NetworkParameters parameters{.protocol_3_unix_time_s = 7'000'000'000};
  const Peer client = start_peer();
  client->follow_parameters(parameters);
  auto task = start_call(client, raw_destination, kEcho);
  const auto peer = accept_raw_peer(kOldNames);
  peer->send_frame(ResponseFrame{});
  EXPECT_THAT(finish_call(task), succeeds());

  parameters.protocol_3_unix_time_s = 1;
  task = start_call(client, raw_destination, kEcho);
  peer->send_frame(ResponseFrame{});
  EXPECT_THAT(finish_call(task), fails_with(ErrorCode::kUnsupportedVersion, "larkspur/3;"));
  task = start_call(client, raw_destination, kEcho);
  const auto second_peer = accept_raw_peer(kOldNames);
  EXPECT_THAT(finish_call(task), fails_with(ErrorCode::kUnsupportedVersion, "larkspur/3;"));
}

TEST_F(ConnectionPoolTest, FailsCallOnInvalidFrames) {
  const Peer client = start_peer();
  const ResponseFrame head{.body_size = 1};
  const std::vector<std::pair<std::vector<Frame>, std::string>> cases = {
      {{RequestFrame{}}, "sent a request"},
      {{DataFrame{0, "x"}}, "data before a response"},
      {{head, head}, "responded twice"},
      {{head, DataFrame{0, "xx"}}, "1 are allowed"}};
  for (const auto& [frames, text] : cases) {
    auto task = start_call(client, raw_destination, kEcho);
    const auto peer = accept_raw_peer();
    for (const Frame& frame : frames) peer->send_frame(frame);
    EXPECT_THAT(finish_call(task), fails_with(ErrorCode::kProtocolError, text));
  }
}

TEST_F(ConnectionPoolTest, ReportsBusyWithoutDialSlotAndReclaimsAbandonedDial) {
  const Peer server = start_peer();
  const Peer client =
      start_peer({.limits{.max_concurrent_dial_count = 1, .handshake_timeout = 1h}});
  auto stalled = start_call(client, raw_destination, kEcho);
  const auto result = call(client, server.destination, kEcho, {}, make_options(30ms));
  ASSERT_THAT(result, fails_with(ErrorCode::kBusy, "dial limits"));
  EXPECT_FALSE(result.error().is_answer);
  auto queued = start_call(client, server.destination, kEcho);
  run_for(5ms);
  stalled = {};
  EXPECT_THAT(finish_call(queued), succeeds());
}

TEST_F(ConnectionPoolTest, EvictsLeastRecentlyUsedIdleConnection) {
  const std::array servers = {start_peer(), start_peer(), start_peer()};
  const Peer client = start_peer({.limits{.max_outbound_connection_count = 2}});
  for (const size_t index : {0, 1, 0, 2}) {
    ASSERT_THAT(call(client, servers.at(index).destination, kEcho), succeeds());
  }
  EXPECT_TRUE(client->is_connected(*servers[0].destination.key));
  EXPECT_FALSE(client->is_connected(*servers[1].destination.key));

  const auto first = start_call(client, servers[0].destination, kHang);
  const auto second = start_call(client, servers[2].destination, kHang);
  EXPECT_THAT(call(client, servers[1].destination, kEcho, {}, make_options(30ms)),
              fails_with(ErrorCode::kBusy, "limits"));
  EXPECT_EQ(client->get_statistics().connection_count, 2);
}

TEST_F(ConnectionPoolTest, BoundsDialRate) {
  const Peer server = start_peer();
  // One dial at once, then one every 40 s.
  const Peer client = start_peer({.limits{.nat_entry_count = 4}});
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  EXPECT_THAT(
      call(client, server.destination, kEcho, {}, {.timeout = 50ms, .use_fresh_connection = true}),
      fails_with(ErrorCode::kBusy, "dial limits"));
}

TEST_F(ConnectionPoolTest, ReservedConnectionsDoNotWaitForTheDialBudget) {
  const Peer server = start_peer();
  const Peer client = start_peer({.limits{.preferred_outbound_connection_count = 2,
                                          .nat_entry_count = 16,
                                          .reserved_nat_entry_count = 8}});
  for (uint8_t index = 0; index < 8; ++index)
    ASSERT_THAT(call(client, server.destination, kEcho, {}, {.flow_index = index}), succeeds());
  EXPECT_EQ(client->get_dial_budget(), 1);
  // None has been idle for long enough to make room.
  EXPECT_EQ(client->get_statistics().connection_count, 8);
}

TEST_F(ConnectionPoolTest, ClosesIdleConnectionOnly) {
  const Peer server = start_peer();
  const Peer client = start_peer({.limits{.idle_timeout = 20ms}});
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  auto running = start_call(client, server.destination, kHang);
  run_for(60ms);
  EXPECT_FALSE(running.is_done());
  running = {};
  EXPECT_TRUE(wait_until([&] { return client->get_statistics().connection_count == 0; }));
  EXPECT_EQ(client->get_statistics().dial_count, 1);
}

}  // namespace
}  // namespace larkspur::transport
