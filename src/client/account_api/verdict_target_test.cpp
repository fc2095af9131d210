#include "client/account_api/team_fixture.hpp"

namespace larkspur {
namespace {

class VerdictTargetTest : public TeamTest {
 protected:
  // Loses a copy of the root of the only upload of `lister`, which `verifier` then uses by link.
  void check_verdicts(Account& lister, Account& verifier) {
    const auto fetch_upload = [&] {
      return run_as(lister, &Account::list_uploads, UploadState::kListed).value().uploads.at(0);
    };
    const std::string link = fetch_upload().link();
    world.run_for(10s);
    for (const sim::NodeHost& node : cluster.nodes)
      node.get_replicas().erase(Link::from_text(link).value().record.mirror->address);
    run_as(verifier, &Account::verify_upload, link, ProbeOptions(), ProbeObserver()).value();
    EXPECT_EQ(fetch_upload().verdict().result(), "damaged");
    EXPECT_TRUE(is_success(run_as(verifier, &Account::repair_upload, link).result));
    EXPECT_NE(fetch_upload().verdict().result(), "damaged");
  }
};

TEST_F(VerdictTargetTest, TeamGetsTheVerdictOfItsLink) {
  ASSERT_TRUE(is_success(put_card(writer, write_card("A001", 1))));
  check_verdicts(writer.get_team(), writer.get_account());
}

TEST_F(VerdictTargetTest, OwnAccountGetsTheVerdictOfItsLink) {
  Account& own_account = *laptop.account;
  const AccountId id = own_account.get_id();
  run_as(owner.get_team(), set_member, MemberChange{id, wire::TEAM_ROLE_READER, {}}).value();
  run_as(own_account, join_team, team_id).value();
  run_as(own_account, &Account::put_sources, PutOptions{.paths = {write_card("A001", 1)}})
      .result.value();
  check_verdicts(own_account, *own_account.open_team("Production").value());
}

}  // namespace
}  // namespace larkspur
