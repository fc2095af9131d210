// Repair of stores on both sides of the sizes at which the code takes another path.
#include "replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

struct StoreSize {
  size_t chunk_count;
  size_t slot_count;
  int prefix_length = 0;  // Of the range that has all chunks.
};

class RepairBySize : public ::testing::TestWithParam<StoreSize> {
 protected:
  RepairBySize() {
    network.chunk_range = {0, GetParam().prefix_length};
    network.seed_chunks(GetParam().chunk_count);
  }

  void set_misbehavior(Misbehavior misbehavior) {
    for (HolderControl& control : network.controls) control.misbehavior = misbehavior;
  }

  TestNetwork network{
      6,
      {.parameters = {.slot_count = GetParam().slot_count, .failure_domain = FailureDomain::kNode}},
      {.latency = 100us, .up_bytes_per_second = 1e11, .down_bytes_per_second = 1e11}};
};

// The large stores exceed the window of 4,096 needs, and 8,192 refused ones. In 2 slots, a list
// exceeds a page of 2,048 addresses and a listing of 4,096. In 8,192 slots, a peer has over one
// page of 4,096 lists, and as many slots have failed.
INSTANTIATE_TEST_SUITE_P(Store, RepairBySize,
                         ::testing::Values(StoreSize{400, 16, 3}, StoreSize{10'000, 16, 3},
                                           StoreSize{400, 8192}, StoreSize{10'000, 8192}),
                         [](const auto& info) {
                           return fmt::format("{}ChunksIn{}Slots", info.param.chunk_count,
                                              info.param.slot_count);
                         });

TEST_P(RepairBySize, AJoinerActivatesOnlyWithItsShareAfterRefusals) {
  set_misbehavior(Misbehavior::kRefusal);
  network.start_new_nodes(1);
  const Machine& joiner = network.nodes.back();
  network.world.run_for(40s);
  EXPECT_TRUE(std::ranges::none_of(network.addresses, [&](const ChunkAddress& address) {
    return joiner.get_replicator().check_attestation(address).has_value();
  }));
  set_misbehavior(Misbehavior::kNone);
  EXPECT_TRUE(network.wait_until_active(10min));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
}

TEST_P(RepairBySize, ADepartureHasNoVerdictWhileItsHoldersLackChunks) {
  Machine& leaver = network.nodes[5];
  leaver.get_replicator().start_leaving();
  ASSERT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 10min));
  Machine& holder = network.nodes[4];
  holder.kill_node();
  holder.get_replicas().clear();
  holder.start_node();
  ASSERT_TRUE(network.wait_until([&] { return !is_safe_to_switch_off(leaver); }, 2min) ||
              holder.get_replicas().size() == GetParam().chunk_count);
  ASSERT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 10min));
  EXPECT_EQ(holder.get_replicas().size(), GetParam().chunk_count);
}

// One check returns at most 65,536 unconfirmed chunks.
TEST(DepartureBySize, GivesNoVerdictAfterACheckThatWasCutShort) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "it would take many minutes";
  constexpr size_t kChunkCount = 66'000;
  TestNetwork network(
      6, {}, {.latency = 100us, .up_bytes_per_second = 1e11, .down_bytes_per_second = 1e11});
  network.seed_chunks(kChunkCount);
  Machine& leaver = network.nodes[5];
  leaver.get_replicator().start_leaving();
  ASSERT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 10min));
  Machine& holder = network.nodes[4];
  holder.kill_node();
  holder.get_replicas().clear();
  holder.start_node();
  ASSERT_TRUE(network.wait_until([&] { return !is_safe_to_switch_off(leaver); }, 2min));
  ASSERT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(leaver); }, 2h));
  EXPECT_EQ(holder.get_replicas().size(), kChunkCount);
}

}  // namespace
}  // namespace larkspur::replication
