#include "common/transport/threaded_transport.hpp"

#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

class ThreadedTransportTest : public TransportTest {
 protected:
  std::unique_ptr<Transport> create_client(TransportLimits limits = {}) {
    return create_threaded_transport(loop, {.key_pair = generate_key_pair(), .limits = limits})
        .value();
  }

  std::vector<Peer> start_servers(size_t server_count) {
    std::vector<Peer> servers(server_count);
    std::ranges::generate(servers, [this] { return start_peer(); });
    return servers;
  }
};

TEST_F(ThreadedTransportTest, ConcurrentCallsGetTheirOwnResponses) {
  const std::vector<Peer> servers = start_servers(8);
  const auto client = create_client();
  std::vector<Payload> payloads;
  std::vector<Task<Result<CallResult>>> calls;
  for (size_t index = 0; index < 32; ++index) {
    payloads.push_back(generate_payload(100 * kKiB));
    calls.push_back(client->call(servers[index % servers.size()].destination, kEcho,
                                 {"", payloads.back()}, make_options()));
  }
  const auto results = loop.run_task(gather(loop, std::move(calls)));
  for (size_t index = 0; index < results.size(); ++index) {
    ASSERT_THAT(results[index], succeeds());
    EXPECT_TRUE(results[index]->message.payload.get_bytes() == payloads[index].get_bytes());
  }
  const TransportStatistics statistics = client->get_statistics();
  EXPECT_EQ(statistics.dial_count, servers.size());
  EXPECT_EQ(statistics.sent_payload_bytes, payloads.size() * 100 * kKiB);
  EXPECT_EQ(statistics.received_payload_bytes, statistics.sent_payload_bytes);
}

TEST_F(ThreadedTransportTest, DestroyingTheTaskCancelsTheHandler) {
  const Peer server = start_peer();
  auto client = create_client();
  auto hanging_call = client->call(server.destination, kHang, {}, make_options(1h));
  hanging_call.start();
  ASSERT_TRUE(wait_until([&] { return handler.running_count == 1; }));
  hanging_call = {};
  EXPECT_TRUE(wait_until([&] { return handler.running_count == 0; }));
  EXPECT_TRUE(client->is_connected(*server.destination.key));
}

TEST_F(ThreadedTransportTest, ReportsOpenedAndClosedConnections) {
  const Peer server = start_peer();
  const PublicKey key = *server.destination.key;
  const auto client = create_client();
  EXPECT_FALSE(client->is_connected(key));
  ASSERT_THAT(loop.run_task(client->call(server.destination, kEcho, {}, make_options())),
              succeeds());
  EXPECT_TRUE(client->is_connected(key));
  client->disconnect(key);
  EXPECT_TRUE(wait_until([&] { return !client->is_connected(key); }));
}

TEST_F(ThreadedTransportTest, TheDialBudgetRecoversWhileIdle) {
  const Peer server = start_peer();
  const auto client = create_client({.nat_entry_count = 80});
  auto hanging_call = client->call(server.destination, kHang, {}, make_options(1h));
  hanging_call.start();
  ASSERT_TRUE(wait_until([&] { return client->get_dial_budget() < 1; }));
  EXPECT_TRUE(wait_until([&] { return client->get_dial_budget() == 1; }));
}

TEST_F(ThreadedTransportTest, AllThreadsShareTheRateLimit) {
  constexpr uint64_t kRate = 4 * kMiB;
  const std::vector<Peer> servers = start_servers(4);
  const auto client =
      create_threaded_transport(loop, {.key_pair = generate_key_pair(), .upload_rate_limit = kRate})
          .value();
  const TimePoint start_time = loop.get_time();
  std::vector<Task<Result<CallResult>>> calls;
  calls.reserve(servers.size());
  for (const Peer& server : servers) {
    calls.push_back(
        client->call(server.destination, kEcho, {"", generate_payload(kMiB)}, make_options()));
  }
  for (const auto& result : loop.run_task(gather(loop, std::move(calls))))
    ASSERT_THAT(result, succeeds());
  // A tenth of a second is the burst.
  EXPECT_GT(loop.get_time() - start_time, 850ms);
}

TEST_F(ThreadedTransportTest, TheConnectionLimitHoldsOverAllThreads) {
  const auto client = create_client({.max_outbound_connection_count = 4});
  for (const Peer& server : start_servers(16)) {
    ASSERT_THAT(loop.run_task(client->call(server.destination, kEcho, {}, make_options())),
                succeeds());
    EXPECT_LE(client->get_statistics().connection_count, 4);
  }
}

}  // namespace
}  // namespace larkspur::transport
