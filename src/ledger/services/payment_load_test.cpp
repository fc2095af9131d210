#include <deque>

#include "common/rpc/ledger_client.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/services/ledger_fixture.hpp"
#include "ledger/services/payment_admission.hpp"
#include "ledger/services/request_groups.hpp"

namespace larkspur::ledger {
namespace {

using testing::ElementsAre;

class RequestGroupsTest : public testing::Test {
 protected:
  using Groups = RequestGroups<int, int>;

  // Queues for 1 s, and then works for 1 s.
  Task<Result<std::vector<int>>> negate_inputs(Groups::InputSource take_inputs) {
    co_await sleep_for(loop, 1s);
    std::vector<int> values(take_inputs().begin(), take_inputs().end());
    operations.push_back(values);
    co_await sleep_for(loop, 1s);
    for (int& value : values) value = -value;
    co_return values;
  }

  Task<Result<int>> start_request(int input) {
    Task<Result<int>> task = groups.submit(input);
    task.start();
    return task;
  }

  sim::World world{{}};
  EventLoop& loop = world.add_host().loop;
  std::vector<std::vector<int>> operations;
  Groups groups{loop, 10ms, std::bind_front(&RequestGroupsTest::negate_inputs, this)};
};

TEST_F(RequestGroupsTest, RequestJoinsAQueuedOperationButNoRunningOne) {
  auto first = start_request(1);
  world.run_for(500ms);
  auto second = start_request(2);
  world.run_for(1s);
  auto third = start_request(3);
  world.run_for(3s);
  EXPECT_THAT(operations, ElementsAre(ElementsAre(1, 2), ElementsAre(3)));
  EXPECT_EQ(first.await_resume(), -1);
  EXPECT_EQ(second.await_resume(), -2);
  EXPECT_EQ(third.await_resume(), -3);
}

TEST_F(RequestGroupsTest, CancelledRequestLeavesItsGroup) {
  auto first = start_request(1);
  auto second = start_request(2);
  first = {};
  world.run_for(3s);
  EXPECT_THAT(operations, ElementsAre(ElementsAre(2)));
  EXPECT_EQ(second.await_resume(), -2);
}

class PaymentAdmissionTest : public testing::Test {
 protected:
  PaymentAdmission::Claim make_claim() {
    return {{world.get_random().generate_id<PublicKey>()}, true, 99};
  }

  // Returns the number of batches of new payers that are admitted, and releases them again.
  size_t count_admitted_batches() {
    std::vector<PaymentAdmission::Claim> claims;
    for (auto claim = make_claim(); admission.acquire_permits(claim); claim = make_claim())
      claims.push_back(claim);
    EXPECT_THAT(admission.check_backlog(), fails_with(ErrorCode::kBusy));
    EXPECT_EQ(admission.compute_pause(), 1s);
    for (const auto& claim : claims) admission.release_permits(claim);
    return claims.size();
  }

  sim::World world{{}};
  PaymentAdmission admission{world.add_host().loop};
};

TEST_F(PaymentAdmissionTest, AdmitsWhatTheMeasuredRateFinishesInTime) {
  EXPECT_EQ(count_admitted_batches(), 21);
  for (int index = 0; index < 300; ++index) {
    world.run_for(10ms);
    admission.record_completion(make_claim());
  }
  EXPECT_EQ(count_admitted_batches(), 60);
  world.run_for(3s);
  EXPECT_EQ(count_admitted_batches(), 21);
  EXPECT_EQ(admission.compute_pause(), 0s);
}

TEST_F(PaymentAdmissionTest, OnePayerLeavesRoomForOthersAndDoesNotSlowItself) {
  const PaymentAdmission::Claim claim = make_claim();
  while (admission.acquire_permits(claim)) {
  }
  EXPECT_EQ(admission.compute_pause(claim.payer), 0s);
  EXPECT_GT(admission.compute_pause(), 200ms);
  EXPECT_EQ(count_admitted_batches(), 10);
}

class PaymentLoadTest : public LedgerTest {
 protected:
  accounting::PaymentBatch make_priced_batch(const PublicKey& key,
                                             std::initializer_list<const char*> contents) {
    accounting::PaymentBatch batch{
        {key}, "batch", to_unix_seconds(ledger_host.loop.get_unix_time()), {}};
    for (const char* content : contents)
      batch.orders.push_back({compute_chunk_address(content), Amount{100}});
    return batch;
  }

  Task<> pay_until_answered(LedgerClient& client, wire::PayRequest request) {
    const auto response = co_await client.call(request, 1min);
    if (!response) {
      errors.push_back(response.error().code);
      co_return;
    }
    charged_count += std::ranges::count_if(response->results(), &wire::PaymentResult::is_charged);
    max_interval_ms = std::max(max_interval_ms, response->batch_interval_ms());
  }

  std::vector<ErrorCode> errors;
  int64_t charged_count = 0;
  uint32_t max_interval_ms = 0;
};

TEST_F(PaymentLoadTest, BatchesOfOneTransactionAreDecidedInTurn) {
  const PublicKey poor_payer = create_payer(250);
  const std::vector batches = {
      make_priced_batch(poor_payer, {"a"}), make_priced_batch(poor_payer, {"b", "c"}),
      make_priced_batch(payer, {"a", "b"}), make_priced_batch(poor_payer, {"b", "d"})};
  std::vector<Result<accounting::BatchOutcome>> outcomes;
  change_database([&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(outcomes, accounting::charge_batches(connection, batches));
    return {};
  });
  EXPECT_EQ(outcomes.at(0).value().balance, Amount{150});
  EXPECT_THAT(outcomes.at(1), fails_with(ErrorCode::kInsufficientFunds));
  EXPECT_EQ(outcomes.at(2).value().payments.at(0).value().payer.key, poor_payer);
  EXPECT_EQ(outcomes.at(3).value().payments.at(0).value().payer.key, payer);
  EXPECT_EQ(get_balance(poor_payer), 50);
  EXPECT_EQ(get_balance(payer), kBalance - 100);
  EXPECT_EQ(get_totals().payment_count(), 3);
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM journal WHERE kind = 'payment'"), 2);
}

TEST_F(PaymentLoadTest, OverloadWithARestartPaysEachChunkOnceInFewTransactions) {
  constexpr int64_t kPayerCount = 40;
  constexpr int64_t kBatchCount = 30;
  std::deque<sim::Process> processes;
  std::deque<LedgerClient> clients;
  std::vector<PublicKey> keys;
  while (keys.size() < kPayerCount) {
    keys.push_back(create_payer(kBalance));
    sim::Process& process =
        processes.emplace_back(world, world.add_host(), keys.back(), std::nullopt);
    clients.emplace_back(process.context, process.transport, world.get_config());
  }
  set_frozen(keys.back(), true);
  const int64_t commit_count = query_integer("SELECT commit_count FROM books");
  std::deque<Task<>> payments;
  for (LedgerClient& client : clients) {
    for (int64_t index = 0; index < kBatchCount; ++index)
      payments.emplace_back(pay_until_answered(client, make_batch(4))).start();
  }
  ASSERT_TRUE(world.run_until([&] { return charged_count > 0; }, 10s));
  start_ledger();
  ASSERT_TRUE(
      world.run_until([&] { return std::ranges::all_of(payments, &Task<>::is_done); }, 30s));

  EXPECT_EQ(errors, std::vector(kBatchCount, ErrorCode::kAccountFrozen));
  EXPECT_EQ(charged_count, (kPayerCount - 1) * kBatchCount * 4);
  EXPECT_GT(max_interval_ms, 0);
  EXPECT_LT(query_integer("SELECT commit_count FROM books") - commit_count, payments.size() / 4);
  for (const PublicKey& key : keys)
    EXPECT_EQ(get_balance(key), kBalance - (key == keys.back() ? 0 : kBatchCount * 4 * 300));
}

}  // namespace
}  // namespace larkspur::ledger
