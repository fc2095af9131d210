#include "testing/world/world.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "common/core/async.hpp"

namespace larkspur::sim {
namespace {

// Returns the request. Method 1 also reads and returns the payload; method 2 never answers.
struct EchoServer final : RequestHandler {
  EchoServer(World& world, Link link = {})
      : host(world.add_host(link)),
        key(world.generate_key_pair().public_key),
        process(world, host, key) {
    process.transport.set_handler(this);
  }

  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    Message response{request.body, {}};
    if (request.method == 1) {
      CO_ASSIGN_OR_RETURN(response.payload, co_await request.read_payload());
    }
    if (request.method == 2) co_await sleep_for(host.loop, 24h);
    co_return response;
  }

  Task<Result<CallResult>> call_peer(const EchoServer& peer, MethodId method = 0,
                                     bool is_fresh = false) {
    return process.transport.call(
        {get_endpoint(peer.host), peer.key}, method, {"body", Payload::make_size_only("tag", kMiB)},
        {.timeout = 100s, .max_response_payload_size = kMiB, .use_fresh_connection = is_fresh});
  }

  Host& host;
  PublicKey key;
  Process process;
};

TEST(World, ConcurrentTransfersShareTheSlowestLink) {
  World world({});
  EchoServer client(world);
  EchoServer server(world, {.up_bytes_per_second = 1e9, .down_bytes_per_second = kMiB});
  std::vector<Task<Result<CallResult>>> calls(10);
  for (auto& call : calls) call = client.call_peer(server, 1);
  for (const auto& result : world.run_task(gather(client.host.loop, std::move(calls)))) {
    EXPECT_EQ(result.value().message.payload.get_bytes(), "tag");
  }
  EXPECT_NEAR(to_seconds(world.get_time().time_since_epoch()), 10, 0.5);
}

TEST(World, ARenoFlowFollowsTheMathisFormula) {
  World world({});
  const Link link{
      .latency = 20ms, .loss_fraction = 0.0015, .congestion_control = CongestionControl::kReno};
  EchoServer client(world, link);
  EchoServer server(world, link);
  std::vector<Task<Result<CallResult>>> calls(24);
  for (auto& call : calls) call = client.call_peer(server, 1);
  ASSERT_TRUE(world.run_task(gather(client.host.loop, std::move(calls))).back());
  const double expected_rate = kSegmentSize / 0.08 * std::sqrt(1.5 / 0.003);
  EXPECT_NEAR(25 * kMiB / to_seconds(world.get_time().time_since_epoch()), expected_rate,
              0.2 * expected_rate);
}

TEST(World, AnUnreadPayloadIsNotSent) {
  World world({});
  EchoServer client(world);
  EchoServer server(world);
  EXPECT_EQ(world.run_task(client.call_peer(server)).value().peer_key, server.key);
  EXPECT_EQ(client.process.transport.get_statistics().sent_payload_bytes, 0);
}

TEST(World, AFirewallAffectsOnlyNewConnections) {
  World world({});
  EchoServer client(world);
  EchoServer unknown_peer(world);
  EchoServer server(world);
  ASSERT_TRUE(world.run_task(client.call_peer(server)));
  server.host.firewall = Firewall::kReject;
  EXPECT_TRUE(world.run_task(client.call_peer(server)));
  EXPECT_EQ(world.run_task(client.call_peer(server, 0, true)).error().code,
            ErrorCode::kConnectionFailed);
  server.host.firewall = Firewall::kStatefulNat;
  EXPECT_TRUE(world.run_task(client.call_peer(server, 0, true)));
  EXPECT_EQ(world.run_task(unknown_peer.call_peer(server)).error().code, ErrorCode::kTimeout);
}

TEST(World, AKilledProcessResetsItsRequests) {
  World world({});
  EchoServer client(world);
  auto server = std::make_unique<EchoServer>(world);
  auto call = client.call_peer(*server, 2);
  call.start();
  world.run_for(1s);
  server.reset();
  world.run_for(1s);
  ASSERT_TRUE(call.is_done());
  EXPECT_EQ(call.await_resume().error().code, ErrorCode::kConnectionFailed);
}

TEST(World, APowerLossKeepsSyncedWritesAndLosesSomeOthers) {
  World world({});
  Host& host = world.add_host();
  {
    Process process(world, host, {});
    ASSERT_TRUE(world.run_task(process.store.put_chunk({}, {})));
    for (int index = 0; index < 64; ++index) {
      process.store.put_chunk(world.get_random().generate_id<ChunkAddress>(), {}).start();
    }
  }
  EXPECT_TRUE(host.disk.content.replicas.contains({}));
  EXPECT_LT(host.disk.content.replicas.size(), 60);
}

TEST(World, HostsThatShareAProcessorDelayEachOther) {
  World world({});
  EchoServer client(world);
  Processor& core = world.add_processor({.handshake = 100ms});
  std::deque<EchoServer> servers;
  std::vector<Task<Result<CallResult>>> calls(40);
  for (int index = 0; index < 4; ++index) servers.emplace_back(world).host.loop.set_processor(core);
  for (size_t index = 0; index < calls.size(); ++index) {
    calls[index] = client.call_peer(servers[index % servers.size()], 0, true);
  }
  const TimePoint start_time = world.get_time();
  for (const auto& result : world.run_task(gather(client.host.loop, std::move(calls)))) {
    EXPECT_TRUE(result);
  }
  EXPECT_EQ(core.get_busy_duration(), 4s);
  EXPECT_NEAR(to_seconds(world.get_time() - start_time), 4, 1);
}

Task<> call_random_peers(EchoServer& caller, std::deque<EchoServer>& peers) {
  while (true) {
    const EchoServer& peer = peers[caller.host.random.generate_below(peers.size())];
    EXPECT_TRUE(co_await caller.call_peer(peer, caller.host.random.generate_below(2)));
  }
}

uint64_t run_random_traffic(uint64_t seed, size_t thread_count) {
  World world({.seed = seed, .thread_count = thread_count});
  std::deque<EchoServer> peers;
  for (int index = 0; index < 100; ++index) peers.emplace_back(world, Link{.loss_fraction = 0.005});
  Processor& core = world.add_processor({.handshake = 5ms, .message = 1ms});
  for (size_t index = 0; index < 50; ++index) peers[index].host.loop.set_processor(core);
  std::vector<Task<>> tasks;
  for (EchoServer& peer : peers) tasks.emplace_back(call_random_peers(peer, peers)).start();
  world.run_for(5s);
  return world.get_trace_digest();
}

TEST(World, ASeedReproducesARunOnAnyNumberOfThreads) {
  EXPECT_EQ(run_random_traffic(1, 1), run_random_traffic(1, 4));
  EXPECT_NE(run_random_traffic(1, 1), run_random_traffic(2, 1));
}

}  // namespace
}  // namespace larkspur::sim
