// A whole node's care for its disk.

#include "common/rpc/inspection_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"

namespace larkspur::sim {
namespace {

class NodeDiskTest : public ClusterTest {
 protected:
  static constexpr size_t kChunkCount = 120;

  void SetUp() override {
    for (size_t index = 0; index < 3; ++index) cluster.register_node();
    for (size_t index = 0; index < kChunkCount; ++index) {
      const std::string bytes = std::to_string(index);
      const ChunkAddress address = compute_chunk_address(bytes);
      const StoredChunk chunk{Payload::copy_from(bytes),
                              world.issue_payment_proof(address, {1}).SerializeAsString()};
      for (NodeHost& host : cluster.nodes) host.host.disk.content.replicas[address] = {chunk};
    }
    cluster.start_nodes();
  }
};

TEST_F(NodeDiskTest, TheScrubberContinuesItsPassAfterEachRestart) {
  NodeHost& node = cluster.nodes[2];
  auto& replicas = node.host.disk.content.replicas;
  for (auto& [address, replica] : replicas) replica.is_corrupt = true;
  // A run reads a quarter of the chunks.
  for (int run_index = 0; run_index < 6; ++run_index) {
    world.run_for(5min);
    node.kill_node();
    node.start_node();
  }
  EXPECT_EQ(std::ranges::count_if(replicas, [](auto& item) { return item.second.is_corrupt; }), 0);
}

TEST_F(NodeDiskTest, AnInspectionOfAStalledDiskGetsAnError) {
  const NodeHost& node = cluster.nodes[2];
  node.host.disk.is_stalled = true;
  Process ledger(world, user.host, world.get_ledger_key_pair().public_key, std::nullopt);
  const auto response = world.run_task(
      call_rpc(ledger.transport, {get_endpoint(node.host), node.identity.key_pair.public_key},
               wire::ListProofsRequest(), {.timeout = 5min}));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kTimeout);
  EXPECT_TRUE(response.error().is_answer);
}

}  // namespace
}  // namespace larkspur::sim
