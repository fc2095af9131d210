// No single slow sender delays the repair of a chunk that has other sources.
#include "node/replication/test_network.hpp"
#include "testing/cluster/delaying_transport.hpp"

namespace larkspur::replication {
namespace {

// A few bytes in each idle timeout keep a call running for kMaxCallDuration.
TEST(Fetcher, LeavesASourceThatSendsAtATinyRate) {
  TestNetwork network(10);
  network.seed_chunks(100);
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.wrapper = sim::make_delaying_wrapper(Rpc<wire::FetchChunkRequest>::kMethod,
                                              kMaxCallDuration, network.nodes[6].get_record()->key);
  joiner.start_node();
  EXPECT_TRUE(network.wait_until_active(3min));
  EXPECT_EQ(network.count_missing_member_replicas(), 0);
}

TEST(Fetcher, LeavesAStalledSourceThatWasTheOnlyOneAtFirst) {
  TestNetwork network(6);
  const TestNetwork::Chunk chunk = network.make_chunk();
  const auto store_chunk = [&](TestNetwork::Machine& machine) {
    return network.world.run_task(machine.get_process().store.put_chunk(
        chunk.address, {chunk.payload, chunk.proof.SerializeAsString()}));
  };
  ASSERT_TRUE(store_chunk(network.nodes[0]));
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.wrapper = sim::make_delaying_wrapper(Rpc<wire::FetchChunkRequest>::kMethod,
                                              kMaxCallDuration, network.nodes[0].get_record()->key);
  joiner.start_node();
  EXPECT_TRUE(network.wait_until([&] { return joiner.has_chunk(chunk.address); }, 3min));
}

TEST(Fetcher, BusyColludersCannotFillTheQueueWithFalseChunks) {
  for (const size_t colluder_count : {2, 3}) {
    TestNetwork network(16);
    network.seed_chunks(1000);
    for (size_t index = 0; index < colluder_count; ++index)
      network.controls[4 + index].misbehavior = Misbehavior::kEndlessFalseKeys;
    for (size_t index = 8; index < 11; ++index) TestNetwork::kill_node(network.nodes[index]);
    ASSERT_GT(network.count_missing_member_replicas(), 20);
    EXPECT_TRUE(network.wait_until_repaired()) << colluder_count << " colluders";
  }
}

TEST(Fetcher, RunsFewTransfersOnASlowDownlink) {
  TestNetwork network(12);
  network.seed_chunks(100);
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.host.link.down_bytes_per_second = 187'500;
  joiner.start_node();
  network.world.run_for(2min);
  EXPECT_EQ(joiner.get_replicator().get_status().pool_used_bytes, 4 * kMiB);
  EXPECT_GE(joiner.get_replicas().size(), 16);
}

TEST(Fetcher, RaisesItsConcurrencyAfterItsFirstTransfers) {
  TestNetwork network(20, {}, {.up_bytes_per_second = 1e6});
  network.seed_chunks(300);
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.host.link.down_bytes_per_second = 125e6;
  joiner.start_node();
  ASSERT_TRUE(network.wait_until([&] { return joiner.get_replicas().size() >= 4; }, 10s));
  network.world.run_for(500ms);
  EXPECT_GE(joiner.get_replicator().get_status().pool_used_bytes, 7 * kMiB);
}

TEST(Fetcher, ANodeWithSlowTransfersServesOnlyChunksWithoutAnotherSource) {
  for (const size_t node_count : {5, 6}) {
    SCOPED_TRACE(node_count);
    TestNetwork network(node_count);
    TestNetwork::Machine& slow_node = network.nodes.back();
    network.seed_chunks(200);
    slow_node.kill_node();
    for (size_t index = 0; index < 100; ++index)
      slow_node.get_replicas().erase(network.addresses[index]);
    const TestNetwork::Chunk chunk = network.make_chunk();
    slow_node.get_replicas()[chunk.address] = {{chunk.payload, chunk.proof.SerializeAsString()}};
    slow_node.host.link.down_bytes_per_second = 187'500;
    slow_node.start_node();
    network.world.run_for(90s);

    for (size_t index = 0; index + 1 < node_count; ++index)
      network.nodes[index].get_replicas().at(chunk.address).is_unreadable = true;
    const uint64_t served_bytes = get_counters(slow_node).served_bytes;
    network.start_new_nodes(1);
    network.world.run_for(30s);
    EXPECT_EQ(network.nodes.back().get_replicas().size(), 201);
    network.world.run_for(60s);
    // The other nodes replace their unreadable copies too.
    EXPECT_LE(get_counters(slow_node).served_bytes - served_bytes, node_count * kMiB);
  }
}

TEST(Fetcher, APausedJoinerFetchesNothingByItsOldView) {
  TestNetwork network(6);
  network.seed_chunks(400);
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.host.link.down_bytes_per_second = 20e6;
  joiner.start_node();
  ASSERT_TRUE(network.wait_until([&] { return joiner.get_replicas().size() > 20; }, 20s));
  joiner.host.loop.set_paused(true);
  // The transfers that are running may finish.
  const uint64_t started_count = get_counters(joiner).fetched_chunk_count +
                                 joiner.get_replicator().get_status().pool_used_bytes / kMiB;
  network.world.run_for(3min);
  joiner.host.link.latency = 200ms;
  joiner.host.loop.set_paused(false);
  const size_t request_count = network.count_requests<wire::FetchChunkRequest>();
  network.world.run_for(10ms);
  while (!joiner.get_node()->get_membership().has_complete_view()) {
    ASSERT_LE(network.count_requests<wire::FetchChunkRequest>(),
              std::max(request_count, started_count));
    network.world.run_for(10ms);
  }
  EXPECT_TRUE(network.wait_until_active(5min));
}

TEST(Fetcher, AJoinerFinishesItsCatchUpAfterALongPauseOrOutage) {
  for (const bool is_pause : {true, false}) {
    SCOPED_TRACE(is_pause ? "pause" : "outage");
    TestNetwork network(6);
    network.seed_chunks(400);
    TestNetwork::Machine& joiner = network.register_machine();
    joiner.host.link.down_bytes_per_second = 2e6;
    joiner.start_node();
    ASSERT_TRUE(network.wait_until([&] { return joiner.get_replicas().size() > 20; }, 1min));
    joiner.host.is_online = false;
    joiner.host.loop.set_paused(is_pause);
    network.world.run_for(7min);
    joiner.host.is_online = true;
    joiner.host.loop.set_paused(false);
    const TimePoint deadline = network.world.get_time() + 10min;
    ASSERT_TRUE(network.wait_until_active(10min));
    EXPECT_EQ(network.count_missing_member_replicas(), 0);
    network.world.run_for(deadline - network.world.get_time());
    EXPECT_EQ(joiner.get_replicas().size(), 400);
  }
}

TEST(Fetcher, DoesNotWaitForAnUploadThatNeverEnds) {
  TestNetwork network(7);
  network.seed_chunks(1, 1);
  const ChunkAddress address = network.addresses.front();
  const TestNetwork::Machine& member = *network.rank_holders(address)[1];
  sim::Process sender(network.world, network.world.add_host(),
                      network.world.generate_key_pair().public_key, std::nullopt);
  wire::StoreChunkRequest first_range;
  first_range.set_address(address.to_bytes());
  first_range.set_chunk_size(kMiB);
  *first_range.mutable_proof() = network.world.issue_payment_proof(address, Amount{100});
  *first_range.mutable_beacon() =
      sender.context.get_codec().sign(network.world.get_ledger_key_pair(), wire::Beacon());
  for (int attempt = 0; attempt < 20; ++attempt) {
    first_range.set_nonce(std::to_string(attempt));
    ASSERT_TRUE(
        network.world.run_task(call_rpc(sender.transport, get_destination(*member.get_record()),
                                        first_range, {}, Payload::make_size_only("", 64 * kKiB))));
    network.world.run_for(8s);
  }
  EXPECT_TRUE(member.has_chunk(address));
}

TEST(Fetcher, AFastNodeUsesOverTwentySlowSourcesAtOnce) {
  TestNetwork network(40, {}, {.up_bytes_per_second = 1e6});
  network.seed_chunks(3000);
  TestNetwork::Machine& joiner = network.register_machine();
  joiner.host.link.down_bytes_per_second = 125e6;
  joiner.start_node();
  EXPECT_TRUE(network.wait_until(
      [&] { return joiner.get_replicator().get_status().pool_used_bytes > 20 * kMiB; }, 40s));
}

}  // namespace
}  // namespace larkspur::replication
