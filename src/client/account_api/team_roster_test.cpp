#include "client/account_api/team_fixture.hpp"
#include "common/rpc/team_rpc.hpp"

namespace larkspur {
namespace {

Task<> send_roster(Job& job, wire::UpdateTeamRequest request, bool& is_updated) {
  const auto response = co_await job.call_ledger(request);
  is_updated = response && response->is_updated();
}

TEST_F(TeamTest, RepeatedRequestOfDepartedOwnerSucceeds) {
  admit_member(writer, wire::TEAM_ROLE_OWNER);
  const auto job = owner.get_team().create_job();
  Task<> first_request;
  bool is_updated = false;
  const auto leave_team = [&](Team& team) -> Result<bool> {
    team.remove_member(owner.get_id());
    RETURN_IF_ERROR(rotate_team_secret(*job, team));
    wire::UpdateTeamRequest request;
    *request.mutable_roster() = team.get_roster();
    first_request = send_roster(*job, request, is_updated);
    first_request.start();
    return true;
  };
  EXPECT_EQ(world.run_task(edit_roster(*job, leave_team)), false);
  EXPECT_TRUE(is_updated);
}

TEST_F(TeamTest, UnfundedTeamAtItsSizeLimitCanRemoveMember) {
  ASSERT_TRUE(is_success(run_as(reader.get_account(), create_team, "Small")));
  Account& team = *reader.get_account().open_team("Small").value();
  ASSERT_TRUE(
      is_success(run_as(team, set_member, MemberChange{writer.get_id(), wire::TEAM_ROLE_WRITER})));
  const auto job = team.create_job();
  const auto rotate_secret = [&](Team& edited) -> Result<bool> {
    RETURN_IF_ERROR(rotate_team_secret(*job, edited));
    return true;
  };
  Result<bool> rotation = true;
  while (rotation) rotation = world.run_task(edit_roster(*job, rotate_secret));
  ASSERT_EQ(get_outcome_name(rotation), "insufficient_funds");
  run_as(writer.get_account(), &Account::rotate_key, drive.get_path())
      .value()
      .finish_rotation()
      .value();
  EXPECT_TRUE(is_success(run_as(team, describe_members)));
  EXPECT_EQ(run_as(team, remove_member, writer.get_id()), true);
}

TEST_F(TeamTest, RefusalDuringRotationInSameHomeIsTemporary) {
  const Home home = Home::locate(writer.computer->home.get_path()).value();
  SecretLock lock = home.lock_secrets().value();
  ASSERT_TRUE(is_success(home.begin_rotation(lock)));
  writer.computer->open_account();
  const Result<> refusal = make_error(ErrorCode::kPermissionDenied, "the key was replaced");
  EXPECT_EQ(get_outcome_name(run_as(writer.get_account(), &Account::classify_failure, refusal)),
            "busy");
  lock.reset();
  EXPECT_EQ(get_outcome_name(run_as(writer.get_account(), &Account::classify_failure, refusal)),
            "permission_denied");
}

}  // namespace
}  // namespace larkspur
