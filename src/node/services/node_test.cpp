#include "common/rpc/possession.hpp"
#include "node/services/node_fixture.hpp"

namespace larkspur::sim {
namespace {

TEST_F(NodeTest, RefusesAWrongHash) {
  EXPECT_EQ(get_outcome_name(store(*holders[0], proof, Payload::copy_from("other"))),
            "hash_mismatch");
  expect_no_copy();
}

TEST_F(NodeTest, RefusesMissingForgedAndForeignProofsBeforeThePayload) {
  const auto body = parse_message<wire::PaymentProof>(proof.body()).value();
  for (const wire::Signed& invalid_proof :
       {wire::Signed(), codec.sign(user.account_key, body),
        world.issue_payment_proof(compute_chunk_address("other"), {250})}) {
    EXPECT_EQ(get_outcome_name(store(*holders[0], invalid_proof, payload)), "invalid_proof");
  }
  EXPECT_EQ(process.transport.get_statistics().sent_payload_bytes, 0);
  expect_no_copy();
}

TEST_F(NodeTest, SignsAReceiptOnlyAfterTheSyncAndAtThePaidPrice) {
  // Far longer than the round trip, so an early receipt would arrive before the chunk is on disk.
  holders[0]->host.disk.sync_latency = 1s;
  const TimePoint start_time = world.get_time();
  const wire::Attestation attestation =
      store(*holders[0], proof, payload).value().body.attestation();
  // The jitter of the sync latency is at most 25%.
  EXPECT_GE(world.get_time() - start_time, 750ms);
  EXPECT_TRUE(holders[0]->has_chunk(address));
  const PublicKey& key = holders[0]->identity.key_pair.public_key;
  EXPECT_EQ(codec.verify<wire::Receipt>(key, attestation.receipt()).value().price(), 250);
}

TEST_F(NodeTest, SignsNoReceiptAfterAFailedWrite) {
  holders[0]->host.disk.is_failing = true;
  EXPECT_EQ(get_outcome_name(store(*holders[0], proof, payload)), "io_error");
}

TEST_F(NodeTest, AttestsWithAQuoteInsteadOfAReceiptForADamagedCopy) {
  ASSERT_TRUE(store(*holders[0], proof, payload));
  world.run_for(5s);
  holders[0]->host.disk.content.replicas.at(address).is_corrupt = true;
  holders[1]->host.disk.content.replicas.at(address).is_unreadable = true;
  for (size_t rank = 0; rank < 3; ++rank) {
    const wire::Attestation attestation =
        call_node(*holders[rank], wire::GetAttestationRequest()).value().body.attestation();
    EXPECT_EQ(attestation.has_receipt(), rank == 2);
    EXPECT_EQ(attestation.has_quote(), rank != 2);
  }
}

TEST_F(NodeTest, ReplacesACorruptCopyBeforeItSignsAReceipt) {
  ASSERT_TRUE(store(*holders[0], proof, payload));
  auto& replicas = holders[0]->host.disk.content.replicas;
  replicas.at(address).is_corrupt = true;
  EXPECT_TRUE(store(*holders[0], proof, payload).value().body.attestation().has_receipt());
  EXPECT_FALSE(replicas.at(address).is_corrupt);
}

TEST_F(NodeTest, OnlyMembersAttest) {
  EXPECT_EQ(get_outcome_name(call_node(*holders[5], wire::GetAttestationRequest())), "wrong_group");
  EXPECT_FALSE(store(*holders[5], proof, payload).value().body.attestation().has_receipt());
  for (NodeHost& node : cluster.nodes) {
    if (std::ranges::count(holders, &node) > 0) continue;
    wire::StoreChunkRequest request;
    *request.mutable_proof() = proof;
    EXPECT_EQ(get_outcome_name(call_node(node, request, payload)), "wrong_group");
    request.set_should_forward(true);
    EXPECT_EQ(get_outcome_name(call_node(node, request, payload)), "wrong_group");
    // As an outsider it forwards the chunk, but neither keeps it nor signs for it.
    request.set_allows_transit(true);
    EXPECT_FALSE(call_node(node, request, payload).value().body.has_attestation());
    EXPECT_FALSE(node.has_chunk(address));
  }
}

TEST_F(NodeTest, ARestartedNodeDoesNotAttestBeforeItHasCaughtUp) {
  holders[0]->start_node();
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::GetAttestationRequest())), "syncing");
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::FetchChunkRequest())), "unavailable");
}

TEST_F(NodeTest, AQuoteListsTheGroupAndExpiresOnTheLedgersClock) {
  holders[0]->host.loop.set_clock_offset(5h);
  // The step looks like a suspension, after which the node catches up before it attests.
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::GetAttestationRequest())), "syncing");
  world.run_for(1min);
  const wire::Attestation attestation =
      call_node(*holders[0], wire::GetAttestationRequest()).value().body.attestation();
  const wire::Quote quote =
      codec.verify<wire::Quote>(holders[0]->identity.key_pair.public_key, attestation.quote())
          .value();
  EXPECT_EQ(quote.expiry_unix_time_s(), 1600);
  ASSERT_EQ(quote.group_size(), 5);
  for (int rank = 0; rank < 5; ++rank) {
    EXPECT_EQ(quote.group(rank), holders[rank]->identity.id.to_bytes());
  }
}

TEST_F(NodeTest, RefusesAForgedBeaconAndAnImplausibleGroup) {
  beacon = codec.sign(user.account_key, wire::Beacon());
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::GetAttestationRequest())),
            "invalid_signature");
  beacon = sign_beacon(1'000'000'000);
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], wire::GetAttestationRequest())),
            "implausible_group");
  EXPECT_FALSE(store(*holders[0], proof, payload).value().body.attestation().has_receipt());
}

TEST_F(NodeTest, ServesThePartOfARangeThatLiesWithinTheChunk) {
  ASSERT_TRUE(store(*holders[0], proof, payload));
  wire::FetchChunkRequest request;
  request.set_offset(1);
  request.set_length(3);
  EXPECT_EQ(call_node(*holders[0], request).value().payload.get_bytes(), "hun");
  request.set_offset(kMaxChunkSize - 2);
  EXPECT_EQ(call_node(*holders[0], request).value().payload.get_size(), 2);
  request.set_offset(UINT32_MAX);
  EXPECT_EQ(call_node(*holders[0], request).value().payload.get_size(), 0);
}

TEST_F(NodeTest, SlowReadersDoNotDelayAProofOfPossession) {
  ASSERT_TRUE(store(*holders[0], proof, payload));
  wire::FetchChunkRequest fetch;
  fetch.set_address(address.to_bytes());
  std::deque<Process> readers;
  std::vector<Task<Result<Reply<wire::FetchChunkResponse>>>> fetches;
  for (int index = 0; index < 16; ++index) {
    Process& reader =
        readers.emplace_back(world, world.add_host({.down_bytes_per_second = 64 * kKiB}),
                             world.generate_key_pair().public_key, std::nullopt);
    fetches.push_back(call_rpc(reader.transport,
                               get_destination(*holders[0]->get_node()->get_status().record), fetch,
                               {.timeout = 1min, .max_response_payload_size = kMaxChunkSize}));
    fetches.back().start();
  }
  world.run_for(1s);
  EXPECT_TRUE(call_node(*holders[0], make_possession_request(address, world.get_random())));
  // An audit counts only once the ledger has a copy with which to check the proofs.
  Process ledger(world, user.host, world.get_ledger_key_pair().public_key, std::nullopt);
  EXPECT_TRUE(world.run_task(call_rpc(
      ledger.transport, get_destination(*holders[0]->get_node()->get_status().record), fetch,
      {.priority = Priority::kClient, .max_response_payload_size = kMaxChunkSize})));
}

TEST_F(NodeTest, RefusesAShortNonce) {
  wire::ProvePossessionRequest request;
  request.set_nonce("short");
  EXPECT_EQ(get_outcome_name(call_node(*holders[0], request)), "protocol_error");
}

}  // namespace
}  // namespace larkspur::sim
