#include "common/rpc/chunk_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/delaying_transport.hpp"

namespace larkspur::sim {
namespace {

struct PartitionCase {
  size_t node_count;
  size_t minority_count;
  int section_depth;
  Duration duration;
};

// The first nodes, and so all bootstrap nodes, are cut off from the other nodes. Clients and the
// ledger reach both sides.
class BootstrapMinorityTest : public ClusterTest,
                              public testing::WithParamInterface<PartitionCase> {
 protected:
  BootstrapMinorityTest() {
    world.get_config().parameters.section_depth = GetParam().section_depth;
    cluster.add_nodes(GetParam().node_count);
    auto& endpoints = world.get_config().bootstrap_endpoints;
    endpoints.resize(std::min(endpoints.size(), GetParam().minority_count));
    earlier_chunks = upload(*cluster.start_client(user), {"earlier", 30});
    world.run_for(1min);
    std::map<const Host*, bool> sides;
    for (size_t index = 0; const NodeHost& node : cluster.nodes)
      sides[&node.host] = index++ < GetParam().minority_count;
    world.get_network().set_partition([sides](const Host& source, const Host& target) {
      return sides.contains(&source) && sides.contains(&target) &&
             sides.at(&source) != sides.at(&target);
    });
    world.run_for(GetParam().duration);
  }

  Chunks earlier_chunks;
};

TEST_P(BootstrapMinorityTest, NewClientUploadsToTheMajority) {
  const TimePoint start_time = world.get_time();
  const Chunks chunks = upload(*cluster.start_client(user), {"file", 200});
  EXPECT_LT(to_seconds(world.get_time() - start_time), 120);
  EXPECT_EQ(fetch_spent_amount(user), Amount{230 * 100});
  for (const UploadedChunk& chunk : chunks) {
    for (size_t index = 0; index < GetParam().minority_count; ++index) {
      for (const NodeStatement& receipt : chunk.saved.receipts)
        ASSERT_NE(receipt.signer->id, cluster.nodes[index].identity.id);
    }
  }
  EXPECT_TRUE(download(chunks));
}

// No quote shows such a client that its lookups end in the minority.
TEST_P(BootstrapMinorityTest, NewClientDeliversPaidChunksToTheMajority) {
  for (size_t index = 0; const UploadedChunk& chunk : earlier_chunks) {
    const auto sender = cluster.start_client(user);
    const TimePoint start_time = world.get_time();
    const auto saved = world.run_task(sender->client.save_paid_chunk(
        chunk.address, TestFile{"earlier"}.make_payload(index++), chunk.saved.proof));
    ASSERT_TRUE(saved) << saved.error().message;
    EXPECT_LT(to_seconds(world.get_time() - start_time), 60);
  }
}

TEST_P(BootstrapMinorityTest, NewClientFindsTheHoldersOfEachChunk) {
  for (const UploadedChunk& chunk : earlier_chunks) {
    const auto reader = cluster.start_client({world.add_host(), world.generate_key_pair()});
    const auto payload = world.run_task(reader->client.fetch_chunk(chunk.address));
    ASSERT_TRUE(payload) << payload.error().message;
    const auto prober = cluster.start_client(user);
    const auto challenge = world.run_task(prober->client.prepare_challenge(*payload));
    const auto probe = world.run_task(prober->client.probe_chunk(chunk.address, challenge));
    ASSERT_TRUE(probe) << probe.error().message;
    EXPECT_FALSE(probe->holders.empty());
  }
}

TEST_P(BootstrapMinorityTest, NewClientCountsTheCopiesInTheMajority) {
  world.run_for(4min);
  const auto reader = cluster.start_client(user);
  for (const UploadedChunk& chunk : earlier_chunks) {
    const auto payload = world.run_task(reader->client.fetch_chunk(chunk.address));
    ASSERT_TRUE(payload) << payload.error().message;
    const auto prober = cluster.start_client(user);
    const auto challenge = world.run_task(prober->client.prepare_challenge(*payload));
    const auto probe = world.run_task(prober->client.probe_chunk(chunk.address, challenge));
    ASSERT_TRUE(probe) << probe.error().message;
    EXPECT_GE(probe->holders.size(), 5);
  }
}

TEST_P(BootstrapMinorityTest, NewClientReadsEachChunkWhileTheLedgerIsDown) {
  cluster.kill_ledger();
  for (const UploadedChunk& chunk : earlier_chunks) EXPECT_TRUE(download({chunk}));
}

TEST_P(BootstrapMinorityTest, OneBootstrapNodeOfTheMajorityReplacesTheLedger) {
  cluster.kill_ledger();
  const auto reader = cluster.start_client(user);
  // The reader learns only of the minority.
  EXPECT_FALSE(world.run_task(reader->client.fetch_chunk({})));
  world.get_config().bootstrap_endpoints.push_back(get_host_port(cluster.nodes.back().host));
  world.run_for(1min);
  for (const UploadedChunk& chunk : earlier_chunks)
    EXPECT_TRUE(world.run_task(reader->client.fetch_chunk(chunk.address)));
}

INSTANTIATE_TEST_SUITE_P(Cases, BootstrapMinorityTest,
                         testing::Values(PartitionCase{8, 3, 0, 2min},
                                         PartitionCase{8, 1, 0, 10min},
                                         PartitionCase{8, 2, 0, 10min},
                                         PartitionCase{30, 10, 0, 10min},
                                         PartitionCase{90, 3, 1, 6min}));

// The client cannot dial one node that all others reach, as behind a router without hairpin NAT.
class MissingPathTest : public ClusterTest {
 protected:
  MissingPathTest() {
    // No node repairs a copy that a test removes.
    for (int index = 0; index < 5; ++index)
      cluster.register_node({}, make_delaying_wrapper(Rpc<wire::FetchChunkRequest>::kMethod, 1h));
    cluster.start_nodes();
    world.get_network().set_dial_filter([this](const Host& source, const Host& target) {
      return &source == &user.host && &target == &cluster.nodes.back().host;
    });
    chunks = upload(*cluster.start_client(user), {"file", 3});
    world.run_for(2min);
  }

  Chunks chunks;
};

TEST_F(MissingPathTest, ProbeCountsTheCopyOnThatNode) {
  const auto client = cluster.start_client(user);
  const auto probe = world.run_task(client->client.probe_chunk(chunks.at(0).address, std::nullopt));
  ASSERT_TRUE(probe) << probe.error().message;
  EXPECT_EQ(probe->holders.size(), 5);
}

TEST_F(MissingPathTest, ReadGetsTheOnlyCopyFromThatNode) {
  const ChunkAddress address = chunks.at(0).address;
  for (size_t index = 0; index < 4; ++index) cluster.nodes[index].get_replicas().erase(address);
  const auto client = cluster.start_client(user);
  EXPECT_TRUE(world.run_task(client->client.fetch_chunk(address)));
  EXPECT_FALSE(cluster.nodes[0].has_chunk(address));
}

using IsolatedGroupTest = ClusterTest;

TEST_F(IsolatedGroupTest, PaidChunkNamesTheIsolation) {
  cluster.add_nodes(20);
  const auto client = cluster.start_client(cluster.add_user({.up_bytes_per_second = 250e3}));
  auto task = upload_file(client->context.loop, client->client, {"file", 100}, variants);
  task.start();
  world.run_for(15s);
  for (size_t index = 10; index < 20; ++index) cluster.nodes[index].kill_node();
  world.run_for(70s);
  for (int step = 0; step < 10; ++step) {
    world.run_for(2s);
    const std::optional<Error> reason = client->client.get_delay_reason();
    ASSERT_TRUE(reason);
    EXPECT_TRUE(reason->message.contains("isolated")) << reason->message;
  }
}

}  // namespace
}  // namespace larkspur::sim
