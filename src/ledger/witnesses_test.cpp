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
