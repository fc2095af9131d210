#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

TEST_F(TransportTest, EchoesEverySizeOverOneConnection) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  for (const size_t body_size : {0UL, 1UL, 16 * kKiB, 16 * kKiB + 1, kMaxBodySize}) {
    for (const size_t payload_size : {0UL, 1UL, 16 * kKiB, 16 * kKiB + 1, kMaxPayloadSize}) {
      const Message request{random.generate_bytes(body_size), generate_payload(payload_size)};
      const auto result = call(client, server.destination, kEcho, request);
      ASSERT_THAT(result, succeeds());
      EXPECT_TRUE(result->message.body == request.body);
      EXPECT_TRUE(result->message.payload.get_bytes() == request.payload.get_bytes());
    }
  }
  const TransportStatistics statistics = client->get_statistics();
  EXPECT_EQ(statistics.dial_count, 1);
  EXPECT_EQ(statistics.connection_count, 1);
  EXPECT_EQ(statistics.sent_payload_bytes, 5 * (kMaxPayloadSize + 32 * kKiB + 2));
  EXPECT_EQ(statistics.received_payload_bytes, statistics.sent_payload_bytes);
  EXPECT_EQ(statistics.sent_bytes, server->get_statistics().received_bytes);
}

TEST_F(TransportTest, AuthenticatesBothKeys) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  const auto result = call(client, {server.destination.endpoint, std::nullopt}, kEcho);
  ASSERT_THAT(result, succeeds());
  EXPECT_EQ(result->peer_key, server.destination.key);
  EXPECT_EQ(handler.last_peer_key, client.destination.key);
}

TEST_F(TransportTest, SendsNothingToPeerWithAnotherKey) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  handler.last_peer_key = {};
  EXPECT_THAT(call(client, {server.destination.endpoint, client.destination.key}, kEcho),
              fails_with(ErrorCode::kWrongPeer, "expected"));
  run_for(20ms);
  EXPECT_EQ(handler.last_peer_key, PublicKey{});
}

TEST_F(TransportTest, RefusesPeerOfAnotherNetwork) {
  const Peer server = start_peer({.network_id = random.generate_id<NetworkId>()});
  EXPECT_THAT(call(start_peer(), server.destination, kEcho),
              fails_with(ErrorCode::kWrongPeer, "another network"));
}

TEST_F(TransportTest, RefusesPeerWithOtherPlacementParameters) {
  const Peer server = start_peer();
  for (const NetworkParameters& parameters :
       {NetworkParameters{.group_size = 3}, NetworkParameters{.standby_count = 0},
        NetworkParameters{.failure_domain = FailureDomain::kNode}}) {
    EXPECT_THAT(call(start_peer({.network_parameters = parameters}), server.destination, kEcho),
                fails_with(ErrorCode::kInvalidNetworkFile, "other parameters"));
  }
  const Peer other_prices = start_peer({.network_parameters = {.price_ceiling{2000}}});
  EXPECT_THAT(call(other_prices, server.destination, kEcho), succeeds());
}

TEST_F(TransportTest, DialsFromListenOrSourceAddress) {
  const Peer server = start_peer();
  const IpAddress address = IpAddress::from_v4(0x7f000107);
  for (const TransportOptions& options : {TransportOptions{.listen_endpoint = Endpoint{address, 0}},
                                          TransportOptions{.source_address = address}}) {
    handler.last_peer_endpoint = {};
    ASSERT_THAT(call(start_peer(options), server.destination, kEcho), succeeds());
    EXPECT_EQ(handler.last_peer_endpoint.address, address);
  }
}

TEST_F(TransportTest, ConnectsOverIpv6) {
  const IpAddress address = *IpAddress::from_text("::1");
  if (!TlsTransport::create(loop, {.source_address = address})) GTEST_SKIP() << "no ::1 address";
  const Peer server = start_peer({.listen_endpoint = Endpoint{address, 0}});
  ASSERT_THAT(call(start_peer(), server.destination, kEcho), succeeds());
  EXPECT_EQ(handler.last_peer_endpoint.address, address);
}

TEST_F(TransportTest, NamesInvalidOptions) {
  const Peer server = start_peer();
  EXPECT_THAT(TlsTransport::create(loop, {.listen_endpoint = server.destination.endpoint}),
              fails_with(ErrorCode::kIoError, server.destination.endpoint.to_text()));
  EXPECT_THAT(TlsTransport::create(loop, {.source_address = IpAddress::from_text("192.0.2.1")}),
              fails_with(ErrorCode::kIoError, "192.0.2.1"));
  EXPECT_THAT(TlsTransport::create(loop, {.upload_rate_limit = 0}),
              fails_with(ErrorCode::kInvalidArgument, "rate limit"));
}

TEST_F(TransportTest, ReportsRefusedConnectionAsLocalError) {
  const Peer client = start_peer();
  const Destination closed = start_peer().destination;
  const auto result = call(client, closed, kEcho);
  ASSERT_THAT(result, fails_with(ErrorCode::kConnectionFailed, "refused"));
  EXPECT_FALSE(result.error().is_answer);
}

TEST_F(TransportTest, CarriesHandlerErrorWithoutControlCharacters) {
  const Peer server = start_peer();
  const auto result = call(start_peer(), server.destination, kFail, {"full\x1b[2J\xff", {}});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error(), (Error{ErrorCode::kBusy, "full?[2J?", 1500ms, true}));
}

TEST_F(TransportTest, DoesNotSendUnreadPayload) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  const Message request{"stored", generate_payload(kMaxPayloadSize)};
  const auto blocked_call = start_call(client, server.destination, kHang, request);
  ASSERT_THAT(call(client, server.destination, kIgnorePayload, request), succeeds());
  EXPECT_EQ(client->get_statistics().sent_payload_bytes, 0);
  EXPECT_THAT(call(client, server.destination, kEcho, request), succeeds());
}

TEST_F(TransportTest, RefusesOversizedMessagesAndKeepsConnection) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  EXPECT_THAT(call(client, server.destination, kEcho, {std::string(kMaxBodySize + 1, 'b'), {}}),
              fails_with(ErrorCode::kProtocolError, "the limits are"));
  EXPECT_THAT(call(client, server.destination, kDownload, {},
                   {.timeout = kTestTimeout, .max_response_payload_size = kKiB}),
              fails_with(ErrorCode::kProtocolError, "above the limit of 1024"));
  handler.download = std::make_shared<const std::string>(kMaxPayloadSize + 1, 'd');
  EXPECT_THAT(call(client, server.destination, kDownload),
              fails_with(ErrorCode::kInternal, "the limits are"));
  EXPECT_EQ(client->get_statistics().dial_count, 1);
}

TEST_F(TransportTest, CancelsHandlerWhenCallIsCancelled) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  auto task = start_call(client, server.destination, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  task = {};
  EXPECT_TRUE(wait_until([&] { return handler.running_count == 0; }));
  EXPECT_TRUE(client->is_connected(*server.destination.key));
}

TEST_F(TransportTest, RemovingHandlerCancelsRequestsAndReleasesResponses) {
  const Peer server = start_peer({.upload_rate_limit = 10 * kKiB});
  const Peer client = start_peer();
  auto running = start_call(client, server.destination, kHang);
  auto sending = start_call(client, server.destination, kDownload);
  ASSERT_TRUE(wait_until([&] { return handler.count_held_downloads() == 1; }));
  server->set_handler(nullptr);
  EXPECT_EQ(handler.running_count, 0);
  EXPECT_EQ(handler.count_held_downloads(), 0);
  for (const auto& result :
       {finish_call(running), finish_call(sending), call(client, server.destination, kEcho)}) {
    ASSERT_THAT(result, fails_with(ErrorCode::kBusy, "the peer"));
    EXPECT_TRUE(result.error().is_answer);
  }
}

TEST_F(TransportTest, DisconnectFailsCallsAndCancelsTheirHandlers) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  auto task = start_call(client, server.destination, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  client->disconnect(*server.destination.key);
  EXPECT_FALSE(client->is_connected(*server.destination.key));
  EXPECT_THAT(finish_call(task), fails_with(ErrorCode::kConnectionFailed, "closed locally"));
  EXPECT_TRUE(wait_until([&] { return handler.running_count == 0; }));
}

TEST_F(TransportTest, RecordsContactsInBothDirections) {
  const IpAddress client_address = IpAddress::from_v4(0x7f000108);
  const Peer server = start_peer();
  const Peer client = start_peer({.source_address = client_address});
  EXPECT_FALSE(client->get_last_contact_time(kLoopback));
  const auto task = start_call(client, server.destination, kHang);
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  EXPECT_TRUE(client->get_last_contact_time(kLoopback));
  // The handler of a dial-back must see that the witness had not been contacted.
  EXPECT_FALSE(server->get_last_contact_time(client_address));
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  EXPECT_TRUE(server->get_last_contact_time(client_address));
}

TEST_F(TransportTest, ResolvesAddressesAndLocalHostName) {
  const Peer peer = start_peer();
  for (const char* host : {"127.0.0.1", "localhost"}) {
    const auto endpoints = loop.run_task(peer->resolve_host({host, 7}));
    ASSERT_THAT(endpoints, succeeds());
    EXPECT_THAT(*endpoints, testing::Contains(Endpoint{kLoopback, 7}));
  }
}

TEST_F(TransportTest, KeepsAnswersCorrectWhileOtherCallsAreCancelledAtRandomPoints) {
  const Peer server = start_peer({.download_rate_limit = 400 * kMiB});
  const Peer client = start_peer({.upload_rate_limit = 400 * kMiB});
  const std::string source = random.generate_bytes(kMaxPayloadSize);
  const auto pick_bytes = [&](size_t max_size) {
    const size_t size = random.generate_below(max_size >> random.generate_below(12));
    return source.substr(random.generate_below(source.size() - size), size);
  };
  for (int round = 0; round < 60; ++round) {
    std::vector<std::pair<Message, Task<Result<CallResult>>>> calls;
    for (int index = 0; index < 12; ++index) {
      const Message request{pick_bytes(128 * kKiB), Payload::copy_from(pick_bytes(kMiB))};
      CallOptions options = make_options(kTestTimeout, Priority(random.generate_below(4)));
      options.use_fresh_connection = random.generate_below(10) == 0;
      calls.emplace_back(request, start_call(client, server.destination, kEcho, request, options));
    }
    while (calls.size() > 6) {
      run_for(Duration(random.generate_below(600)));
      std::swap(calls[random.generate_below(calls.size())], calls.back());
      calls.pop_back();
    }
    for (auto& [request, task] : calls) {
      const auto result = finish_call(task);
      ASSERT_THAT(result, succeeds());
      ASSERT_TRUE(result->message.body == request.body);
      ASSERT_TRUE(result->message.payload.get_bytes() == request.payload.get_bytes());
    }
  }
  EXPECT_TRUE(wait_until([&] { return handler.running_count == 0; }));
  EXPECT_TRUE(wait_until([&] { return server->get_statistics().connection_count == 1; }));
}

}  // namespace
}  // namespace larkspur::transport
