// Repair of stores on both sides of the sizes at which the code takes another path.
#include "common/core/async.hpp"
#include "node/replication/test_network.hpp"
#include "testing/support/known_bug.hpp"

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

// The parameter is the number of chunks, which each of the 4 nodes should hold.
class QueueBySize : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    if (__has_feature(address_sanitizer) && GetParam() > 1000)
      GTEST_SKIP() << "it would take many minutes";
  }

  // Stores chunks on `machine` alone.
  void add_last_copies() {
    machine.kill_node();
    while (network.addresses.size() < GetParam()) {
      const TestNetwork::Chunk chunk = network.make_chunk();
      network.addresses.push_back(chunk.address);
      machine.get_replicas()[chunk.address] = {{chunk.payload, chunk.proof.SerializeAsString()}};
    }
  }
  void set_unreadable(bool is_unreadable) {
    for (auto& [address, replica] : machine.get_replicas()) replica.is_unreadable = is_unreadable;
  }
  void read_unreadable_copies(size_t chunk_count) {
    network.seed_chunks(chunk_count);
    set_unreadable(true);
    for (const ChunkAddress& address : network.addresses)
      ASSERT_FALSE(network.world.run_task(machine.get_replicator().get_store().get_chunk(address)));
    EXPECT_EQ(machine.get_replicator().get_status().backlog_chunk_count,
              std::min<size_t>(chunk_count, 32'768));
  }
  bool wait_until_readable() {
    const auto is_unreadable = [](const auto& entry) { return entry.second.is_unreadable; };
    return network.wait_until(
        [&] { return std::ranges::none_of(machine.get_replicas(), is_unreadable); }, 10min);
  }
  bool are_stores_complete() const {
    return std::ranges::all_of(network.nodes, [](const Machine& node) {
      return node.get_replicas().size() == GetParam();
    });
  }

  TestNetwork network{
      4,
      {.parameters = {.group_size = 3, .slot_count = 256, .failure_domain = FailureDomain::kNode}},
      {.latency = 100us, .up_bytes_per_second = 1e11, .down_bytes_per_second = 1e11}};
  Machine& machine = network.nodes.back();
};

// The large store exceeds the 16,384 chunks of the hinted handoff, the 32,768 queued needs, and the
// 32,768 unreadable chunks that a departure remembers.
INSTANTIATE_TEST_SUITE_P(Store, QueueBySize, ::testing::Values(300, 33'000),
                         ::testing::PrintToStringParamName());

TEST_P(QueueBySize, UploadsThatReachedOnlyTheirCoordinatorAreCompleted) {
  std::vector<Task<Result<>>> puts;
  while (network.addresses.size() < GetParam()) {
    const TestNetwork::Chunk chunk = network.make_chunk();
    network.addresses.push_back(chunk.address);
    puts.push_back(machine.get_process().store.put_chunk(
        chunk.address, {chunk.payload, chunk.proof.SerializeAsString()}));
  }
  network.world.run_task(gather(machine.host.loop, std::move(puts)));
  for (const ChunkAddress& address : network.addresses)
    network.world.run_task(machine.get_replicator().complete_forwarding(address, {}));
  EXPECT_TRUE(network.wait_until([&] { return are_stores_complete(); }, 10min));
}

TEST_P(QueueBySize, UnreadableCopiesAreReplaced) {
  ASSERT_NO_FATAL_FAILURE(read_unreadable_copies(GetParam()));
  EXPECT_TRUE(wait_until_readable());
}

TEST_P(QueueBySize, UnreadableCopiesBeyondTheRetriedOnesAreReplaced) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "it would take minutes";
  ASSERT_NO_FATAL_FAILURE(read_unreadable_copies(GetParam() + 5'000));
  EXPECT_KNOWN_BUG(wait_until_readable());
}

TEST_P(QueueBySize, ADepartureWaitsForUnreadableLastCopies) {
  add_last_copies();
  set_unreadable(true);
  machine.start_node();
  machine.get_replicator().start_leaving();
  const auto get_status = [&] { return machine.get_replicator().get_status(); };
  EXPECT_FALSE(network.wait_until([&] { return is_safe_to_switch_off(machine); }, 3min));
  EXPECT_TRUE(get_status().is_leave_blocked);
  // `leave --ignore-damaged` ends on this, which needs the address of each unreadable chunk.
  EXPECT_EQ(get_status().intact_handoff_age.has_value(), GetParam() <= 32'768);
  set_unreadable(false);
  ASSERT_TRUE(network.wait_until([&] { return is_safe_to_switch_off(machine); }, 2h));
  EXPECT_TRUE(are_stores_complete());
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
