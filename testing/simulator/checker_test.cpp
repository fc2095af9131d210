// Each check must be able to fail: every test breaks one thing behind the checker's back.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "common/rpc/chunk_rpc.hpp"
#include "ledger/sql/database.hpp"
#include "testing/simulator/lookup_check.hpp"

namespace larkspur::simulator {
namespace {

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    spdlog::set_level(spdlog::level::off);
    simulation.start_network(0s);
    simulation.run_for(kViewDelay + 10s);
    simulation.save_chunks(4);
    simulation.run_for(30s);
    upload = checker.get_latest_upload();
    EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
  }

  std::set<std::string_view> list_failed_checks() const {
    std::set<std::string_view> names;
    for (const Violation& violation : checker.get_violations()) {
      names.insert(get_check_name(violation.check));
    }
    return names;
  }

  void expect_failure(Check check) const {
    EXPECT_THAT(list_failed_checks(), testing::Contains(get_check_name(check)));
  }

  NodeMachine& get_member() { return *simulation.get_truth().get_group(upload.address).front(); }
  NodeMachine& get_signer() {
    return *simulation.find_node(upload.result->receipts[0].signer->key);
  }
  NodeMachine& get_outsider() {
    return *simulation.get_truth().rank_responsive(upload.address.get_prefix(), 8).back();
  }

  void execute_sql(std::string_view statement) {
    ASSERT_TRUE(simulation.cluster.get_database().run_transaction(
        sql::Access::kWrite,
        [&](sql::Connection& connection) { return connection.execute(statement); }));
  }

  Simulation simulation{
      {.world = {.parameters = {.allows_relayed_nodes = false}}, .dialable_count = 10}};
  Checker& checker = simulation.checker;
  Outcome<SavedChunk> upload;
};

TEST_F(CheckerTest, AHealthyNetworkPassesAllChecks) {
  simulation.verify_recovery();
  checker.check_repair_traffic();
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
}

TEST_F(CheckerTest, P1FailsIfNodesDiscardAChunkWithoutAFault) {
  for (NodeMachine& node : simulation.nodes) {
    node.get_process().store.remove_chunk(upload.address).start();
  }
  simulation.verify_recovery();
  expect_failure(Check::kSaved);
}

TEST_F(CheckerTest, P1ExemptsAChunkOnlyWhileFaultsLeaveNoCopy) {
  const NodeList holders = simulation.get_truth().get_holders(upload.address);
  for (NodeMachine* holder : holders) {
    checker.check_events();
    EXPECT_FALSE(simulation.get_truth().is_lost(upload.address));
    holder->kill_process();
  }
  checker.check_events();
  EXPECT_TRUE(simulation.get_truth().is_lost(upload.address));
  holders.back()->start_process();
  checker.check_events();
  EXPECT_FALSE(simulation.get_truth().is_lost(upload.address));
}

TEST_F(CheckerTest, P1FailsWithoutAMajorityOfDistinctSigners) {
  auto& receipts = upload.result->receipts;
  receipts = {receipts[0], receipts[1], receipts[1]};
  checker.check_upload(upload);
  expect_failure(Check::kSaved);
}

TEST_F(CheckerTest, P1FailsForASignerOutsideTheGroup) {
  upload.result->receipts.push_back({.signer = get_outsider().get_record()});
  checker.check_upload(upload);
  expect_failure(Check::kSaved);
}

TEST_F(CheckerTest, P1FailsForASignerThatHasBeenUnreachableForTooLong) {
  get_signer().host.firewall = sim::Firewall::kDrop;
  upload.result->is_charged = false;
  upload.start_time = simulation.world.get_time() + kDetectionDelay;
  checker.check_upload(upload);
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
  upload.start_time += 1s;
  checker.check_upload(upload);
  expect_failure(Check::kSaved);
}

TEST_F(CheckerTest, P1FailsIfAnUnreachableSignerHasTheOnlyCopyAfterTheHandoffDelay) {
  get_signer().host.firewall = sim::Firewall::kDrop;
  for (NodeMachine& node : simulation.nodes) {
    if (&node != &get_signer()) node.corrupt_replica(upload.address);
  }
  checker.check_events();
  Outcome<Payload> read{.address = upload.address,
                        .start_time = simulation.world.get_time() + kHandoffDelay - 1s,
                        .end_time = simulation.world.get_time() + kHandoffDelay,
                        .result = make_error(ErrorCode::kUnavailable, "no holder")};
  checker.check_read(read);
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
  read.start_time += 1s;
  checker.check_read(read);
  expect_failure(Check::kSaved);
}

// No node has the chunk when a read starts, and one member receives it during the read.
class LateReplicaTest : public CheckerTest {
 protected:
  LateReplicaTest() {
    chunk = get_member().host.disk.content.replicas.at(upload.address).chunk;
    for (NodeMachine& node : simulation.nodes) {
      EXPECT_TRUE(simulation.world.run_task(node.get_process().store.remove_chunk(upload.address)));
    }
    read.start_time = simulation.world.get_time();
  }

  void write_replica() {
    EXPECT_TRUE(simulation.world.run_task(
        get_member().get_process().store.put_chunk(upload.address, chunk)));
  }

  void ask_member() {
    wire::FetchChunkRequest request;
    request.set_address(upload.address.to_bytes());
    std::ignore = simulation.world.run_task(
        call_rpc(reader.get_process().transport, get_destination(*get_member().get_record()),
                 request, {.priority = Priority::kClient, .max_response_payload_size = kMiB}));
  }

  void end_read() { read.end_time = simulation.world.get_time(); }

  NodeMachine& reader = *simulation.get_truth().get_group(upload.address).back();
  StoredChunk chunk;
  Outcome<Payload> read{.address = upload.address,
                        .client_address = reader.host.address,
                        .result = make_error(ErrorCode::kUnavailable, "no holder")};
};

TEST_F(LateReplicaTest, P1FailsIfTheReadNeverAskedTheHolder) {
  write_replica();
  end_read();
  checker.check_read(read);
  expect_failure(Check::kSaved);
}

TEST_F(LateReplicaTest, P1FailsIfTheHolderHadTheChunkAtTheLastRequest) {
  ask_member();
  write_replica();
  ask_member();
  end_read();
  checker.check_read(read);
  expect_failure(Check::kSaved);
}

TEST_F(LateReplicaTest, P1FailsIfTheReadStoppedAskingTheHolder) {
  ask_member();
  write_replica();
  simulation.world.run_for(21s);
  end_read();
  checker.check_read(read);
  expect_failure(Check::kSaved);
}

TEST_F(LateReplicaTest, P1PassesIfTheChunkArrivedAfterTheLastRequest) {
  ask_member();
  write_replica();
  end_read();
  checker.check_read(read);
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
}

TEST_F(LateReplicaTest, AConcurrentReadExemptsOnlyOneRequestAfterTheWrite) {
  read.concurrent_read_count = 1;
  ask_member();
  write_replica();
  ask_member();
  end_read();
  checker.check_read(read);
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
  ask_member();
  end_read();
  checker.check_read(read);
  expect_failure(Check::kSaved);
}

TEST_F(LateReplicaTest, P1PassesIfTheChunkArrivedAfterTheRead) {
  end_read();
  write_replica();
  checker.check_read(read);
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
}

TEST_F(CheckerTest, P2FailsForWrongBytes) {
  checker.check_read({.address = upload.address, .result = Payload::copy_from("other bytes")});
  expect_failure(Check::kCorrectReads);
}

TEST_F(CheckerTest, P2FailsIfAStoredChunkIsNotFound) {
  checker.check_read({.address = upload.address,
                      .start_time = simulation.world.get_time(),
                      .result = make_error(ErrorCode::kNotFound, "absent")});
  expect_failure(Check::kCorrectReads);
}

TEST_F(CheckerTest, P3FailsIfAMemberCannotBeRefilled) {
  NodeMachine& member = get_member();
  ASSERT_TRUE(simulation.world.run_task(member.get_process().store.remove_chunk(upload.address)));
  member.host.disk.sync_latency = 1h;
  simulation.wait_for_repair(10s);
  expect_failure(Check::kRepair);
}

TEST_F(CheckerTest, P4FailsForASecondDebitThatKeepsTheAccountsBalanced) {
  execute_sql("UPDATE accounts SET balance = balance - 100 WHERE balance > 1000000");
  execute_sql("UPDATE accounts SET balance = balance + 200 WHERE account = 'system:escrow'");
  checker.check_payments();
  EXPECT_THAT(checker.get_violations().at(0).message, testing::HasSubstr("clients paid 600"));
}

TEST_F(CheckerTest, P4FailsForAPriceThatNoMajorityQuoted) {
  execute_sql("UPDATE payments SET price = price + 1");
  checker.check_payments();
  EXPECT_THAT(checker.get_violations().at(0).message, testing::HasSubstr("no majority quoted"));
}

TEST_F(CheckerTest, P4FailsIfAChunkIsChargedTwice) {
  checker.check_upload(upload);
  expect_failure(Check::kPaidOnce);
}

TEST_F(CheckerTest, P4FailsIfTwoVariantsOfAChunkArePaid) {
  simulation.clients.front().kill_process();
  const auto process = simulation.cluster.start_client(simulation.clients.front().user);
  const Payload variant = make_chunk(1, 1);
  ASSERT_TRUE(simulation.world.run_task(
      process->client.save_chunk(compute_chunk_address(variant.get_bytes()), variant)));
  checker.check_paid_variants(1);
  expect_failure(Check::kPaidOnce);
}

TEST_F(CheckerTest, P5FailsForACallThatNeverEnds) {
  ClientMachine& client = simulation.clients.front();
  client.start_upload(simulation.create_content_id());
  simulation.run_for(10ms);
  client.host.loop.set_paused(true);
  simulation.run_for(kCallTimeout + 1s);
  expect_failure(Check::kNoHang);
}

TEST_F(CheckerTest, P5FailsForAnUndocumentedError) {
  upload.result = make_error(ErrorCode::kInternal, "unexpected");
  checker.check_upload(upload);
  expect_failure(Check::kNoHang);
}

// Signs a receipt without writing anything.
struct EagerSigner final : RequestHandler {
  Task<Result<Message>> handle_request(IncomingRequest& request) override {
    if (request.method != Rpc<wire::GetAttestationRequest>::kMethod) co_return Message{};
    wire::Receipt receipt;
    receipt.set_address(parse_address<wire::GetAttestationRequest>(request.body).to_bytes());
    wire::GetAttestationResponse response;
    response.mutable_attestation()->mutable_receipt()->set_body(receipt.SerializeAsString());
    co_return Message{response.SerializeAsString(), {}};
  }
};

TEST_F(CheckerTest, AReceiptForAChunkThatIsNotDurableFails) {
  static EagerSigner signer;
  get_member().get_process().transport.set_handler(&signer);
  simulation.save_chunks(20);
  expect_failure(Check::kDurableReceipts);
}

TEST_F(CheckerTest, AnUndialableNodeInATableFails) {
  NodeMachine& node = *simulation.add_nodes(0, 1).front();
  node.host.firewall = sim::Firewall::kOpen;
  node.start_process();
  simulation.run_for(10s);
  expect_failure(Check::kAdmission);
}

TEST(RelayCheckerTest, AnUndialableNodeMayBeListedOnlyAsRelayed) {
  Simulation simulation({.dialable_count = 8, .undialable_count = 1});
  simulation.start_network();
  EXPECT_THAT(simulation.checker.get_violations(), testing::IsEmpty());
  simulation.nodes.front().host.firewall = sim::Firewall::kDrop;
  EXPECT_TRUE(simulation.checker.find_unconverged_node());

  simulation.run_for(1min);
  simulation.nodes.back().host.firewall = sim::Firewall::kOpen;
  simulation.run_for(2min);
  EXPECT_THAT(simulation.checker.get_violations(),
              testing::Contains(testing::Field(&Violation::check, Check::kAdmission)));
}

TEST_F(CheckerTest, ANodeThatDoesNotReportItsUnreachabilityFails) {
  get_member().host.firewall = sim::Firewall::kDrop;
  EXPECT_TRUE(checker.find_unconverged_node());
}

TEST_F(CheckerTest, AChunkThatIsFetchedByAnOutsiderFails) {
  wire::FetchChunkRequest request;
  request.set_address(upload.address.to_bytes());
  ASSERT_TRUE(simulation.world.run_task(
      call_rpc(get_outsider().get_process().transport, get_destination(*get_member().get_record()),
               request, {.priority = Priority::kUrgentRepair, .max_response_payload_size = kMiB})));
  checker.check_events();
  expect_failure(Check::kRecipients);
}

TEST_F(CheckerTest, ATicketForAnOutsiderFails) {
  wire::StoreChunkRequest request;
  request.set_address(upload.address.to_bytes());
  request.mutable_ticket()->set_payload_size(kMiB);
  std::ignore =
      simulation.world.run_task(call_rpc(get_member().get_process().transport,
                                         get_destination(*get_outsider().get_record()), request));
  checker.check_events();
  expect_failure(Check::kRecipients);
}

TEST_F(CheckerTest, ANodeThatClaimsTransitForAnOutsiderFails) {
  wire::StoreChunkRequest request;
  request.set_address(upload.address.to_bytes());
  request.set_allows_transit(true);
  get_member().observe_payload_send(get_destination(*get_outsider().get_record()),
                                    Rpc<wire::StoreChunkRequest>::kMethod,
                                    {request.SerializeAsString(), make_chunk(1)});
  checker.check_events();
  expect_failure(Check::kRecipients);
}

TEST_F(CheckerTest, AnOutsiderThatStoresAChunkInTransitFails) {
  checker.check_transfer({.address = upload.address,
                          .receiver_key = get_outsider().identity.key_pair.public_key,
                          .is_transit = true,
                          .time = simulation.world.get_time()});
  checker.check_events();
  EXPECT_THAT(list_failed_checks(), testing::IsEmpty());
  get_outsider().host.disk.content.replicas[upload.address].write_time =
      simulation.world.get_time();
  checker.check_events();
  expect_failure(Check::kRecipients);
}

TEST_F(CheckerTest, ARepeatedRepairTransferFails) {
  checker.reset_repair_traffic();
  const Transfer transfer{upload.address, get_member().identity.key_pair.public_key, kMiB, true};
  checker.check_transfer(transfer);
  checker.check_transfer(transfer);
  checker.check_repair_traffic();
  EXPECT_THAT(list_failed_checks(), testing::ElementsAre(get_check_name(Check::kRepairTraffic)));
}

TEST_F(CheckerTest, LookupsThatMissAMemberFail) {
  simulation.start_partition({&simulation.nodes.back().host});
  simulation.run_for(kViewDelay);
  check_lookups(simulation, measure_lookups(simulation, 1, 20));
  expect_failure(Check::kLookups);
}

TEST_F(CheckerTest, TheTrueRankingEqualsABruteForceRanking) {
  std::vector<RecordPtr> records;
  records.reserve(simulation.nodes.size());
  for (const NodeMachine& node : simulation.nodes) records.push_back(node.get_record());
  for (int index = 0; index < 1000; ++index) {
    const Position target = simulation.get_random()();
    std::vector<RecordPtr> ranking;
    for (const NodeMachine* node : simulation.get_truth().rank_responsive(target, 7)) {
      ranking.push_back(node->get_record());
    }
    ASSERT_EQ(ranking, rank_nodes(records, target, 7, FailureDomain::kNode));
  }
}

}  // namespace
}  // namespace larkspur::simulator
