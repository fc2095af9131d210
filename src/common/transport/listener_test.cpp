#include <sys/socket.h>

#include <ranges>
#include <thread>

#include "common/transport/raw_peer_fixture.hpp"
#include "common/transport/request_throttle.hpp"
#include "common/transport/transport_fixture.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur::transport {
namespace {

// The listening side, against peers that are oversized, slow or flooding.
class ListenerTest : public TransportTest {
 protected:
  void start_server(const TransportLimits& limits = {}) { server = start_peer({.limits = limits}); }

  std::unique_ptr<RawPeer> open_silent_peer() {
    const int descriptor = open_dialling_socket(server.destination.endpoint, std::nullopt).value();
    return std::make_unique<RawPeer>(descriptor, TlsRole::kDialler, generate_key_pair());
  }

  std::unique_ptr<RawPeer> connect_raw_peer() {
    auto peer = open_silent_peer();
    EXPECT_TRUE(wait_until([&] { return peer->poll_socket(); }));
    return peer;
  }

  [[nodiscard]] bool wait_for_frames(RawPeer& peer, size_t frame_count) {
    return wait_until(
        [&] { return peer.poll_socket() && peer.received_frames.size() >= frame_count; });
  }

  [[nodiscard]] bool wait_for_connection_count(size_t count) {
    return wait_until([&] { return server->get_statistics().connection_count == count; });
  }

  Result<CallResult> send_heartbeat() {
    return call(start_peer(), server.destination, kEcho, {"heartbeat", {}},
                make_options(kTestTimeout, Priority::kControl));
  }

  Peer server;
};

TEST_F(ListenerTest, ClosesConnectionOnInvalidFrames) {
  start_server();
  const RequestFrame withheld{.method = kHang, .payload_size = kMaxPayloadSize};
  const std::vector<std::vector<Frame>> cases = {{RequestFrame{.body_size = kMaxBodySize + 1}},
                                                 {RequestFrame{.payload_size = UINT32_MAX}},
                                                 {ResponseFrame{}},
                                                 {withheld, withheld},
                                                 {withheld, DataFrame{0, "without credit"}}};
  for (const std::vector<Frame>& frames : cases) {
    const auto peer = connect_raw_peer();
    for (const Frame& frame : frames) peer->send_frame(frame);
    EXPECT_TRUE(wait_for_connection_count(0));
    EXPECT_EQ(handler.running_count, 0);
  }
  EXPECT_THAT(send_heartbeat(), succeeds());
}

TEST_F(ListenerTest, CountsHandshakeAsBlockedOnlyAfterSecondsWithoutBytes) {
  start_server();
  for (const Duration duration : {Duration(0s), Duration(2500ms)}) {
    auto peer = open_silent_peer();
    ASSERT_TRUE(wait_for_connection_count(1));
    run_for(duration);
    peer.reset();
    ASSERT_TRUE(wait_for_connection_count(0));
    EXPECT_EQ(server->get_statistics().blocked_handshake_count, duration > 0s ? 1 : 0);
  }
}

TEST_F(ListenerTest, ReadsTheBytesOfAnUnfinishedFrameAfterADelay) {
  start_server();
  const auto peer = connect_raw_peer();
  std::string frame_head;
  append_frame(DataFrame{0, std::string(kMaxBatchSize, 'x')}, frame_head);
  peer->send_bytes(frame_head);
  run_for(20ms);
  const uint64_t previous_bytes = server->get_statistics().received_bytes;
  const std::string part(40 * kKiB, 'x');
  peer->send_bytes(part);
  EXPECT_TRUE(wait_until(
      [&] { return server->get_statistics().received_bytes >= previous_bytes + part.size(); }));
}

TEST_F(ListenerTest, SkipsHandshakeOfDiallerThatHasGivenUp) {
  start_server();
  // The server's loop does not run until the peer has sent its ClientHello and closed its side.
  const auto peer = open_silent_peer();
  while (!is_established(peer->get_descriptor())) std::this_thread::yield();
  peer->poll_socket();
  ASSERT_EQ(shutdown(peer->get_descriptor(), SHUT_WR), 0);
  ASSERT_TRUE(wait_until([&] {
    peer->poll_socket();
    return peer->failure.has_value();
  }));
  EXPECT_EQ(server->get_statistics().sent_bytes, 0);
  EXPECT_THAT(send_heartbeat(), succeeds());
}

TEST_F(ListenerTest, SkipsHandshakeOfDiallerThatGivesUpAfterAccept) {
  start_server();
  auto peer = open_silent_peer();
  ASSERT_TRUE(wait_for_connection_count(1));
  peer->poll_socket();
  peer.reset();
  ASSERT_TRUE(wait_for_connection_count(0));
  EXPECT_EQ(server->get_statistics().received_bytes, 0);
}

TEST_F(ListenerTest, ClosesConnectionThatDoesNotSpeakTls) {
  start_server({.handshake_timeout = 1h});
  const int descriptor = open_dialling_socket(server.destination.endpoint, std::nullopt).value();
  const ScopeExit close_socket([&] { close(descriptor); });
  ASSERT_TRUE(wait_for_connection_count(1));
  const std::string_view request = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_EQ(send(descriptor, request.data(), request.size(), 0), request.size());
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(ListenerTest, ClosesSilentConnectionAtHandshakeTimeout) {
  start_server({.handshake_timeout = 50ms});
  const auto peer = open_silent_peer();
  std::array<char, 1> byte{};
  EXPECT_TRUE(wait_until([&] { return recv(peer->get_descriptor(), byte.data(), 1, 0) == 0; }));
}

TEST_F(ListenerTest, BoundsHandshakesAndStillServes) {
  start_server({.max_inbound_handshake_count = 4, .handshake_timeout = 1h});
  std::vector<std::unique_ptr<RawPeer>> silent_peers(6);
  for (auto& peer : silent_peers) peer = open_silent_peer();
  ASSERT_TRUE(wait_for_connection_count(4));
  run_for(20ms);
  EXPECT_EQ(server->get_statistics().connection_count, 4);
  EXPECT_THAT(send_heartbeat(), succeeds());
}

// A silent dialler delays the last packet of the TCP handshake.
constexpr Duration kAcceptDelay = 500ms;

// Each connection is silent after `first_bytes`. The result closes the connections.
auto open_silent_connections(const Endpoint& endpoint, uint32_t subnet_count,
                             uint32_t connection_count = 300, std::string_view first_bytes = {}) {
  std::vector<int> descriptors;
  for (uint32_t index = 0; index < connection_count; ++index) {
    const IpAddress source = IpAddress::from_v4(0x7f000101 + ((index % subnet_count) << 8));
    descriptors.push_back(open_dialling_socket(endpoint, source).value());
    while (!first_bytes.empty() &&
           send(descriptors.back(), first_bytes.data(), first_bytes.size(), 0) < 0 &&
           errno == EAGAIN) {
      std::this_thread::yield();
    }
  }
  return ScopeExit([descriptors] { std::ranges::for_each(descriptors, close); });
}

std::string record_client_hello(const KeyPair& key_pair) {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  const ScopeExit close_socket([&] { close(descriptors[1]); });
  RawPeer(descriptors[0], TlsRole::kDialler, key_pair).poll_socket();
  std::string hello(4 * kKiB, '\0');
  hello.resize(std::max<ssize_t>(recv(descriptors[1], hello.data(), hello.size(), 0), 0));
  EXPECT_FALSE(hello.empty());
  return hello;
}

TEST_F(ListenerTest, SilentConnectionsOfFewSubnetsDoNotBlockAnother) {
  start_server({.max_inbound_handshake_count = 16});
  const auto sockets = open_silent_connections(server.destination.endpoint, 3);
  run_for(kAcceptDelay);
  EXPECT_THAT(send_heartbeat(), succeeds());
}

TEST_F(ListenerTest, SilentConnectionsOfManySubnetsDoNotDelayAnother) {
  start_server({.max_inbound_handshake_count = 16});
  const auto sockets = open_silent_connections(server.destination.endpoint, 32);
  run_for(kAcceptDelay);
  const auto result = call(start_peer(), server.destination, kEcho, {}, make_options(4s));
  EXPECT_THAT(result, succeeds());
}

TEST_F(ListenerTest, PartialHellosOfManySubnetsDoNotDelayAnother) {
  start_server({.max_inbound_handshake_count = 16});
  const auto sockets = open_silent_connections(server.destination.endpoint, 300, 300, "\x16");
  EXPECT_THAT(call(start_peer(), server.destination, kEcho, {}, make_options(8s)), succeeds());
}

// At 2 s for each connection, the kernel's queue would drain in 23 s.
TEST_F(ListenerTest, AbandonedHandshakesOfManySubnetsDoNotBlockAnother) {
  start_server();
  const auto sockets = open_silent_connections(server.destination.endpoint, 32, 1500,
                                               record_client_hello(generate_key_pair()));
  const Peer client = start_peer({.limits = {.handshake_timeout = kTestTimeout}});
  EXPECT_THAT(call(client, server.destination, kEcho, {}, make_options(15s)), succeeds());
}

// As with 128 slots and 1,300 subnets, none of which exhausts its budget.
TEST_F(ListenerTest, ReplayedHellosOfTenSubnetsPerSlotDoNotBlockAnother) {
  start_server({.max_inbound_handshake_count = 4});
  const auto sockets = open_silent_connections(server.destination.endpoint, 41, 41,
                                               record_client_hello(generate_key_pair()));
  const auto result = call(start_peer(), server.destination, kEcho, {}, make_options(5s));
  if (!result) ASSERT_EQ(result.error().code, ErrorCode::kTimeout);
  EXPECT_KNOWN_BUG(result.has_value());
}

TEST_F(ListenerTest, BurstOfSlowDiallersLosesNoHandshake) {
  start_server({.max_inbound_handshake_count = 4});
  std::vector<std::unique_ptr<RawPeer>> peers(8);
  for (auto& peer : peers) peer = open_silent_peer();
  run_for(kAcceptDelay);
  EXPECT_TRUE(wait_until([&] {
    return std::ranges::count_if(
               peers, [](auto& peer) { return !peer->poll_socket() && !peer->failure; }) == 0;
  }));
  for (const auto& peer : peers) EXPECT_FALSE(peer->failure);
}

// TrafficMeter sets these rates once monthly_traffic_limit is exhausted.
TEST_F(ListenerTest, PingsOfManySubnetsMoveNoBytesAtRateZero) {
  start_server();
  const Peer sibling = start_peer();
  auto inbound_call = start_call(sibling, server.destination, kHang);
  auto outbound_call = start_call(server, sibling.destination, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 2; }));
  server->set_rate_limits(0, 0);
  const TransportStatistics initial = server->get_statistics();
  EXPECT_FALSE(finish_call(inbound_call));
  EXPECT_THAT(finish_call(outbound_call), fails_with(ErrorCode::kConnectionFailed, "exhausted"));
  EXPECT_THAT(call(server, sibling.destination, kEcho),
              fails_with(ErrorCode::kConnectionFailed, "exhausted"));
  for (uint32_t index = 0; index < 64; ++index) {
    const Peer peer = start_peer({.source_address = IpAddress::from_v4(0x7f000101 + (index << 8))});
    EXPECT_THAT(
        call(peer, server.destination, kEcho, {}, make_options(kTestTimeout, Priority::kControl)),
        fails_with(ErrorCode::kConnectionFailed, ""));
  }
  EXPECT_EQ(server->get_statistics().sent_bytes, initial.sent_bytes);
  EXPECT_EQ(server->get_statistics().received_bytes, initial.received_bytes);

  server->set_rate_limits(kMiB, kMiB);
  EXPECT_THAT(send_heartbeat(), succeeds());
  EXPECT_THAT(call(server, sibling.destination, kEcho), succeeds());
}

TEST_F(ListenerTest, PingsOfManySubnetsStayWithinTheUploadLimit) {
  server = start_peer({.upload_rate_limit = kKiB});
  const TimePoint start_time = loop.get_time();
  for (uint32_t index = 0; index < 64; ++index) {
    const Peer peer = start_peer({.source_address = IpAddress::from_v4(0x7f000101 + (index << 8))});
    std::ignore =
        call(peer, server.destination, kEcho, {}, make_options(kTestTimeout, Priority::kControl));
  }
  const uint64_t allowed_bytes = kKiB * (2 + (loop.get_time() - start_time) / 1s);
  EXPECT_LE(server->get_statistics().sent_bytes, allowed_bytes);

  const Peer sibling = start_peer();
  ASSERT_THAT(call(server, sibling.destination, kEcho), succeeds());
  for (int index = 0; index < 3; ++index) {
    EXPECT_THAT(call(sibling, server.destination, kEcho, {},
                     {.timeout = kTestTimeout, .use_fresh_connection = true}),
                succeeds());
  }
}

TEST_F(ListenerTest, ServesAnotherSubnetWhileManyKeysFillTheRequestLimit) {
  start_server({.max_request_count = 64});
  std::vector<Peer> peers;
  std::vector<Task<Result<CallResult>>> calls;
  // The first four use the limit, and the others the reserve.
  for (uint32_t index = 0; index < 12; ++index) {
    peers.push_back(start_peer({.source_address = IpAddress::from_v4(0x7f000101 + (index << 8))}));
    for (int count = index < 4 ? 16 : 4; count > 0; --count) {
      calls.push_back(start_call(peers.back(), server.destination, kHang));
    }
    ASSERT_TRUE(wait_until([&] { return handler.running_count == calls.size(); }));
    ASSERT_THAT(call(start_peer(), server.destination, kDownload), succeeds());
  }
}

TEST_F(ListenerTest, AcceptsProbeFromSubnetWhoseTransfersAreThrottled) {
  server = start_peer({.download_rate_limit = 16 * kKiB});
  const TransportOptions options{.source_address = IpAddress::from_v4(0x7f000201)};
  const Peer client = start_peer(options);
  const Message request{std::string(kKiB, 'b'), {}};
  ASSERT_TRUE(std::ranges::any_of(std::views::iota(0, 4000), [&](int) {
    return !call(client, server.destination, kEcho, request, {.priority = Priority::kClient});
  }));
  EXPECT_THAT(call(start_peer(options), server.destination, kEcho, request,
                   make_options(kTestTimeout, Priority::kControl)),
              succeeds());
}

TEST_F(ListenerTest, RequestFloodStaysWithinTheUploadLimit) {
  constexpr uint64_t kRate = 64 * kKiB;
  server = start_peer({.upload_rate_limit = kRate});
  const Peer client = start_peer({.source_address = IpAddress::from_v4(0x7f000201)});
  const TimePoint start_time = loop.get_time();
  for (int index = 0; index < 200; ++index) {
    std::ignore = call(client, server.destination, kLongResponse);
  }
  EXPECT_LT(server->get_statistics().sent_bytes,
            2 * RequestThrottle::kBurstSize + 2 * kRate * ((loop.get_time() - start_time) / 1s));
  EXPECT_THAT(send_heartbeat(), succeeds());
}

TEST_F(ListenerTest, EvictsIdleConnectionAndAnswersBusyWhenNoneIsIdle) {
  start_server({.max_inbound_connection_count = 2});
  const std::array clients = {start_peer(), start_peer(), start_peer()};
  auto first = start_call(clients[0], server.destination, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  ASSERT_THAT(call(clients[1], server.destination, kEcho), succeeds());
  const auto second = start_call(clients[2], server.destination, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 2; }));

  const auto refused = call(clients[1], server.destination, kEcho);
  ASSERT_THAT(refused, fails_with(ErrorCode::kBusy, "connection limit"));
  EXPECT_TRUE(refused.error().is_answer);
  first = {};
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  EXPECT_THAT(call(clients[1], server.destination, kEcho), succeeds());
}

TEST_F(ListenerTest, EvictsBusyConnectionOfDominantSubnetForAnotherSubnet) {
  start_server({.max_inbound_connection_count = 4});
  std::vector<std::unique_ptr<RawPeer>> peers(4);
  for (auto& peer : peers) (peer = connect_raw_peer())->send_frame(RequestFrame{.method = kHang});
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 4; }));
  const Peer client = start_peer({.source_address = IpAddress::from_v4(0x7f000201)});
  EXPECT_THAT(call(client, server.destination, kEcho), succeeds());
  EXPECT_EQ(handler.running_count, 3);
}

TEST_F(ListenerTest, ClosesIdleConnection) {
  start_server({.idle_timeout = 100ms, .progress_interval = 10ms});
  const auto peer = connect_raw_peer();
  EXPECT_TRUE(wait_for_connection_count(0));
}

TEST_F(ListenerTest, GivesFloodingPeerOneQuarterAndStillAnswersHeartbeats) {
  start_server({.max_request_count = 40});
  std::vector<std::unique_ptr<RawPeer>> peers;
  for (const size_t expected_count : {10, 20, 30, 40, 40}) {
    const size_t admitted_count = expected_count - handler.running_count;
    RawPeer& peer = *peers.emplace_back(connect_raw_peer());
    for (StreamId id = 0; id < 100; ++id)
      peer.send_frame(RequestFrame{id, kHang, Priority::kClient});
    ASSERT_TRUE(wait_for_frames(peer, 100 - admitted_count));
    EXPECT_EQ(peer.received_frames.back(), Frame(ResetFrame{99, ResetReason::kRequestLimit}));
    EXPECT_EQ(handler.running_count, expected_count);
  }
  EXPECT_THAT(send_heartbeat(), succeeds());
}

TEST_F(ListenerTest, RefusesBodiesAndResponsesPastPeerByteLimit) {
  start_server({.max_buffered_bytes = 4 * kMaxBodySize});
  const Peer client = start_peer();
  const Message request{std::string(kMaxBodySize, 'b'), {}};
  auto running = start_call(client, server.destination, kHang, request);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  EXPECT_THAT(call(client, server.destination, kEcho, request),
              fails_with(ErrorCode::kBusy, "request limit"));
  EXPECT_THAT(call(client, server.destination, kLongResponse),
              fails_with(ErrorCode::kBusy, "request limit"));
  EXPECT_THAT(call(start_peer(), server.destination, kEcho, request), succeeds());
  running = {};
  EXPECT_THAT(call(client, server.destination, kEcho, request), succeeds());
}

TEST_F(ListenerTest, ClosesPeerThatFloodsWithoutReading) {
  start_server({.max_request_count = 4, .progress_interval = 1h});
  const auto peer = connect_raw_peer();
  StreamId stream_id = 0;
  EXPECT_TRUE(wait_until([&] {
    std::string bytes;
    while (!peer->has_unsent_bytes() && bytes.size() < 256 * kKiB) {
      append_frame(RequestFrame{stream_id++, kHang}, bytes);
    }
    peer->send_bytes(bytes);
    return server->get_statistics().connection_count == 0;
  }));
}

TEST_F(ListenerTest, ReleasesResponsesOfPeerThatDoesNotReadOrGiveCredit) {
  start_server({.progress_interval = 100ms});
  for (const uint32_t credit : {kMaxPayloadSize, 0UL}) {
    const auto peer = connect_raw_peer();
    for (StreamId id = 0; id < 64; ++id) {
      peer->send_frame(
          RequestFrame{.stream_id = id, .method = kDownload, .response_credit = credit});
    }
    EXPECT_TRUE(wait_for_connection_count(0));
    EXPECT_EQ(handler.count_held_downloads(), 0);
  }
}

TEST_F(ListenerTest, EndsStalledTransferOnConnectionThatMovesOtherBytes) {
  // With `min_progress_bytes` at 0, the connection always counts as moving.
  start_server(
      {.min_progress_bytes = 0, .progress_interval = 20ms, .max_transfer_duration = 100ms});
  for (const RequestFrame& head :
       {RequestFrame{.method = kDownload},
        RequestFrame{.method = kEcho, .payload_size = kMaxPayloadSize}}) {
    const auto peer = connect_raw_peer();
    peer->send_frame(head);
    EXPECT_TRUE(wait_for_connection_count(0));
    EXPECT_EQ(handler.count_held_downloads(), 0);
    EXPECT_EQ(handler.running_count, 0);
  }
}

TEST_F(ListenerTest, ClosesPeerThatTricklesBody) {
  start_server({.progress_interval = 50ms});
  const auto peer = connect_raw_peer();
  peer->send_frame(RequestFrame{.body_size = kMaxBodySize});
  EXPECT_TRUE(wait_until([&] {
    peer->send_frame(DataFrame{0, "b"});
    return server->get_statistics().connection_count == 0;
  }));
}

TEST_F(ListenerTest, FailsReadOfTrickledPayloadWithTimeout) {
  start_server({.progress_interval = 50ms});
  const auto peer = connect_raw_peer();
  peer->send_frame(RequestFrame{.method = kEcho, .payload_size = kMaxPayloadSize});
  ASSERT_TRUE(wait_for_frames(*peer, 1));
  ASSERT_TRUE(wait_until([&] {
    peer->send_frame(DataFrame{0, "p"});
    return peer->poll_socket() && peer->received_frames.size() == 2;
  }));
  EXPECT_EQ(std::get<ResponseFrame>(peer->received_frames[1]).error_code, ErrorCode::kTimeout);
}

TEST_F(ListenerTest, DownloadLimitLetsClientPayloadPassQueuedRepair) {
  start_server();
  const Peer relay = start_peer({.download_rate_limit = 2 * kMiB});
  std::vector<Task<Result<CallResult>>> repairs(8);
  for (auto& repair : repairs) {
    repair = start_call(relay, server.destination, kDownload, {},
                        make_options(kTestTimeout, Priority::kUrgentRepair));
  }
  ASSERT_TRUE(wait_until([&] { return relay->get_statistics().received_payload_bytes > 0; }));
  ASSERT_THAT(call(relay, server.destination, kDownload), succeeds());
  // Each class has received about 1 MiB.
  EXPECT_GT(relay->get_statistics().received_payload_bytes, kMiB * 3 / 2);
  EXPECT_LT(relay->get_statistics().received_payload_bytes, 4 * kMiB);
}

TEST_F(ListenerTest, RateLimitsGiveClientsHalfBesideManyRepairConnections) {
  for (const bool is_upload_limit : {false, true}) {
    server = start_peer();
    const Peer client = start_peer();
    (is_upload_limit ? server : client)->set_rate_limits(2 * kMiB, 2 * kMiB);
    ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
    std::vector<Task<Result<CallResult>>> repairs(8);
    CallOptions options = make_options(kTestTimeout, Priority::kUrgentRepair);
    for (auto& repair : repairs) {
      ++options.flow_index;
      repair = start_call(client, server.destination, kDownload, {}, options);
    }
    ASSERT_THAT(call(client, server.destination, kDownload), succeeds());
    EXPECT_LT(client->get_statistics().received_payload_bytes, 4 * kMiB) << is_upload_limit;
  }
}

TEST_F(ListenerTest, ReportsProgressOnlyForCallsWithPayloadInTransit) {
  server = start_peer({.upload_rate_limit = 64 * kKiB, .download_rate_limit = 64 * kKiB});
  const Peer client = start_peer();
  std::vector<Task<Result<CallResult>>> calls;
  const auto start_observed_call = [&](MethodId method, size_t payload_size) {
    auto progress_count = std::make_shared<std::atomic<uint64_t>>();
    calls.push_back(start_call(client, server.destination, method,
                               {"", generate_payload(payload_size), progress_count}));
    return progress_count;
  };
  const auto unanswered_count = start_observed_call(kHang, 0);
  // The second payload of each direction is queued behind the first for 16 s.
  const std::array counts = {start_observed_call(kDownload, 0), start_observed_call(kDownload, 0),
                             start_observed_call(kEcho, kMiB), start_observed_call(kEcho, kMiB)};
  for (const auto& count : counts) EXPECT_TRUE(wait_until([&] { return *count >= 2; }));
  for (const auto& task : calls) EXPECT_FALSE(task.is_done());
  EXPECT_EQ(*unanswered_count, 0);
}

struct RateLimitCase {
  std::string name;
  TransportOptions server;
  TransportOptions client;
};

void PrintTo(const RateLimitCase& test_case, std::ostream* output) { *output << test_case.name; }

class RateLimitTest : public TransportTest, public testing::WithParamInterface<RateLimitCase> {};

constexpr uint64_t kRateLimit = 2 * kMiB;

// The last echo is queued for several progress intervals, which must not fail it.
TEST_P(RateLimitTest, HoldsForPayloadsAndLetsHeartbeatPass) {
  TransportOptions server_options = GetParam().server;
  server_options.limits.progress_interval = 500ms;
  const Peer server = start_peer(server_options);
  const Peer client = start_peer(GetParam().client);
  const Message request{"", generate_payload(kMiB)};
  const TimePoint start_time = loop.get_time();
  std::vector<Task<Result<CallResult>>> calls(4);
  for (auto& task : calls) task = start_call(client, server.destination, kEcho, request);

  ASSERT_THAT(finish_call(calls[0]), succeeds());
  ASSERT_THAT(call(client, server.destination, kEcho, {"heartbeat", {}}), succeeds());
  EXPECT_LT(client->get_statistics().received_payload_bytes, 2 * kMiB);
  for (auto& task : std::span(calls).subspan(1)) EXPECT_THAT(finish_call(task), succeeds());
  // 2 s at the limit, less the burst.
  EXPECT_GT(loop.get_time() - start_time, 1850ms);
}

INSTANTIATE_TEST_SUITE_P(
    Directions, RateLimitTest,
    testing::Values(RateLimitCase{"ServerUpload", {.upload_rate_limit = kRateLimit}, {}},
                    RateLimitCase{"ServerDownload", {.download_rate_limit = kRateLimit}, {}},
                    RateLimitCase{"ClientUpload", {}, {.upload_rate_limit = kRateLimit}},
                    RateLimitCase{"ClientDownload", {}, {.download_rate_limit = kRateLimit}}));

}  // namespace
}  // namespace larkspur::transport
