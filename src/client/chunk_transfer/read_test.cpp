#include "common/core/async.hpp"
#include "common/core/shared_result.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/delaying_transport.hpp"

namespace larkspur::sim {
namespace {

class ReadTest : public ClusterTest {
 protected:
  void SetUp() override {
    cluster.add_nodes(15);
    address = upload(*cluster.start_client(user), {"file"}).at(0).address;
    world.run_for(5s);
    holders = cluster.rank_holders(address);
    process = cluster.start_client(user);
    challenge = world.run_task(process->client.prepare_challenge(Payload::copy_from("file/0/0")));
  }

  Result<Payload> fetch(const ChunkAddress& chunk_address) {
    return world.run_task(process->client.fetch_chunk(chunk_address));
  }

  std::vector<NodeId> list_holder_ids(size_t first_rank) const {
    std::vector<NodeId> ids;
    for (const NodeHost* node : std::span(holders).subspan(first_rank)) {
      ids.push_back(node->identity.id);
    }
    return ids;
  }

  NodeHost& move_last_copy_to_farthest_node() {
    cluster.add_nodes(25);
    world.run_for(2min);
    const auto replica = cluster.rank_holders(address)[0]->host.disk.content.replicas.at(address);
    for (NodeHost& node : cluster.nodes) {
      if (node.has_chunk(address)) node.host.disk.content.replicas.at(address).is_corrupt = true;
    }
    NodeHost& farthest = *std::ranges::max_element(cluster.nodes, {}, [&](const NodeHost& node) {
      return compute_distance(*node.get_node()->get_status().record, address.get_prefix(),
                              PositionSet::kActive);
    });
    farthest.host.disk.content.replicas[address] = replica;
    return farthest;
  }

  ChunkAddress address;
  ChunkChallenge challenge;
  std::vector<NodeHost*> holders;
  std::unique_ptr<ClientProcess> process;
};

TEST_F(ReadTest, OneStandbySuffices) {
  for (size_t rank = 0; rank < 6; ++rank) holders[rank]->kill_node();
  EXPECT_EQ(fetch(address).value().get_bytes(), "file/0/0");
}

TEST_F(ReadTest, AChunkOfRankZeroPassesTheReadAhead) {
  TaskScope read_ahead(process->context.loop);
  const auto addresses = list_addresses(upload(*cluster.start_client(user), {"other", 200}));
  Client& client = process->client;
  std::vector<std::shared_ptr<size_t>> ranks;
  for (const ChunkAddress& other : addresses) {
    ranks.push_back(client.add_fetch_rank(other, ranks.size()));
    read_ahead.spawn(
        forward_result(client.fetch_chunk(other), SharedResult<Payload>(process->context.loop)));
  }
  ranks.push_back(client.add_fetch_rank(address, ranks.size()));
  ranks.push_back(client.add_fetch_rank(address, 0));
  ASSERT_TRUE(fetch(address));
  EXPECT_LT(client.get_statistics().fetched_chunk_count, 50);
}

TEST_F(ReadTest, TheNextChunkOfAnOrderedReaderComesFromManySlowHolders) {
  constexpr double kUplinkRate = 64 * kKiB;
  cluster.add_nodes(45);
  const auto addresses = list_addresses(upload(*process, {"other", 30}));
  world.run_for(1min);
  for (NodeHost& node : cluster.nodes) node.host.link.up_bytes_per_second = kUplinkRate;
  process = cluster.start_client(user);
  std::vector<std::shared_ptr<size_t>> ranks;
  std::vector<Task<Result<Payload>>> fetches;
  for (const ChunkAddress& other : addresses) {
    ranks.push_back(process->client.add_fetch_rank(other, ranks.size()));
    fetches.push_back(process->client.fetch_chunk(other));
    fetches.back().start();
  }
  // One holder needs 16 s.
  ASSERT_TRUE(world.run_until([&] { return fetches.front().is_done(); }, 10s));
  EXPECT_TRUE(fetches.front().await_resume());
}

TEST_F(ReadTest, SlowHoldersDoNotDelayTheEndOfALongRead) {
  constexpr size_t kChunkCount = 600;
  constexpr double kRate = 25e6;
  cluster.add_nodes(45);
  const auto addresses = list_addresses(upload(*process, {"long", kChunkCount}));
  world.run_for(1min);
  // A chunk takes these six holders 26 s, and the whole read takes the link 25 s.
  for (size_t index = 3; index < 9; ++index)
    cluster.nodes[index].host.link.up_bytes_per_second = 40e3;
  process =
      cluster.start_client(cluster.add_user({.latency = 30ms, .down_bytes_per_second = kRate}));
  const TimePoint start_time = world.get_time();
  ASSERT_TRUE(world.run_task(download_file(process->context.loop, process->client, addresses)));
  EXPECT_LT(to_seconds(world.get_time() - start_time), kChunkCount * kMiB / kRate + 6);
}

TEST_F(ReadTest, ConcurrentReadersOfOneChunkShareOneDiskRead) {
  NodeHost& holder = *holders.front();
  holder.host.link.up_bytes_per_second = 2e6;
  const uint64_t initial_count = holder.host.disk.verified_read_count;
  wire::FetchChunkRequest request;
  request.set_address(address.to_bytes());
  std::deque<Process> readers;
  std::vector<Task<Result<Reply<wire::FetchChunkResponse>>>> fetches;
  while (readers.size() < 20) {
    Process& reader = readers.emplace_back(world, world.add_host({}),
                                           world.generate_key_pair().public_key, std::nullopt);
    fetches.push_back(call_rpc(reader.transport, get_destination(*holder.get_record()), request,
                               {.timeout = 1min,
                                .priority = Priority::kClient,
                                .max_response_payload_size = kMaxChunkSize}));
    fetches.back().start();
  }
  world.run_for(2s);
  EXPECT_EQ(holder.host.disk.verified_read_count, initial_count + 1);
  world.run_for(30s);
  for (auto& fetch : fetches) {
    ASSERT_TRUE(fetch.is_done());
    EXPECT_EQ(fetch.await_resume().value().payload.get_bytes(), "file/0/0");
  }
}

TEST_F(ReadTest, ProbesOfLostChunksDoNotExtendEachOthersBudget) {
  std::vector<Task<Result<ChunkProbe>>> probes(20);
  for (auto& probe : probes) {
    probe = process->client.probe_chunk(process->context.random.generate_id<ChunkAddress>(),
                                        std::nullopt);
  }
  const TimePoint start_time = world.get_time();
  for (const auto& probe : world.run_task(gather(process->context.loop, std::move(probes)))) {
    EXPECT_TRUE(probe.value().holders.empty());
  }
  EXPECT_LT(world.get_time() - start_time, 2 * ClientOptions().read_retry_budget);
}

TEST_F(ReadTest, SlowReadersOfEveryHolderDoNotBlockAFastOne) {
  wire::FetchChunkRequest request;
  request.set_address(address.to_bytes());
  std::deque<Process> readers;
  std::vector<Task<Result<Reply<wire::FetchChunkResponse>>>> fetches;
  for (int index = 0; index < 8; ++index) {
    Process& reader =
        readers.emplace_back(world, world.add_host({.down_bytes_per_second = 32 * kKiB}),
                             world.generate_key_pair().public_key, std::nullopt);
    for (const NodeHost* holder : holders) {
      fetches.push_back(call_rpc(reader.transport, get_destination(*holder->get_record()), request,
                                 {.timeout = 10min, .max_response_payload_size = kMaxChunkSize}));
      fetches.back().start();
    }
  }
  world.run_for(5s);
  const TimePoint start_time = world.get_time();
  EXPECT_EQ(fetch(address).value_or(Payload()).get_bytes(), "file/0/0");
  EXPECT_LT(world.get_time() - start_time, 1min);
}

TEST_F(ReadTest, ABurstOfReadsFillsASlowLinkWithoutDuplicates) {
  cluster.add_nodes(25);
  const Chunks chunks = upload(*process, {"burst", 100});
  world.run_for(1min);
  for (size_t index = 0; NodeHost & node : cluster.nodes) {
    node.host.link.up_bytes_per_second = std::array{1e6, 4e6, 50e6}.at(++index % 3);
    node.host.link.latency = static_cast<int64_t>(5 + index) * 1ms;
  }
  constexpr double kRate = 2.5e6;
  const std::string cache = process->client.export_peer_cache();
  process = cluster.start_client(cluster.add_user(
      {.latency = 30ms, .up_bytes_per_second = kRate, .down_bytes_per_second = kRate}));
  process->client.import_peer_cache(cache);
  std::vector<Task<Result<Payload>>> fetches;
  for (const UploadedChunk& chunk : chunks)
    fetches.push_back(process->client.fetch_chunk(chunk.address));
  const TimePoint start_time = world.get_time();
  for (const auto& payload : world.run_task(gather(process->context.loop, std::move(fetches))))
    EXPECT_TRUE(payload);
  EXPECT_LT(to_seconds(world.get_time() - start_time), 1.15 * 100 * kMiB / kRate);
  EXPECT_LT(process->context.transport.get_statistics().received_payload_bytes, 110 * kMiB);
}

TEST_F(ReadTest, AShortReadFromNearHoldersReceivesEachByteOnce) {
  const Chunks chunks = upload(*process, {"short", 4});
  world.run_for(5s);
  process = cluster.start_client(user);
  ASSERT_TRUE(fetch(address));
  ASSERT_TRUE(
      world.run_task(download_file(user.host.loop, process->client, list_addresses(chunks))));
  EXPECT_LT(process->context.transport.get_statistics().received_payload_bytes, 5500 * kKiB);
}

TEST_F(ReadTest, TheReadAheadIsSmallUntilALongRoundTripIsKnown) {
  const Chunks chunks = upload(*process, {"long", 100});
  process = cluster.start_client(user);
  EXPECT_EQ(process->client.get_read_ahead_bytes(), 64 * kMiB);
  ASSERT_TRUE(
      world.run_task(download_file(user.host.loop, process->client, list_addresses(chunks))));
  EXPECT_GE(process->client.get_read_ahead_bytes(), 224 * kMiB);
}

TEST_F(ReadTest, CorruptReplicasAreSkipped) {
  for (size_t rank = 0; rank < 6; ++rank) {
    holders[rank]->host.disk.content.replicas.at(address).is_corrupt = true;
  }
  EXPECT_EQ(fetch(address).value().get_bytes(), "file/0/0");
}

TEST_F(ReadTest, WidensToNodesOutsideTheGroup) {
  NodeHost& outsider = *std::ranges::find_if(
      cluster.nodes, [&](const NodeHost& node) { return !node.has_chunk(address); });
  outsider.host.disk.content.replicas[address] = holders[0]->host.disk.content.replicas.at(address);
  for (NodeHost* node : holders) node->host.disk.content.replicas.at(address).is_corrupt = true;
  EXPECT_EQ(fetch(address).value().get_bytes(), "file/0/0");
}

TEST_F(ReadTest, FindsTheLastCopyAtTheFarEndOfTheSection) {
  move_last_copy_to_farthest_node();
  EXPECT_TRUE(fetch(address));
}

// The partition prevents a handoff, which would bring the chunk to the nearest nodes.
TEST_F(ReadTest, FindsTheLastCopyWithoutAHandoff) {
  const Host* const holder = &move_last_copy_to_farthest_node().host;
  world.get_network().set_partition([this, holder](const Host& source, const Host& target) {
    return (&source == holder || &target == holder) && &source != &user.host &&
           &target != &user.host;
  });
  EXPECT_TRUE(fetch(address));
}

TEST_F(ReadTest, AColdReadNeedsOnlyTheBootstrapNodeAndOneHolder) {
  for (NodeHost& node : cluster.nodes) node.host.link.latency = 5ms;
  user.host.link.latency = 245ms;
  const TimePoint start_time = world.get_time();
  EXPECT_TRUE(fetch(address));
  // The two calls and their dials take seven round trips. A confirmed lookup adds at least one.
  EXPECT_LT(world.get_time() - start_time, 7.5 * 500ms);
}

TEST_F(ReadTest, AWarmReadDoesNotWaitForItsLookup) {
  ASSERT_TRUE(fetch(address));
  const std::string cache = process->client.export_peer_cache();
  process = cluster.start_client(user);
  process->client.import_peer_cache(cache);
  for (NodeHost& node : cluster.nodes) node.host.link.latency = 5ms;
  user.host.link.latency = 245ms;
  const TimePoint start_time = world.get_time();
  EXPECT_TRUE(fetch(address));
  EXPECT_LT(to_seconds(world.get_time() - start_time), 4.5 * 0.5);
}

TEST_F(ReadTest, SlowHoldersAreHedged) {
  for (size_t rank = 0; rank < 2; ++rank) holders[rank]->host.link.up_bytes_per_second = 20e3;
  const TimePoint start_time = world.get_time();
  EXPECT_TRUE(fetch(address));
  EXPECT_LT(world.get_time() - start_time, 6s);
}

TEST_F(ReadTest, AChunkIsOnlyUnavailableHoweverLongItsHoldersAreAbsent) {
  for (NodeHost* node : holders) node->kill_node();
  world.run_for(20min);
  EXPECT_EQ(get_outcome_name(fetch(address)), "unavailable");
  holders.back()->start_node();
  world.run_for(30s);
  EXPECT_TRUE(fetch(address));
}

TEST_F(ReadTest, StalledDisksCauseATemporaryError) {
  for (NodeHost* node : holders) node->host.disk.is_stalled = true;
  EXPECT_TRUE(is_temporary(fetch(address).error().code));
}

TEST_F(ReadTest, ReadsAndRepairContinueWithoutTheLedger) {
  cluster.kill_ledger();
  for (NodeHost* node : std::span(holders).first(3)) node->kill_node();
  EXPECT_TRUE(fetch(address));
  const std::vector<NodeHost*> successors = cluster.rank_holders(address);
  const auto is_repaired = [&] {
    return std::ranges::all_of(std::span(successors).first(5),
                               [&](NodeHost* node) { return node->has_chunk(address); });
  };
  ASSERT_FALSE(is_repaired());
  EXPECT_TRUE(world.run_until(is_repaired, 120s));
}

TEST_F(ReadTest, ProbeListsOnlyNodesThatProvePossession) {
  holders[0]->host.disk.content.replicas.at(address).is_corrupt = true;
  const ChunkProbe probe = world.run_task(process->client.probe_chunk(address, challenge)).value();
  EXPECT_EQ(probe.group.size(), 5);
  EXPECT_EQ(probe.standbys, list_holder_ids(5));
  EXPECT_EQ(probe.holders, list_holder_ids(1));
  EXPECT_EQ(probe.backlogs.size(), 7);
}

TEST_F(ReadTest, ProbeMakesANodeVerifyOnlyACopyWhoseProofIsWrong) {
  holders[0]->host.disk.content.replicas.at(address).is_corrupt = true;
  const uint64_t initial_count = holders[1]->host.disk.verified_read_count;
  // The corrupt copy's replacement must not be read from the intact holder.
  world.get_network().set_partition([this](const Host& source, const Host& target) {
    return &source == &holders[0]->host && &target == &holders[1]->host;
  });
  ASSERT_TRUE(world.run_task(process->client.probe_chunk(address, challenge)));
  EXPECT_EQ(holders[0]->get_replicator().get_status().counters.corrupt_chunk_count, 1);
  EXPECT_EQ(holders[1]->host.disk.verified_read_count, initial_count);
}

TEST_F(ReadTest, ProbeFetchesTheChunkIfItIsNotGiven) {
  EXPECT_EQ(world.run_task(process->client.probe_chunk(address)).value().holders,
            list_holder_ids(0));
  const auto probe = world.run_task(process->client.probe_chunk(compute_chunk_address("absent")));
  EXPECT_TRUE(probe.value().holders.empty());
}

TEST_F(ReadTest, AnOutageOfTheClientsLinkHidesNoHolderFromAProbe) {
  for (Duration outage_delay = 0ms; outage_delay < 400ms; outage_delay += 20ms) {
    process = cluster.start_client(user);
    auto probe = process->client.probe_chunk(address, challenge);
    probe.start();
    world.run_for(outage_delay);
    user.host.is_online = false;
    world.run_for(15s);
    user.host.is_online = true;
    ASSERT_TRUE(world.run_until([&] { return probe.is_done(); }, 2min));
    const Result<ChunkProbe> result = probe.await_resume();
    EXPECT_TRUE(result ? result->holders.size() >= 5 : is_temporary(result.error().code));
  }
}

TEST_F(ReadTest, AChunkWhoseHoldersCannotBeAskedIsNotMissing) {
  process =
      cluster.start_client(user, {}, make_delaying_wrapper(Rpc<wire::RelayRequest>::kMethod, 1h));
  world.get_network().set_partition([&](const Host& source, const Host& target) {
    return &source == &user.host &&
           std::ranges::any_of(holders, [&](NodeHost* node) { return &node->host == &target; });
  });
  const auto probe = world.run_task(process->client.probe_chunk(address, challenge));
  ASSERT_FALSE(probe);
  EXPECT_TRUE(is_temporary(probe.error().code));
}

TEST_F(ReadTest, AProbeWaitsForASilentHolderOutsideTheGroup) {
  const Host* const holder = &move_last_copy_to_farthest_node().host;
  const TimePoint end_time = world.get_time() + 15s;
  world.get_network().set_partition(
      [this, holder, end_time](const Host& source, const Host& target) {
        return (&source == holder || &target == holder) && world.get_time() < end_time;
      });
  const auto probe = world.run_task(process->client.probe_chunk(address, challenge));
  EXPECT_FALSE(probe.value().holders.empty());
}

// Makes the ledger's beacon describe a network in which every real node is implausibly far.
class DenseBeaconTransport final : public ForwardingTransport {
 public:
  DenseBeaconTransport(const NetworkContext& context, const KeyPair& ledger_key)
      : ForwardingTransport(context.transport) {
    wire::Beacon body;
    body.set_node_count(1'000'000'000);
    body.set_position_count(1'000'000'000);
    beacon_ = context.get_codec().sign(ledger_key, body);
  }

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    auto result =
        co_await ForwardingTransport::call(destination, method, std::move(request), options);
    if (!result || method != Rpc<wire::GetBeaconRequest>::kMethod) co_return result;
    auto response = parse_message<wire::GetBeaconResponse>(result->message.body).value();
    *response.mutable_beacon() = beacon_;
    result->message.body = response.SerializeAsString();
    co_return result;
  }

 private:
  wire::Signed beacon_;
};

TEST_F(ReadTest, AProbeCountsNoImplausibleNodeAsMemberOrStandby) {
  process = cluster.start_client(user, {}, [&](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<DenseBeaconTransport>(context, world.get_ledger_key_pair());
  });
  const ChunkProbe probe = world.run_task(process->client.probe_chunk(address)).value();
  EXPECT_TRUE(probe.group.empty() && probe.standbys.empty());
}

// Refuses whole chunks, so that the client uses ranges, and fails each flow after its first block.
class TruncatingTransport final : public ForwardingTransport {
 public:
  explicit TruncatingTransport(const NetworkContext& context)
      : ForwardingTransport(context.transport), loop_(context.loop) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::FetchChunkRequest>::kMethod) {
      const auto body = parse_message<wire::FetchChunkRequest>(request.body).value();
      if (body.length() == 0 || body.offset() > 0) {
        co_await sleep_for(loop_, body.length() == 0 ? 1ms : 500ms);
        co_return std::unexpected(
            Error{.code = ErrorCode::kBusy, .message = "", .is_answer = true});
      }
    }
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  EventLoop& loop_;
};

TEST_F(ReadTest, FetchesWhoseFlowsFailAfterOneBlockDoNotDeadlock) {
  const auto addresses = list_addresses(upload(*process, {"other", 20}));
  process = cluster.start_client(user, {}, [](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<TruncatingTransport>(context);
  });
  std::vector<Task<Result<Payload>>> fetches;
  fetches.reserve(addresses.size());
  for (const ChunkAddress& other : addresses) {
    fetches.push_back(
        run_with_timeout(process->context.loop, 10min, process->client.fetch_chunk(other)));
  }
  for (const auto& payload : world.run_task(gather(process->context.loop, std::move(fetches))))
    EXPECT_EQ(get_outcome_name(payload), "overloaded");
}

TEST_F(ReadTest, APeerCacheReplacesDeadBootstrapNodes) {
  ASSERT_TRUE(fetch(address));
  const std::string cache = process->client.export_peer_cache();
  for (size_t index = 0; index < 3; ++index) cluster.nodes[index].kill_node();
  process = cluster.start_client(user);
  process->client.import_peer_cache("not a cache");
  EXPECT_EQ(get_outcome_name(fetch(address)), "network_unreachable");
  process->client.import_peer_cache(cache);
  EXPECT_TRUE(fetch(address));
}

}  // namespace
}  // namespace larkspur::sim
