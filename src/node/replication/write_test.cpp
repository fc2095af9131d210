// The write path, and what a node does when its disk is full or fails.
#include "common/core/async.hpp"
#include "node/replication/test_network.hpp"

namespace larkspur::replication {
namespace {

using Machine = TestNetwork::Machine;

constexpr MethodId kStoreMethod = Rpc<wire::StoreChunkRequest>::kMethod;

// `method` is that of StoreChunk or of PushChunk.
Task<Result<CallResult>> send_chunk(sim::World& world, Transport& transport, const Machine& machine,
                                    const TestNetwork::Chunk& chunk,
                                    MethodId method = kStoreMethod) {
  wire::PushChunkRequest push;
  push.set_address(chunk.address.to_bytes());
  *push.mutable_proof() = chunk.proof;
  wire::StoreChunkRequest store;
  store.set_address(push.address());
  *store.mutable_proof() = chunk.proof;
  wire::Beacon beacon;
  beacon.set_unix_time_s(to_unix_seconds(machine.host.loop.get_unix_time()));
  *store.mutable_beacon() = StatementCodec(sim::World::get_signatures(), world.get_config())
                                .sign(world.get_ledger_key_pair(), beacon);
  return transport.call(
      get_destination(*machine.get_record()), method,
      {method == kStoreMethod ? store.SerializeAsString() : push.SerializeAsString(),
       chunk.payload},
      {.timeout = 60s});
}

class Uploader {
 public:
  explicit Uploader(TestNetwork& network)
      : world_(network.world),
        process_(world_, world_.add_host(), world_.generate_key_pair().public_key, std::nullopt) {}

  Task<Result<CallResult>> send_chunk(const Machine& machine, const TestNetwork::Chunk& chunk,
                                      MethodId method = kStoreMethod) {
    return replication::send_chunk(world_, process_.transport, machine, chunk, method);
  }
  Result<CallResult> store_chunk(const Machine& machine, const TestNetwork::Chunk& chunk) {
    return world_.run_task(send_chunk(machine, chunk));
  }
  EventLoop& get_loop() { return process_.context.loop; }

 private:
  sim::World& world_;
  sim::Process process_;
};

// Makes `machine` write one new chunk of which it is the nearest holder.
Result<CallResult> store_own_chunk(TestNetwork& network, const Machine& machine) {
  TestNetwork::Chunk chunk = network.make_chunk();
  while (network.rank_holders(chunk.address).front() != &machine) chunk = network.make_chunk();
  return Uploader(network).store_chunk(machine, chunk);
}

TEST(WritePath, RefusesWrongBytesWrongProofsAndForeignChunks) {
  TestNetwork network(12);
  Uploader uploader(network);
  const TestNetwork::Chunk chunk = network.make_chunk();
  const TestNetwork::Chunk other = network.make_chunk();
  const std::vector<Machine*> holders = network.rank_holders(chunk.address);
  EXPECT_EQ(
      uploader.store_chunk(*holders[0], {chunk.address, other.proof, chunk.payload}).error().code,
      ErrorCode::kInvalidProof);
  EXPECT_EQ(network.count_transfers(), 0);
  EXPECT_EQ(
      uploader.store_chunk(*holders[0], {chunk.address, chunk.proof, other.payload}).error().code,
      ErrorCode::kHashMismatch);
  for (Machine& machine : network.nodes) {
    if (std::ranges::find(holders, &machine) != holders.end()) continue;
    EXPECT_EQ(uploader.store_chunk(machine, chunk).error().code, ErrorCode::kWrongGroup);
  }
  for (const Machine& machine : network.nodes) EXPECT_TRUE(machine.get_replicas().empty());
}

TEST(WritePath, ConcurrentWritesOfAnAddressShareOneTransfer) {
  TestNetwork network(7);
  Uploader uploader(network);
  const TestNetwork::Chunk chunk = network.make_chunk();
  std::vector<Task<Result<CallResult>>> writes(5);
  for (auto& write : writes) write = uploader.send_chunk(network.nodes[3], chunk);
  for (const auto& result :
       network.world.run_task(gather(uploader.get_loop(), std::move(writes)))) {
    EXPECT_TRUE(result);
  }
  EXPECT_EQ(network.count_transfers(), 1);
  EXPECT_EQ(network.nodes[3].get_replicator().get_status().pool_used_bytes, 0);
}

TEST(WritePath, AWriteThatOvertakesASlowTransferIsCountedAsADuplicate) {
  TestNetwork network(7);
  Machine& machine = network.nodes[3];
  machine.host.link.down_bytes_per_second = 200e3;
  Uploader uploader(network);
  const TestNetwork::Chunk chunk = network.make_chunk();
  std::vector<Task<Result<CallResult>>> writes(2);
  for (auto& write : writes) write = uploader.send_chunk(machine, chunk);
  network.world.run_task(gather(uploader.get_loop(), std::move(writes)));
  EXPECT_EQ(machine.get_process().transport.get_statistics().received_payload_bytes, 2 * kMiB);
  EXPECT_EQ(get_counters(machine).duplicate_bytes, kMiB);
  EXPECT_EQ(get_counters(machine).repaired_bytes, 0);
  EXPECT_EQ(get_counters(machine).late_upload_bytes, 0);
}

TEST(WritePath, AnUploadThatEndsAfterTheRepairOfItsChunkIsCountedAsLate) {
  TestNetwork network(7);
  Machine& machine = network.nodes[3];
  machine.host.link.down_bytes_per_second = 200e3;
  const TestNetwork::Chunk chunk = network.make_chunk();
  Uploader uploader(network);
  auto push = uploader.send_chunk(machine, chunk, Rpc<wire::PushChunkRequest>::kMethod);
  push.start();
  network.world.run_for(100ms);
  EXPECT_TRUE(uploader.store_chunk(machine, chunk));
  EXPECT_EQ(get_counters(machine).repaired_bytes, kMiB);
  EXPECT_EQ(get_counters(machine).late_upload_bytes, kMiB);
}

TEST(WritePath, OneCopyOfAnUploadReachesAllHoldersOnce) {
  TestNetwork network(20);
  Uploader uploader(network);
  for (int index = 0; index < 100; ++index) {
    const TestNetwork::Chunk chunk = network.make_chunk();
    network.addresses.push_back(chunk.address);
    ASSERT_TRUE(uploader.store_chunk(*network.rank_holders(chunk.address)[index % 7], chunk));
  }
  EXPECT_TRUE(network.wait_until([&] { return network.count_missing_replicas(7) == 0; }, 60s));
  network.world.run_for(60s);
  EXPECT_EQ(network.count_transfers(), 700);
  uint64_t repaired_bytes = 0;
  for (const Machine& machine : network.nodes) {
    repaired_bytes += get_counters(machine).repaired_bytes;
    EXPECT_EQ(get_counters(machine).duplicate_bytes, 0);
  }
  EXPECT_EQ(repaired_bytes, 600 * kMiB);
  EXPECT_EQ(network.count_surplus_replicas(), 0);
}

// The nearest holder acts as a coordinator that makes no offers.
class ForwardedUpload : public ::testing::Test {
 protected:
  void forward_chunk(size_t rank) {
    ASSERT_TRUE(network.world.run_task(
        send_chunk(network.world, holders[0]->get_process().transport, *holders[rank], chunk)));
  }

  TestNetwork network{20};
  TestNetwork::Chunk chunk = network.make_chunk();
  std::vector<Machine*> holders = network.rank_holders(chunk.address);
};

TEST_F(ForwardedUpload, CostsOneOfferPerReceiver) {
  holders[0]->get_replicas()[chunk.address] = {{chunk.payload, chunk.proof.SerializeAsString()}};
  for (size_t rank = 1; rank < 7; ++rank) forward_chunk(rank);
  network.world.run_for(2min);
  EXPECT_EQ(network.count_requests<wire::OfferChunksRequest>(), 6);
}

TEST_F(ForwardedUpload, IsOfferedPastItsCoordinatorAndADeadHolder) {
  forward_chunk(6);
  TestNetwork::kill_node(*holders[1]);
  network.world.run_for(70s);
  const auto index = std::ranges::find_if(
                         network.nodes, [&](const Machine& node) { return &node == holders[2]; }) -
                     network.nodes.begin();
  EXPECT_GT(network.controls[index].request_counts[Rpc<wire::OfferChunksRequest>::kMethod], 0);
  EXPECT_TRUE(holders[2]->get_replicas().contains(chunk.address));
}

TEST(FullDisk, SurplusCopiesStayUntilSpaceIsNeeded) {
  TestNetwork network(10);
  network.seed_chunks(500);
  network.start_new_nodes(10);
  ASSERT_TRUE(network.wait_until_active(120s));
  network.world.run_for(10min);
  Machine& machine = network.nodes[5];
  EXPECT_EQ(get_counters(machine).deleted_chunk_count, 0);

  set_fullness(machine, 0.95);
  network.world.run_for(60s);
  EXPECT_LE(machine.get_replicas().size() * kMiB, 0.85 * machine.host.disk.capacity_bytes);
  EXPECT_EQ(network.count_missing_replicas(7), 0);
}

TEST(FullDisk, AQuarterOfTheDisksFillWithoutLossOrRefetching) {
  TestNetwork network(20);
  network.seed_chunks(1500);
  for (size_t index = 5; index < 10; ++index) set_fullness(network.nodes[index], 1.5);
  network.world.run_for(10min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  const uint64_t transfer_count = network.count_transfers();
  for (size_t index = 5; index < 10; ++index) {
    const Machine& machine = network.nodes[index];
    EXPECT_TRUE(machine.get_replicator().check_free_space());
    EXPECT_LT(machine.get_record()->active_mask.count_bands(), 16);
    EXPECT_GT(machine.get_record()->active_mask.count_bands(), 4);
  }
  network.world.run_for(30min);
  EXPECT_EQ(network.count_transfers(), transfer_count);

  network.nodes[5].host.disk.capacity_bytes = 1024 * kGiB;
  network.world.run_for(40s);
  EXPECT_EQ(network.nodes[5].get_record()->active_mask.count_bands(), 16);
}

TEST(FullDisk, ARemovalThatLacksSpaceDoesNotDelayTheNextRelease) {
  TestNetwork network(20);
  network.seed_chunks(1500);
  Machine& machine = network.nodes[5];
  size_t index = 0;
  for (const auto& [address, replica] : machine.get_replicas()) {
    if (index++ % 10 == 0) machine.host.disk.unremovable_addresses.insert(address);
  }
  set_fullness(machine, 1.5);
  network.world.run_for(5min);
  EXPECT_TRUE(machine.get_replicator().check_free_space());
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
}

TEST(FullDisk, AFullNetworkKeepsItsPositionsAndSaysSo) {
  TestNetwork network(10);
  network.seed_chunks(500);
  for (Machine& machine : network.nodes) set_fullness(machine, 2);
  network.world.run_for(10min);
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
  EXPECT_EQ(network.count_transfers(), 0);
  for (const Machine& machine : network.nodes) {
    EXPECT_EQ(machine.get_record()->active_mask.count_bands(), 16);
    EXPECT_EQ(machine.get_replicator().check_free_space().error().code, ErrorCode::kNetworkFull);
  }
}

TEST(FullDisk, AFalseProofOfPossessionDeletesNothing) {
  TestNetwork network(6);
  network.seed_chunks(200);
  network.controls[4].misbehavior = Misbehavior::kFalsePossession;
  set_fullness(network.nodes[5], 1.2);
  network.world.run_for(5min);
  EXPECT_EQ(network.nodes[5].get_replicas().size(), 200);
  network.controls[4].misbehavior = Misbehavior::kNone;
  network.world.run_for(5min);
  EXPECT_LT(network.nodes[5].get_replicas().size(), 200);
}

TEST(FailingDisk, TheNodeWithdrawsServesReadsAndReturns) {
  TestNetwork network(10);
  network.seed_chunks(100);
  Machine& machine = network.nodes[5];
  machine.host.disk.is_failing = true;
  EXPECT_EQ(store_own_chunk(network, machine).error().code, ErrorCode::kIoError);
  network.world.run_for(5s);
  EXPECT_EQ(machine.get_record()->active_mask, 0);
  EXPECT_TRUE(network.world.run_task(machine.get_replicator().read_chunk(
      machine.get_replicas().begin()->first, {}, Priority::kClient)));
  machine.host.disk.is_failing = false;
  EXPECT_TRUE(network.wait_until_active(90s));
}

TEST(FailingDisk, AStalledDiskWithdrawsAndASlowOneDoesNot) {
  TestNetwork network(10);
  network.seed_chunks(100);
  Machine& slow = network.nodes[4];
  Machine& stalled = network.nodes[5];
  slow.host.disk.sync_latency = 6s;
  stalled.host.disk.is_stalled = true;
  EXPECT_TRUE(store_own_chunk(network, slow));
  network.world.run_for(60s);
  EXPECT_TRUE(slow.is_active());
  EXPECT_EQ(stalled.get_record()->active_mask, 0);
}

TEST(FailingDisk, OneThatCannotReadItsWritesStaysWithdrawn) {
  TestNetwork network(10);
  network.seed_chunks(100);
  Machine& machine = network.nodes[5];
  machine.host.disk.has_unreadable_writes = true;
  for (auto& [address, replica] : machine.get_replicas()) replica.is_unreadable = true;
  network.world.run_for(1min);
  EXPECT_FALSE(network.wait_until([&] { return machine.get_record()->has_positions(); }, 5min));
  machine.host.disk.has_unreadable_writes = false;
  EXPECT_TRUE(network.wait_until_active(10min));
}

TEST(FailingDisk, OneWhoseSyncsHangWithdrawsWithinAMinuteWithoutAnyUpload) {
  TestNetwork network(7);
  Machine& machine = network.nodes[5];
  machine.host.disk.sync_latency = 10min;
  network.world.run_for(55s);
  EXPECT_EQ(machine.get_record()->active_mask, 0);
}

}  // namespace
}  // namespace larkspur::replication
