#include "ledger/accounting/epochs.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/payments.hpp"
#include "ledger/services/ledger_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr int64_t kNodeCount = 600;
constexpr int64_t kShare = 7;

// The settlement of an epoch has begun, in which each of kNodeCount nodes has earned kShare.
class EpochTest : public LedgerTest {
 protected:
  EpochTest() : LedgerTest({.parameters = {.epoch_duration = 1min}}) {
    std::vector<accounting::Registration> registrations(kNodeCount);
    for (accounting::Registration& node : registrations) {
      node.id = ids.emplace_back(world.get_random().generate_id<NodeId>());
      node.payout_account = {world.get_random().generate_id<PublicKey>()};
    }
    change_database(accounting::recover_registrations, registrations, 0);
    change_database(accounting::add_epoch_weights, ids, Amount{300});
    const accounting::Payment payment{
        .price = {kNodeCount * kShare * accounting::kEscrowReleaseDivisor}, .payer = {payer}};
    EXPECT_THAT(deposit(payer, payment.price.value, "escrow"), succeeds());
    change_database(accounting::recover_payments, std::vector{payment});
    last_id = std::ranges::max(registrations, {}, &accounting::Registration::payout_account).id;
    world.run_for(50s);
    for (int step = 0; step < 1000 && count_paid_nodes() == 0; ++step) world.run_for(20ms);
  }

  int64_t count_paid_nodes() {
    return query_integer(
        fmt::format("SELECT COUNT(*) FROM earnings WHERE earned_amount = {}", kShare));
  }

  void TearDown() override {
    world.run_for(20s);
    EXPECT_EQ(count_paid_nodes(), kNodeCount);
    EXPECT_EQ(query_integer("SELECT MAX(released_amount) FROM epochs"), kNodeCount * kShare);
    LedgerTest::TearDown();
  }

  std::vector<NodeId> ids;
  NodeId last_id;  // In the order of the settlement.
};

TEST_F(EpochTest, PaymentDoesNotWaitForSettlement) {
  ASSERT_THAT(call(payer, make_batch(1)), succeeds());
  EXPECT_THAT(count_paid_nodes(), testing::AllOf(testing::Gt(0), testing::Lt(kNodeCount)));
}

TEST_F(EpochTest, RestoredLedgerResumesSettlement) {
  const auto backup = copy_database(*database);
  world.run_for(150ms);
  serve_database(backup);
}

TEST_F(EpochTest, AuditDuringSettlementCountsInNextEpoch) {
  change_database(accounting::add_epoch_weights, std::vector{last_id}, Amount{5000});
  world.run_for(10s);
  EXPECT_EQ(query_integer("SELECT CAST(SUM(weight) AS BIGINT) FROM epoch_weights"), 5000);
}

TEST_F(EpochTest, NodeThatMovesToSettledAccountIsPaidOnce) {
  change_database(&sql::Connection::execute,
                  "UPDATE nodes SET payout_account = (SELECT MIN(payout_account) FROM nodes) WHERE "
                  "node_id = $1",
                  sql::Row{last_id});
}

}  // namespace
}  // namespace larkspur::ledger
