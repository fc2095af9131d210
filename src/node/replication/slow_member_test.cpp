// A node whose downlink cannot keep up with an upload.
#include "node/replication/test_network.hpp"
#include "testing/cluster/file_transfer.hpp"

namespace larkspur::replication {
namespace {

class SlowMember : public testing::Test {
 protected:
  void SetUp() override {
    slow.host.link.down_bytes_per_second = kMiB / 16.0;
    const auto user = network.add_user();
    const auto process = network.start_client(user);
    sim::VariantChoices variants;
    const auto chunks = network.world.run_task(sim::upload_file(
        user.host.loop, process->client, {.name = "clip", .chunk_count = 140}, variants));
    ASSERT_TRUE(chunks);
    network.addresses = sim::list_addresses(*chunks);
  }

  Result<> push_standby_copy() {
    TestNetwork::Chunk chunk = network.make_chunk();
    while (network.rank_holders(chunk.address).back() != &slow) chunk = network.make_chunk();
    wire::PushChunkRequest request;
    request.set_address(chunk.address.to_bytes());
    request.set_is_fresh(true);
    *request.mutable_proof() = chunk.proof;
    RETURN_IF_ERROR(network.world.run_task(call_rpc(network.nodes[0].get_process().transport,
                                                    get_destination(*slow.get_record()), request,
                                                    {.timeout = 1min}, chunk.payload)));
    return {};
  }

  TestNetwork network{24, {.seed = 1}, {.congestion_control = sim::CongestionControl::kBbr}};
  TestNetwork::Machine& slow = network.nodes.back();
};

TEST_F(SlowMember, RefusesStandbyPushesUntilItHasItsMemberCopies) {
  network.world.run_for(1min);
  const Result<> refused = push_standby_copy();
  ASSERT_FALSE(refused);
  EXPECT_TRUE(refused.error().message.contains("as a member")) << refused.error().message;
  ASSERT_TRUE(network.wait_until([&] { return network.count_missing_replicas(7) == 0; }, 20min));
  network.world.run_for(1min);
  EXPECT_TRUE(push_standby_copy());
}

TEST_F(SlowMember, HasItsMemberCopiesWithinTenMinutes) {
  ASSERT_LE(network.count_missing_member_replicas(), 36) << "each copy takes 16 s";
  EXPECT_TRUE(network.wait_until_repaired(10min));
}

// All forwards share the link, and so end together after minutes. The hedges of the upload itself
// make some duplicates.
TEST(SlowMemberOfASmallNetwork, ReceivesFewDuplicatesOfAnUpload) {
  constexpr size_t kChunkCount = 8;
  TestNetwork network(5, {}, {.congestion_control = sim::CongestionControl::kBbr});
  TestNetwork::Machine& slow = network.nodes.back();
  slow.host.link.down_bytes_per_second = 64 * kKiB;
  const auto user = network.add_user();
  const auto process = network.start_client(user);
  sim::VariantChoices variants;
  const auto chunks = network.world.run_task(sim::upload_file(
      user.host.loop, process->client, {.name = "clip", .chunk_count = kChunkCount}, variants));
  ASSERT_TRUE(chunks);
  network.addresses = sim::list_addresses(*chunks);
  EXPECT_TRUE(network.wait_until_repaired(10min));
  EXPECT_LE(slow.get_process().transport.get_statistics().received_payload_bytes,
            network.addresses.size() * kMiB * 3 / 2);
}

}  // namespace
}  // namespace larkspur::replication
