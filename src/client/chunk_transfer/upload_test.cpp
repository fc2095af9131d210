#include "common/core/async.hpp"
#include "common/rpc/chunk_rpc.hpp"
#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/delaying_transport.hpp"

namespace larkspur::sim {
namespace {

class UploadTest : public ClusterTest {
 protected:
  // Returns the first chunk of `file` with its true members and standbys.
  std::vector<NodeHost*> rank_first_chunk(const TestFile& file) {
    return cluster.rank_holders(compute_chunk_address(file.make_payload(0, 0).get_bytes()));
  }

  void expect_receipts_from_group(const UploadedChunk& chunk) {
    const std::vector<NodeHost*> holders = cluster.rank_holders(chunk.address);
    const StatementCodec codec(World::get_signatures(), world.get_config());
    size_t member_count = 0;
    for (const NodeHost* member : std::span(holders).first(std::min<size_t>(holders.size(), 5))) {
      member_count += std::ranges::any_of(chunk.saved.receipts, [&](const NodeStatement& receipt) {
        const auto body =
            codec.verify<wire::Receipt>(member->identity.key_pair.public_key, receipt.envelope);
        return body && body->address() == chunk.address.get_view() &&
               member->has_chunk(chunk.address);
      });
    }
    EXPECT_GE(member_count, 3);
    EXPECT_EQ(member_count, chunk.saved.receipts.size());
  }

  static uint64_t get_sent_chunk_count(const ClientProcess& process) {
    return process.context.transport.get_statistics().sent_payload_bytes / kMaxChunkSize;
  }
};

TEST_F(UploadTest, PutsEachChunkOnItsMembersAndStandbysOnly) {
  cluster.add_nodes(30);
  const auto process = cluster.start_client(user);
  const Chunks chunks = upload(*process, {"file", 600});
  for (const UploadedChunk& chunk : chunks) expect_receipts_from_group(chunk);
  world.run_for(10s);
  for (const UploadedChunk& chunk : chunks) {
    const std::vector<NodeHost*> holders = cluster.rank_holders(chunk.address);
    for (NodeHost& node : cluster.nodes) {
      ASSERT_EQ(node.has_chunk(chunk.address), std::ranges::count(holders, &node) == 1);
    }
    EXPECT_EQ(chunk.saved.quotes.size(), 5);
  }
  EXPECT_EQ(get_sent_chunk_count(*process), 600);
  EXPECT_EQ(process->client.get_statistics().paid_amount, Amount{600 * 100});
  EXPECT_EQ(fetch_spent_amount(user), Amount{600 * 100});
  EXPECT_TRUE(download(chunks));
}

TEST_F(UploadTest, ThreeNodesAreOneGroup) {
  cluster.add_nodes(3);
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 20});
  for (const UploadedChunk& chunk : chunks) expect_receipts_from_group(chunk);
  EXPECT_TRUE(download(chunks));
}

TEST_F(UploadTest, ARerunWithoutLocalStateNeitherPaysNorSends) {
  cluster.add_nodes(12);
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 200});
  const auto process = cluster.start_client(user);
  for (const UploadedChunk& chunk : upload(*process, {"file", 200})) {
    expect_receipts_from_group(chunk);
    EXPECT_FALSE(chunk.saved.is_charged || chunk.saved.is_sent);
  }
  EXPECT_EQ(get_sent_chunk_count(*process), 0);
  EXPECT_EQ(fetch_spent_amount(user), sum_prices(chunks));
}

TEST_F(UploadTest, EqualChunksAreSentAndPaidOnce) {
  cluster.add_nodes(8);
  const auto process = cluster.start_client(user);
  const Payload payload = TestFile{"file"}.make_payload(0, 0);
  std::vector<Task<Result<SavedChunk>>> saves(4);
  for (auto& save : saves) {
    save = process->client.save_chunk(compute_chunk_address(payload.get_bytes()), payload);
  }
  int charged_count = 0;
  for (const auto& saved : world.run_task(gather(user.host.loop, std::move(saves)))) {
    charged_count += saved.value().is_charged ? 1 : 0;
  }
  EXPECT_EQ(charged_count, 1);
  EXPECT_EQ(get_sent_chunk_count(*process), 1);
}

TEST_F(UploadTest, ABlackHoledNearestNodeDelaysAChunkOnlyBriefly) {
  cluster.add_nodes(12);
  rank_first_chunk({"file"})[0]->host.is_online = false;
  const TimePoint start_time = world.get_time();
  const Chunks chunks = upload(*cluster.start_client(user), {"file"});
  EXPECT_LT(world.get_time() - start_time, 15s);
  expect_receipts_from_group(chunks.at(0));
}

// Refuses the first stores, which lengthens the timeouts, and never delivers collected receipts.
class StalledAnswerTransport final : public ForwardingTransport {
 public:
  explicit StalledAnswerTransport(NetworkContext context)
      : ForwardingTransport(context.transport), loop_(context.loop) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::StoreChunkRequest>::kMethod && ++store_count_ <= 2) {
      co_return std::unexpected(Error{ErrorCode::kBusy, "the payload pool is full", 0s, true});
    }
    if (method == Rpc<wire::CollectReceiptsRequest>::kMethod) {
      co_await sleep_for(loop_, options.timeout);
      co_return make_error(ErrorCode::kTimeout, "the answer is stalled");
    }
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  EventLoop& loop_;
  int store_count_ = 0;
};

TEST_F(UploadTest, AStalledCoordinatorDoesNotDelayAChunkThatItsGroupHas) {
  cluster.add_nodes(10);
  const auto process =
      cluster.start_client(user, {}, [](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<StalledAnswerTransport>(context);
      });
  const Payload payload = Payload::make_size_only("chunk", kMiB);
  const TimePoint start_time = world.get_time();
  ASSERT_TRUE(world.run_task(process->client.save_chunk(compute_chunk_address("chunk"), payload)));
  EXPECT_LT(world.get_time() - start_time, 20s);
}

TEST_F(UploadTest, ASlowMemberIsNotReplacedByAFasterOutsider) {
  cluster.add_nodes(12);
  const std::vector<NodeHost*> holders = rank_first_chunk({"file"});
  holders[1]->host.link.latency = 700ms;
  const Chunks chunks = upload(*cluster.start_client(user), {"file"});
  expect_receipts_from_group(chunks.at(0));
  for (const NodeStatement& quote : chunks.at(0).saved.quotes) {
    EXPECT_NE(quote.signer->id, holders[5]->identity.id);
  }
}

TEST_F(UploadTest, AStalledMemberKeepsItsRankAfterItsNeighborsEvictIt) {
  cluster.add_nodes(12);
  const auto process = cluster.start_client(user);
  upload(*process, {"earlier", 50});
  const std::vector<NodeHost*> holders = rank_first_chunk({"file"});
  holders[0]->host.loop.set_paused(true);
  world.run_for(3min);
  // The sixth node, which the others now list, signs long before these two.
  for (const size_t rank : {1, 2}) holders[rank]->host.link.down_bytes_per_second = 100e3;
  const SavedChunk saved = upload(*process, {"file"}).at(0).saved;
  for (const auto& statements : {saved.quotes, saved.receipts}) {
    EXPECT_GE(statements.size(), 3);
    for (const NodeStatement& statement : statements) {
      EXPECT_NE(statement.signer->id, holders[5]->identity.id);
    }
  }
}

TEST_F(UploadTest, AGroupWhoseMajorityStaysFrozenIsReplaced) {
  cluster.add_nodes(12);
  const auto process = cluster.start_client(user);
  upload(*process, {"earlier", 50});
  const std::vector<NodeHost*> holders = rank_first_chunk({"file"});
  for (const size_t rank : {0, 1, 2}) holders[rank]->host.loop.set_paused(true);
  world.run_for(3min);
  const TimePoint start_time = world.get_time();
  EXPECT_EQ(upload(*process, {"file"}).size(), 1);
  EXPECT_LT(world.get_time() - start_time, 90s);
}

TEST_F(UploadTest, OutsidersSignNothingWhileTheGroupIsHiddenFromTheClient) {
  cluster.add_nodes(12);
  std::set<const Host*> members;
  for (const NodeHost* node : rank_first_chunk({"file"})) {
    if (members.size() < 5) members.insert(&node->host);
  }
  world.get_network().set_partition([&](const Host& source, const Host& target) {
    return &source == &user.host && members.contains(&target);
  });
  // Only a variant with a visible group can be paid and saved.
  const auto process =
      cluster.start_client(user, {}, make_delaying_wrapper(Rpc<wire::RelayRequest>::kMethod, 1h));
  const UploadedChunk chunk = upload(*process, {"file"}).at(0);
  EXPECT_GT(chunk.saved.reference.variant, 0);
  expect_receipts_from_group(chunk);
  EXPECT_EQ(fetch_spent_amount(user), chunk.saved.price);
}

TEST_F(UploadTest, ForwardingSurvivesTheClient) {
  for (int index = 0; index < 8; ++index) cluster.register_node({.up_bytes_per_second = 5e6});
  cluster.start_nodes();
  const ChunkAddress address = compute_chunk_address("file/0/0");
  const auto count_copies = [&] {
    return std::ranges::count_if(cluster.nodes,
                                 [&](const NodeHost& node) { return node.has_chunk(address); });
  };
  {
    const auto process = cluster.start_client(user);
    auto task = upload_file(user.host.loop, process->client, {"file"}, variants);
    task.start();
    ASSERT_TRUE(world.run_until([&] { return count_copies() > 0; }, 10s, 10ms));
    ASSERT_EQ(count_copies(), 1);
  }
  EXPECT_TRUE(world.run_until([&] { return count_copies() == 7; }, 2s));
}

TEST_F(UploadTest, SucceedsWhileNodesAreKilledAndRestarted) {
  cluster.add_nodes(25);
  user.host.link.up_bytes_per_second = 12.5e6;
  const auto process = cluster.start_client(user);
  auto task = upload_file(user.host.loop, process->client, {"file", 1500}, variants);
  task.start();
  for (size_t index = 3; !world.run_until([&] { return task.is_done(); }, 8s); ++index) {
    NodeHost& node = cluster.nodes[index % cluster.nodes.size()];
    node.host.is_online = index % 2 == 0;
    node.kill_node();
    if (index < 7) continue;
    NodeHost& earlier_node = cluster.nodes[(index - 4) % cluster.nodes.size()];
    earlier_node.host.is_online = true;
    earlier_node.start_node();
  }
  const Result<Chunks> chunks = task.await_resume();
  ASSERT_TRUE(chunks) << chunks.error().message;
  EXPECT_LE(get_sent_chunk_count(*process), 1500 * 105 / 100);
  EXPECT_EQ(process->client.get_statistics().paid_amount, sum_prices(*chunks));
  EXPECT_TRUE(download(*chunks));
}

TEST_F(UploadTest, AnUnreachableNetworkIsANamedError) {
  cluster.add_nodes(5);
  for (NodeHost& node : cluster.nodes) node.kill_node();
  const TimePoint start_time = world.get_time();
  EXPECT_EQ(get_outcome_name(try_upload(*cluster.start_client(user), {"file", 300})),
            "network_unreachable");
  EXPECT_LT(world.get_time() - start_time, 45s);
}

TEST_F(UploadTest, AnOutageEndsTransfersWithinTheirRetryBudgets) {
  cluster.add_nodes(8);
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 400});
  user.host.link = {.up_bytes_per_second = 2.5e6, .down_bytes_per_second = 2.5e6};
  const auto process = cluster.start_client(user);
  auto put = upload_file(user.host.loop, process->client, {"other", 400}, variants);
  auto get = download_file(user.host.loop, process->client, list_addresses(chunks));
  put.start();
  get.start();
  world.run_for(20s);
  for (NodeHost& node : cluster.nodes) node.host.is_online = false;
  ASSERT_TRUE(world.run_until([&] { return put.is_done() && get.is_done(); }, 3min))
      << "put.is_done() is " << put.is_done();
  EXPECT_EQ(get_outcome_name(put.await_resume()), "network_unreachable");
  EXPECT_EQ(get_outcome_name(get.await_resume()), "network_unreachable");
}

TEST_F(UploadTest, WithoutTheLedgerUploadsEndAndReadsContinue) {
  cluster.add_nodes(8);
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 10});
  cluster.kill_ledger();
  const auto process = cluster.start_client(user);
  auto task = upload_file(user.host.loop, process->client, {"file", 10}, variants);
  task.start();
  world.run_for(5s);
  EXPECT_EQ(process->client.get_delay_reason().value().code, ErrorCode::kLedgerUnavailable);
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 2min));
  EXPECT_EQ(get_outcome_name(task.await_resume()), "ledger_unavailable");
  EXPECT_TRUE(download(chunks));
}

TEST_F(UploadTest, StalledDisksEndInANamedErrorAndUseNoVariant) {
  cluster.add_nodes(6);
  for (NodeHost& node : cluster.nodes) node.host.disk.is_stalled = true;
  const TimePoint start_time = world.get_time();
  const Result<Chunks> chunks = try_upload(*cluster.start_client(user), {"file", 300});
  ASSERT_FALSE(chunks);
  EXPECT_TRUE(is_temporary(chunks.error().code)) << chunks.error().message;
  EXPECT_LT(world.get_time() - start_time, 5min);
  EXPECT_TRUE(variants.empty());
}

// Never delivers the stores that would make their receiver the coordinator.
class CoordinatorBlocker final : public ForwardingTransport {
 public:
  CoordinatorBlocker(const NetworkContext& context, const bool& is_blocking)
      : ForwardingTransport(context.transport), loop_(context.loop), is_blocking_(is_blocking) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (is_blocking_ && method == Rpc<wire::StoreChunkRequest>::kMethod &&
        parse_message<wire::StoreChunkRequest>(request.body).value().should_forward()) {
      co_await sleep_for(loop_, options.timeout);
      co_return make_error(ErrorCode::kTimeout, "the store was blocked");
    }
    co_return co_await ForwardingTransport::call(destination, method, std::move(request), options);
  }

 private:
  EventLoop& loop_;
  const bool& is_blocking_;
};

TEST_F(UploadTest, AChunkThatOnlyHedgesHaveSavedReachesItsStandbys) {
  cluster.add_nodes(7);
  user.host.link.up_bytes_per_second = 12.5e6;
  bool is_blocking = false;
  const auto process =
      cluster.start_client(user, {}, [&](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<CoordinatorBlocker>(context, is_blocking);
      });
  upload(*process, {"earlier", 120});  // Earns the credit for three hedged copies.
  world.run_for(10s);
  is_blocking = true;
  const TimePoint start_time = world.get_time();
  const UploadedChunk chunk = upload(*process, {"last"}).at(0);
  EXPECT_LT(world.get_time() - start_time, 5500ms);  // The store's timeout is at least 6 s.
  EXPECT_TRUE(chunk.saved.is_sent);
  expect_receipts_from_group(chunk);
  world.run_for(1s);
  for (const NodeHost& node : cluster.nodes) EXPECT_TRUE(node.has_chunk(chunk.address));
}

TEST_F(UploadTest, ASmallChunkThatOvertakesItsCoordinatorReachesAllHolders) {
  cluster.add_nodes(7);
  const bool is_blocking = true;
  const auto process =
      cluster.start_client(user, {}, [&](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<CoordinatorBlocker>(context, is_blocking);
      });
  const UploadedChunk chunk = upload(*process, {"manifest", 1, kKiB}).at(0);
  world.run_for(1s);  // Hinted handoff would take 12 to 17 s.
  for (const NodeHost& node : cluster.nodes) EXPECT_TRUE(node.has_chunk(chunk.address));
}

TEST_F(UploadTest, AHedgeToAStalledMemberIsFollowedByAnother) {
  cluster.add_nodes(5);
  user.host.link.up_bytes_per_second = 12.5e6;
  const auto process = cluster.start_client(user);
  upload(*process, {"earlier", 200});
  world.run_for(10s);
  for (NodeHost& node : cluster.nodes) node.host.link.up_bytes_per_second = 200e3;
  NodeHost& farthest_member = *rank_first_chunk({"last"}).back();
  farthest_member.host.link.down_bytes_per_second = 50e3;
  const TimePoint start_time = world.get_time();
  upload(*process, {"last"});
  EXPECT_LT(world.get_time() - start_time, 4s);
}

TEST_F(UploadTest, TheClientSendsTheMissingCopiesWhileItsLinkIsIdle) {
  cluster.add_nodes(5);
  const auto process = cluster.start_client(user);
  upload(*process, {"earlier", 100});
  world.run_for(10s);
  // Forwarding four copies at this rate takes over 20 s.
  for (NodeHost& node : cluster.nodes) node.host.link.up_bytes_per_second = 200e3;
  const TimePoint start_time = world.get_time();
  upload(*process, {"last"});
  EXPECT_LT(world.get_time() - start_time, 2500ms);
  EXPECT_EQ(process->context.transport.get_statistics().sent_payload_bytes, 103 * kMaxChunkSize);
}

}  // namespace
}  // namespace larkspur::sim
