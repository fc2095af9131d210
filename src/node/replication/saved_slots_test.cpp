#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

class SavedSlotsTest : public ::testing::Test {
 protected:
  void SetUp() override {
    network.seed_chunks(4000);
    machine.options.replication.max_unsaved_chunk_count = 10;
    ASSERT_GE(restart_node(), machine.get_replicas().size());
  }

  // Returns how many chunks the new process lists.
  uint64_t restart_node(const std::function<void()>& change_disk = [] {}) {
    TestNetwork::kill_node(machine);
    change_disk();
    network.world.run_for(90s);
    machine.host.disk.listed_chunk_count = 0;
    TestNetwork::start_node(machine);
    EXPECT_TRUE(network.wait_until_active(30s));
    network.world.run_for(4min);
    return machine.host.disk.listed_chunk_count;
  }

  TestNetwork network{40};
  TestNetwork::Machine& machine = network.nodes.back();
};

TEST_F(SavedSlotsTest, StartAfterAPowerLossListsFewChunks) {
  EXPECT_LT(restart_node(), machine.get_replicas().size() / 10);
}

TEST_F(SavedSlotsTest, ChunksThatTheStoreHasLostSinceAreFetchedAgain) {
  restart_node([&] {
    std::erase_if(machine.get_replicas(),
                  [](const auto& entry) { return entry.first.bytes.back() < 16; });
  });
  EXPECT_EQ(network.count_missing_replicas(SIZE_MAX), 0);
}

}  // namespace
}  // namespace larkspur::replication
