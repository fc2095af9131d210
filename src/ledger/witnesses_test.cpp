#include "ledger/accounting/checkpoints.hpp"
#include "ledger/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr CallOptions kLongCall{.timeout = 1h};

class WitnessesTest : public NetworkTest {
 protected:
  WitnessesTest() : NetworkTest(24h) {
    start_nodes(7);
    world.run_for(1min);
  }

  Result<wire::RecordPayoutResponse> record_payout() {
    wire::RecordPayoutRequest request;
    request.set_reference("january");
    return call(administrator, request, kLongCall);
  }

  void kill_majority() {
    for (size_t index = 3; index < hosts.size(); ++index) hosts[index].kill_node();
    world.run_for(15min);
  }
};

TEST_F(WitnessesTest, PayoutNeedsMajorityOfRecordedWitnesses) {
  kill_majority();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_THAT(record_payout(), fails_with(ErrorCode::kUnavailable));
    start_ledger();
    world.run_for(1min);
  }
  hosts[3].start_node();
  world.run_for(2min);
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(WitnessesTest, AbsentMajorityIsNotReplacedByOtherNodes) {
  start_nodes(8);
  world.run_for(1min);
  std::vector<sim::NodeHost*> absent_hosts;
  change_books([&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const auto witnesses, accounting::list_witnesses(connection));
    for (sim::NodeHost& host : hosts) {
      if (&host != &hosts.front() && absent_hosts.size() < 4 &&
          witnesses.contains(host.identity.id))
        absent_hosts.push_back(&host);
    }
    return {};
  });
  for (sim::NodeHost* host : absent_hosts) host->kill_node();
  world.run_for(5min);
  // Otherwise the absent nodes could confirm a snapshot that lacks this payout.
  EXPECT_THAT(record_payout(), fails_with(ErrorCode::kUnavailable));
  absent_hosts.at(0)->start_node();
  world.run_for(11min);
  absent_hosts[0]->kill_node();
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(WitnessesTest, ErasedWitnessCountsOnlyAfterMajorityHasAnswered) {
  hosts[3].kill_node();
  hosts[3].host.disk.content = {};
  kill_majority();
  hosts[3].start_node();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    world.run_for(2min);
    EXPECT_THAT(record_payout(), fails_with(ErrorCode::kUnavailable));
    start_ledger();
  }
  hosts[4].start_node();
  world.run_for(2min);
  EXPECT_THAT(record_payout(), succeeds());
  hosts[4].kill_node();
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(WitnessesTest, AssumedWitnessesThatAreGoneAreReplaced) {
  accounting::WitnessMap witnesses;
  for (const NodeIdentity& node : nodes) witnesses[node.id] = accounting::WitnessState::kAssumed;
  change_books(accounting::replace_witnesses, witnesses);
  start_ledger();
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(WitnessesTest, DisplacedWitnessesAreReplacedAfterRestart) {
  set_ledger_isolated(true);
  start_nodes(33);
  set_ledger_isolated(false);
  start_ledger();
  world.run_for(1min);
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(WitnessesTest, IdleLedgerReplacesDepartedWitnessesAfterRestart) {
  start_nodes(8);
  world.run_for(1min);
  ASSERT_THAT(record_payout(), succeeds());
  accounting::WitnessMap witnesses;
  change_books([&](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(witnesses, accounting::list_witnesses(connection));
    return {};
  });
  start_ledger();
  for (size_t index = 1, departed_count = 0; departed_count < 4; ++index) {
    if (!witnesses.contains(hosts.at(index).identity.id)) continue;
    hosts[index].kill_node();
    ++departed_count;
    world.run_for(2min);
  }
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(WitnessesTest, AdministratorCanIgnoreAbsentWitnesses) {
  kill_majority();
  serve_without_nodes(database);
  EXPECT_THAT(record_payout(), succeeds());
}

TEST_F(WitnessesTest, FreezeOfUnknownAccountSurvivesRestoresThatCountPastTheNodes) {
  const auto backup = copy_database(*database);
  const PublicKey account = create_payer(0);
  set_frozen(account, true);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    set_ledger_isolated(true);
    database = snapshot_database(*backup);
    start_ledger();
    for (int index = 0; index < 10; ++index) ASSERT_THAT(deposit(payer, 1, "bank"), succeeds());
    set_ledger_isolated(false);
    world.run_for(2min);
    EXPECT_TRUE(call(account, wire::OpenAccountRequest()).value().is_frozen());
  }
  wire::FreezeAccountRequest unfreeze;
  unfreeze.set_account(AccountId{account}.to_text());
  EXPECT_THAT(call(administrator, unfreeze), fails_with(ErrorCode::kPermissionDenied));
  set_frozen(account, true);
  EXPECT_THAT(call(administrator, unfreeze), succeeds());
}

}  // namespace
}  // namespace larkspur::ledger
