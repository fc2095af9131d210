#include "common/rpc/replication_rpc.hpp"
#include "node/services/node_fixture.hpp"

namespace larkspur::sim {
namespace {

TEST_F(NodeTest, AResumedTransferSendsOnlyTheMissingBlocks) {
  for (const size_t index : {0, 7, 15}) {
    EXPECT_FALSE(store_block(*holders[0], index, payload).value().body.is_complete());
  }
  world.run_for(10s);
  EXPECT_TRUE(push_ranges(*holders[0]).value().attestation().has_receipt());
  EXPECT_EQ(process.transport.get_statistics().sent_payload_bytes, kMaxChunkSize);
}

TEST_F(NodeTest, AWrongBlockOfAnotherRequestCostsOneMoreTransfer) {
  ASSERT_TRUE(store_block(*holders[0], 0, Payload::make_size_only("other", kMaxChunkSize)));
  EXPECT_TRUE(push_ranges(*holders[0]).value().attestation().has_receipt());
  EXPECT_EQ(process.transport.get_statistics().sent_payload_bytes, 2 * kMaxChunkSize);
}

TEST_F(NodeTest, AnAbandonedTransferReturnsItsShareOfThePool) {
  ASSERT_TRUE(store_block(*holders[0], 0, payload));
  EXPECT_EQ(holders[0]->get_node()->get_status().replication.pool_used_bytes, kMaxChunkSize);
  world.run_for(20s);
  EXPECT_EQ(holders[0]->get_node()->get_status().replication.pool_used_bytes, 0);
}

TEST_F(NodeTest, AnAbandonedTransferDelaysNoLaterOne) {
  for (const NodeHost* holder : holders) ASSERT_TRUE(store_block(*holder, 0, payload));
  world.run_for(500ms);
  const TimePoint start_time = world.get_time();
  ASSERT_TRUE(store(*holders[0], proof, payload));
  world.run_for(1s);
  EXPECT_LT(world.get_time() - start_time, 2s);
  for (size_t index = 0; index < 5; ++index) EXPECT_TRUE(holders[index]->has_chunk(address));
}

// Senders with keys of their own, which start transfers and never finish them.
class UnfinishedRangeTest : public NodeTest {
 protected:
  // Each request opens an assembly of its own.
  Task<> repeat_first_block(Process& sender, wire::StoreChunkRequest request) {
    request.set_nonce(world.get_random().generate_bytes(16));
    *request.mutable_beacon() = beacon;
    request.set_chunk_size(kMaxChunkSize);
    while (true) {
      std::ignore =
          co_await call_rpc(sender.transport, target, request, {},
                            block_transfer::slice_payload(payload, 0, block_transfer::kBlockSize));
      co_await sleep_for(sender.context.loop, 1s);
    }
  }

  void start_senders(const ChunkAddress& paid_address, bool should_forward) {
    target = get_destination(*holders[0]->get_node()->get_status().record);
    wire::StoreChunkRequest request;
    request.set_address(paid_address.to_bytes());
    *request.mutable_proof() = world.issue_payment_proof(paid_address, {250});
    request.set_should_forward(should_forward);
    for (int index = 0; index < 300; ++index) {
      Process& sender =
          senders.emplace_back(world, host, world.generate_key_pair().public_key, std::nullopt);
      tasks.emplace_back(repeat_first_block(sender, request)).start();
    }
    world.run_for(15s);
  }

  // Repeats `call` as a client does, and returns whether it has succeeded within 15 s.
  bool retry_while_busy(const auto& call) {
    for (const TimePoint deadline = world.get_time() + 15s; world.get_time() < deadline;
         world.run_for(100ms)) {
      if (call()) return true;
    }
    return false;
  }

  Host& host = world.add_host();
  Destination target;
  std::deque<Process> senders;
  std::vector<Task<>> tasks;
};

TEST_F(UnfinishedRangeTest, AnotherClientStillGetsACoordinator) {
  start_senders(compute_chunk_address("other"), true);
  EXPECT_TRUE(retry_while_busy([&] { return store(*holders[0], proof, payload); }));
}

TEST_F(UnfinishedRangeTest, AnotherClientStillSendsRanges) {
  start_senders(compute_chunk_address("other"), false);
  EXPECT_TRUE(retry_while_busy([&] { return push_ranges(*holders[0]); }));
}

TEST_F(UnfinishedRangeTest, AForwardDoesNotWait) {
  start_senders(compute_chunk_address("other"), false);
  ASSERT_TRUE(store(*holders[1], proof, payload));
  world.run_for(1s);
  EXPECT_TRUE(holders[0]->has_chunk(address));
}

TEST_F(UnfinishedRangeTest, APushOfTheSameChunkDoesNotWait) {
  start_senders(address, true);
  wire::PushChunkRequest request;
  *request.mutable_proof() = proof;
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], request, payload)), "success");
}

TEST_F(NodeTest, DuplicatesOfAnArrivingBlockAreChargedToThePool) {
  user.host.link.up_bytes_per_second = 20e3;
  wire::StoreChunkRequest request;
  request.set_address(address.to_bytes());
  *request.mutable_beacon() = beacon;
  *request.mutable_proof() = proof;
  request.set_chunk_size(kMaxChunkSize);
  std::vector<Task<Result<Reply<wire::StoreChunkResponse>>>> calls(4);
  for (auto& call : calls) {
    call = call_rpc(
        process.transport, get_destination(*holders[0]->get_node()->get_status().record), request,
        {.timeout = 1min}, block_transfer::slice_payload(payload, 0, block_transfer::kBlockSize));
    call.start();
  }
  world.run_for(2s);
  EXPECT_EQ(holders[0]->get_node()->get_status().replication.pool_used_bytes,
            kMaxChunkSize + 3 * block_transfer::kBlockSize);
}

TEST_F(NodeTest, RefusesPaddedRequestsThatItWouldKeep) {
  ASSERT_TRUE(store(*holders[0], proof, payload));
  beacon.mutable_signature()->resize(100 * kKiB);
  EXPECT_EQ(get_outcome_name(store(*holders[0], proof, payload)), "protocol_error");
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::CollectReceiptsRequest())),
            "protocol_error");
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::CollectAttestationsRequest())),
            "protocol_error");
}

TEST_F(NodeTest, RefusesARangeThatIsNoBlockOfTheChunk) {
  EXPECT_EQ(get_outcome_name(store_block(*holders[0], 16, payload)), "protocol_error");
  EXPECT_EQ(get_outcome_name(store_block(*holders[0], 0, Payload::copy_from("short"))),
            "protocol_error");
}

}  // namespace
}  // namespace larkspur::sim
