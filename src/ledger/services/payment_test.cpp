#include "ledger/accounting/journal.hpp"
#include "ledger/services/ledger_fixture.hpp"
#include "ledger/services/proof_codec.hpp"

namespace larkspur::ledger {
namespace {

class PaymentTest : public LedgerTest {
 protected:
  static int count_charged(const wire::PayResponse& response) {
    return static_cast<int>(
        std::ranges::count_if(response.results(), &wire::PaymentResult::is_charged));
  }

  // Returns the error code of a batch of one chunk, which must have cost nothing.
  ErrorCode get_refusal(const wire::PayRequest& request) {
    const auto response = call(payer, request).value();
    EXPECT_FALSE(response.results(0).has_proof());
    EXPECT_EQ(response.balance(), kBalance);
    return decode_error_code(response.results(0).error_code());
  }
};

class SharedEntryTest : public PaymentTest {
 protected:
  SharedEntryTest() {
    const Duration period = accounting::kPaymentPeriodS * 1s;
    world.run_for(period - to_unix_seconds(ledger_host.loop.get_unix_time()) * 1s % period);
  }

  wire::PayRequest pay_with_shared_prefix(size_t chunk_count) {
    wire::PayRequest request = make_batch(chunk_count);
    request.mutable_batch_id()->replace(0, 16, 16, 'a');
    EXPECT_EQ(count_charged(call(payer, request).value()), chunk_count);
    return request;
  }

  std::vector<uint64_t> list_chunk_counts() {
    const auto history = call(payer, wire::ListHistoryRequest()).value();
    std::vector<uint64_t> counts;
    for (const wire::HistoryEntry& entry : history.entries()) counts.push_back(entry.chunk_count());
    return counts;
  }
};

TEST_F(SharedEntryTest, EntryEndsWithItsPeriodOrAnEntryOfAnotherKind) {
  pay_with_shared_prefix(1);
  ASSERT_THAT(call(payer, make_batch(9)), succeeds());
  pay_with_shared_prefix(2);
  ASSERT_THAT(deposit(payer, 1000, "second"), succeeds());
  pay_with_shared_prefix(4);
  world.run_for(accounting::kPaymentPeriodS * 1s);
  pay_with_shared_prefix(5);
  EXPECT_THAT(list_chunk_counts(), testing::ElementsAre(0, 3, 9, 0, 4, 5));
  EXPECT_EQ(get_balance(payer), kBalance + 1000 - 21 * 300);
}

TEST_F(SharedEntryTest, EntryEndsAtMidnightOfEveryTimeZone) {
  // Midnight at UTC+5:45 is in the middle of a period.
  world.run_for(30min - to_unix_seconds(ledger_host.loop.get_unix_time()) * 1s % 30min + 15min -
                30s);
  pay_with_shared_prefix(1);
  world.run_for(1min);
  pay_with_shared_prefix(2);
  EXPECT_THAT(list_chunk_counts(), testing::ElementsAre(0, 1, 2));
}

TEST_F(SharedEntryTest, ProofKeepsItsOwnTimeThroughRestore) {
  pay_with_shared_prefix(1);
  const auto backup = copy_database(*database);
  world.run_for(30s);
  const int64_t start_time = to_unix_seconds(ledger_host.loop.get_unix_time());
  const wire::PayRequest request = pay_with_shared_prefix(2);
  serve_database(backup);
  world.run_for(30s);
  const auto response = call(payer, request).value();
  EXPECT_EQ(count_charged(response), 2);
  EXPECT_GE(parse_message<wire::PaymentProof>(response.results(0).proof().body())->unix_time_s(),
            start_time);
  EXPECT_THAT(list_chunk_counts(), testing::ElementsAre(0, 3));
}

TEST_F(PaymentTest, ChargesThirdLowestQuoteInOneJournalEntry) {
  const auto request = make_batch(kMaxPaymentBatchSize);
  const auto response = call(payer, request).value();
  ASSERT_EQ(response.results_size(), 128);
  for (int index = 0; index < 128; ++index) {
    const auto address = *ChunkAddress::from_bytes(request.chunks(index).address());
    EXPECT_EQ(codec.verify_payment_proof(response.results(index).proof(), address), Amount{300});
  }
  EXPECT_EQ(count_charged(response), 128);
  EXPECT_EQ(response.balance(), kBalance - 128 * 300);
  EXPECT_EQ(get_totals().escrow(), 128 * 300);

  const auto history = call(payer, wire::ListHistoryRequest()).value().entries();
  ASSERT_EQ(history.size(), 2);
  EXPECT_EQ(history[0].amount(), kBalance);
  EXPECT_EQ(history[1].kind(), "payment");
  EXPECT_EQ(history[1].amount(), -128 * 300);
  EXPECT_EQ(history[1].chunk_count(), 128);
}

TEST_F(PaymentTest, ReplayAfterRestartReturnsSameResponse) {
  const auto request = make_batch(3);
  const auto first = call(payer, request).value();
  world.run_for(1h);
  start_ledger();
  EXPECT_EQ(call(payer, request).value().SerializeAsString(), first.SerializeAsString());
}

TEST_F(PaymentTest, AnotherWalletGetsSameProofWithoutQuotesOrFunds) {
  auto request = make_batch(1);
  const auto first = call(payer, request).value();
  request.mutable_chunks(0)->clear_quotes();
  const auto second = call(world.generate_key_pair().public_key, request).value();
  EXPECT_EQ(second.results(0).proof().SerializeAsString(),
            first.results(0).proof().SerializeAsString());
  EXPECT_EQ(count_charged(second), 0);
}

TEST_F(PaymentTest, TwoPayersRacingDuringTakeoverPayOnce) {
  sim::Host& second_host = world.add_host();
  sim::Process second_process(world, second_host, world.get_ledger_key_pair().public_key);
  const PublicKey rival = create_payer(kBalance);
  sim::Process payer_process(world, caller_host, payer, std::nullopt);
  sim::Process rival_process(world, caller_host, rival, std::nullopt);

  const auto request = make_batch(50);
  const Ledger second_ledger(second_process.context, world.get_ledger_key_pair(), database);
  std::vector<Task<Result<Reply<wire::PayResponse>>>> calls;
  calls.push_back(call_rpc(payer_process.transport, {sim::get_endpoint(ledger_host), {}}, request));
  calls.push_back(call_rpc(rival_process.transport, {sim::get_endpoint(second_host), {}}, request));
  const auto replies = world.run_task(gather(caller_host.loop, std::move(calls)));
  // The first process refuses, or has confirmed its payment before the takeover.
  EXPECT_LE(
      (replies[0] ? count_charged(replies[0]->body) : 0) + count_charged(replies[1].value().body),
      50);
  EXPECT_THAT(call(payer, request), fails_with(ErrorCode::kUnavailable));
  start_ledger();
  EXPECT_THAT(call(payer, request), succeeds());
  EXPECT_EQ(get_balance(payer) + get_balance(rival), 2 * kBalance - 50 * 300);
}

TEST_F(PaymentTest, AddressRepeatedInBatchIsChargedOnce) {
  auto request = make_batch(1);
  *request.add_chunks() = wire::ChunkPayment(request.chunks(0));
  const auto response = call(payer, request).value();
  EXPECT_TRUE(response.results(1).has_proof());
  EXPECT_EQ(count_charged(response), 1);
  EXPECT_EQ(response.balance(), kBalance - 300);
}

TEST_F(PaymentTest, InsufficientFundsLeaveNoRow) {
  const PublicKey account = create_payer(599);
  const auto request = make_batch(2);
  EXPECT_THAT(call(account, request), fails_with(ErrorCode::kInsufficientFunds));
  EXPECT_THAT(call(create_payer(0), request), fails_with(ErrorCode::kInsufficientFunds));
  EXPECT_EQ(get_totals().payment_count(), 0);
  ASSERT_THAT(deposit(account, 1, "rest"), succeeds());
  EXPECT_EQ(call(account, request).value().balance(), 0);
}

TEST_F(PaymentTest, FrozenAccountGetsOnlyEarlierProofs) {
  const auto paid = make_batch(1);
  ASSERT_THAT(call(payer, paid), succeeds());
  set_frozen(payer, true);
  EXPECT_THAT(call(payer, make_batch(1)), fails_with(ErrorCode::kAccountFrozen));
  EXPECT_TRUE(call(payer, paid).value().results(0).has_proof());
  set_frozen(payer, false);
  EXPECT_THAT(call(payer, make_batch(1)), succeeds());
}

TEST_F(PaymentTest, RefusesChunkWithoutValidMajority) {
  EXPECT_EQ(get_refusal(make_batch(1, {})), ErrorCode::kNotFound);
  EXPECT_EQ(get_refusal(make_batch(1, {300, 300})), ErrorCode::kNoAgreement);
  EXPECT_EQ(get_refusal(make_batch(1, {1, 1, 1})), ErrorCode::kNoAgreement);

  auto forged = make_batch(1, {300, 300, 300});
  forged.mutable_chunks(0)->mutable_quotes(0)->mutable_signature()->front() ^= 1;
  EXPECT_EQ(get_refusal(forged), ErrorCode::kNoAgreement);

  const auto expired = make_batch(1);
  world.run_for(11min);
  EXPECT_EQ(get_refusal(expired), ErrorCode::kNoAgreement);
}

TEST_F(PaymentTest, IgnoresQuotesOfUnregisteredAndRevokedNodes) {
  const NodeIdentity registered = std::exchange(nodes[0], world.issue_identity());
  EXPECT_EQ(get_refusal(make_batch(1, {300, 300, 300})), ErrorCode::kNoAgreement);
  nodes[0] = registered;
  ASSERT_THAT(revoke_node(nodes[1].id), succeeds());
  EXPECT_EQ(get_refusal(make_batch(1, {300, 300, 300})), ErrorCode::kNoAgreement);
}

TEST_F(PaymentTest, ChargesNoMoreThanTheAgreedPrice) {
  wire::PayRequest request = make_batch(1);
  request.mutable_chunks(0)->set_max_price(1);
  EXPECT_EQ(get_refusal(request), ErrorCode::kNoAgreement);
}

TEST_F(PaymentTest, RefusedChunkDoesNotFailItsBatch) {
  auto request = make_batch(3);
  request.mutable_chunks(1)->mutable_quotes()->DeleteSubrange(0, 3);
  const auto response = call(payer, request).value();
  EXPECT_FALSE(response.results(1).has_proof());
  EXPECT_EQ(response.balance(), kBalance - 600);
}

TEST_F(PaymentTest, RefusesMalformedBatch) {
  EXPECT_THAT(call(payer, make_batch(kMaxPaymentBatchSize + 1)),
              fails_with(ErrorCode::kInvalidArgument));
  auto request = make_batch(1);
  request.mutable_chunks(0)->set_address("short");
  EXPECT_THAT(call(payer, request), fails_with(ErrorCode::kProtocolError));
}

TEST_F(PaymentTest, OnlyLedgerReadsPayerFromProof) {
  const auto results = call(payer, make_batch(2)).value().results();
  const auto get_sealed_payer = [&](int index) {
    return parse_message<wire::PaymentProof>(results[index].proof().body())->sealed_payer();
  };
  EXPECT_NE(get_sealed_payer(0), payer.to_bytes());
  EXPECT_NE(get_sealed_payer(0), get_sealed_payer(1));
  const ProofCodec proofs(codec, world.get_ledger_key_pair());
  EXPECT_EQ(proofs.verify_proof(results[0].proof()).value().payer.key, payer);
}

TEST_F(PaymentTest, KeysWithoutFundsCannotTakeAllPermits) {
  const Destination destination{sim::get_endpoint(ledger_host),
                                world.get_ledger_key_pair().public_key};
  std::deque<sim::Process> processes;
  for (int index = 0; index <= 16; ++index) {
    processes.emplace_back(world, caller_host,
                           index < 16 ? world.generate_key_pair().public_key : payer, std::nullopt);
    ASSERT_THAT(
        world.run_task(call_rpc(processes.back().transport, destination, wire::GetBeaconRequest())),
        succeeds());
  }
  // Work takes no virtual time, so only a pause makes the ledger see all requests at once.
  ledger_host.loop.set_paused(true);
  std::deque<Task<Result<Reply<wire::PayResponse>>>> calls;
  for (size_t index = 0; index < 128; ++index) {
    calls.push_back(call_rpc(processes[index % 16].transport, destination,
                             make_batch(kMaxPaymentBatchSize, {})));
    calls.back().start();
  }
  world.run_for(500ms);
  calls.push_back(call_rpc(processes.back().transport, destination, make_batch(1)));
  calls.back().start();
  world.run_for(500ms);
  ledger_host.loop.set_paused(false);
  ASSERT_TRUE(world.run_until([&] { return calls.back().is_done(); }, 1min));
  EXPECT_THAT(calls.back().await_resume(), succeeds());
}

}  // namespace
}  // namespace larkspur::ledger
