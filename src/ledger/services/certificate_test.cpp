#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

// The last node's payout account changes after the backup.
class CertificateTest : public NetworkTest {
 protected:
  CertificateTest() {
    start_nodes(4);
    backup = copy_database(*database);
  }

  PublicKey change_payout_account() {
    const PublicKey account = create_payer(0);
    wire::SetPayoutAccountRequest request;
    request.set_node_id(hosts.back().identity.id.to_bytes());
    request.set_account(AccountId{account}.to_text());
    EXPECT_THAT(call(administrator, request, {.timeout = 1min}), succeeds());
    return account;
  }

  PublicKey get_payout_account() {
    return PublicKey::from_bytes(get_earnings(hosts.back()).payout_account()).value();
  }

  void restore_backup() { serve_without_log(backup); }

  std::shared_ptr<Database> backup;
};

TEST_F(CertificateTest, RecoveryKeepsLastPayoutAccount) {
  change_payout_account();
  const PublicKey account = change_payout_account();
  restore_backup();
  ASSERT_THAT(call(administrator, wire::RecoverPaymentsRequest()), succeeds());
  EXPECT_EQ(get_payout_account(), account);
}

TEST_F(CertificateTest, NodeThatWasOffDuringChangeAndRestoreReturnsItsAccount) {
  hosts.back().kill_node();
  const PublicKey account = change_payout_account();
  hosts.back().start_node();
  world.run_for(11min);
  // Only the node's certificate remains of the change.
  ledger.reset();
  for (sim::NodeHost& host : hosts) {
    host.kill_node();
    if (&host != &hosts.back()) host.start_node();
  }
  restore_backup();
  world.run_for(2min);
  EXPECT_NE(get_payout_account(), account);
  hosts.back().start_node();
  world.run_for(11min);
  EXPECT_EQ(get_payout_account(), account);
}

TEST_F(CertificateTest, ChangeAfterRestoreSupersedesForgottenOnes) {
  change_payout_account();
  change_payout_account();
  hosts.back().kill_node();
  world.run_for(1min);
  restore_backup();
  const PublicKey account = change_payout_account();
  hosts.back().start_node();
  world.run_for(11min);
  EXPECT_EQ(get_payout_account(), account);
}

}  // namespace
}  // namespace larkspur::ledger
