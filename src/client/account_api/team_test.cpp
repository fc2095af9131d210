#include "client/account_api/team_fixture.hpp"
#include "ledger/accounting/payments.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(TeamTest, CardThatTwoMembersSaveIsPaidOnce) {
  const std::string card = write_card("A001", 1, 2 * kMiB);
  ASSERT_TRUE(is_success(put_card(writer, card)));
  const Amount cost = fetch_team_spending();
  ASSERT_TRUE(is_success(put_card(owner, card)));
  EXPECT_EQ(fetch_team_spending(), cost);
  EXPECT_EQ(run_as(writer.get_team(), Account::fetch_balance)->remaining_budget(),
            (kBudget - cost).value);
  EXPECT_THAT(list_files(reader), ElementsAre("Film/A001/CLIPS/clip.mov"));
  EXPECT_THAT(list_names(*writer.computer), ElementsAre());
}

TEST_F(TeamTest, UploadBeyondRoleOrBudgetPaysNothing) {
  const std::string card = write_card("A001", 1, 4 * kMiB);
  EXPECT_EQ(get_outcome_name(put_card(reader, card)), "permission_denied");
  admit_member(writer, wire::TEAM_ROLE_WRITER, Amount{300});
  EXPECT_EQ(get_outcome_name(put_card(writer, card)), "spending_limit");
  EXPECT_EQ(fetch_team_spending(), Amount());
  admit_member(reader, wire::TEAM_ROLE_WRITER);
  EXPECT_TRUE(is_success(put_card(reader, card)));
}

TEST_F(TeamTest, TeamAppearsOnlyInHomesThatHaveJoinedIt) {
  Member guest(world);
  EXPECT_EQ(get_outcome_name(run_as(guest.get_account(), join_team, team_id)), "permission_denied");
  ASSERT_TRUE(is_success(run_as(owner.get_team(), set_member, MemberChange{guest.get_id()})));
  EXPECT_TRUE(run_as(guest.get_account(), synchronize_teams).teams.empty());
  ASSERT_TRUE(is_success(run_as(guest.get_account(), join_team, team_id)));
  guest.recover_home(world);
  EXPECT_EQ(guest.get_team().get_id(), team_id);
  EXPECT_EQ(run_as(owner.get_account(), create_team, "production")->team.get_id(), team_id);
}

TEST_F(TeamTest, OwnerLeavesOnlyIfAnotherRemains) {
  EXPECT_EQ(get_outcome_name(run_as(owner.get_team(), remove_member, owner.get_id())),
            "permission_denied");
  EXPECT_EQ(get_outcome_name(run_as(owner.get_team(), set_member, MemberChange{owner.get_id()})),
            "permission_denied");
  admit_member(writer, wire::TEAM_ROLE_OWNER);
  EXPECT_EQ(run_as(owner.get_team(), remove_member, owner.get_id()), true);
  // The first new secret was made by the owner who has left.
  ASSERT_TRUE(is_success(put_card(writer, write_card("A001", 1))));
  EXPECT_EQ(get_generation(get_known_team(writer).get_roster()), 2);
  EXPECT_THAT(list_files(reader), ElementsAre("Film/A001/CLIPS/clip.mov"));
}

TEST_F(TeamTest, WriterUpdatesDirectoryButRenamesNothing) {
  const std::string card = write_card("A001", 1);
  const PutOptions options{.paths = {card},
                           .project_path = "Film",
                           .should_verify = true,
                           .trusts_cache = true,
                           .is_update = true};
  ASSERT_TRUE(is_success(run_as(writer.get_team(), &Account::put_sources, options).result));
  std::ofstream(card + "/CLIPS/second.mov") << "second";
  ASSERT_TRUE(is_success(run_as(writer.get_team(), &Account::put_sources, options).result));
  EXPECT_EQ(get_outcome_name(run_as(writer.get_team(), &Account::rename_upload, "Film", "Other")),
            "permission_denied");
  EXPECT_EQ(get_outcome_name(run_as(writer.get_team(), &Account::forget_upload, "Film")),
            "permission_denied");
  const Amount spending = fetch_team_spending();
  EXPECT_EQ(get_outcome_name(run_as(writer.get_team(), &Account::remove_entry, "Film/A001")),
            "permission_denied");
  EXPECT_EQ(
      get_outcome_name(run_as(writer.get_team(), &Account::move_entry, "Film/A001", "Film/B")),
      "permission_denied");
  EXPECT_EQ(fetch_team_spending(), spending);
  const PutOptions named{.paths = {write_card("B001", 2)}, .name = "film"};
  for (int attempt = 0; attempt < 2; ++attempt)
    ASSERT_TRUE(is_success(run_as(writer.get_team(), &Account::put_sources, named).result));
  EXPECT_THAT(list_files(reader),
              ElementsAre("Film/A001/CLIPS/clip.mov", "Film/A001/CLIPS/second.mov",
                          "film (2)/CLIPS/clip.mov"));
  EXPECT_EQ(fetch_verdict(writer), "verified");
  EXPECT_EQ(fetch_verdict(reader), "writer_reports_verified");
}

TEST_F(TeamTest, OnlyOwnerRelabelsVerifiedCopy) {
  const std::string card = write_card("A001", 1);
  ASSERT_TRUE(is_success(put_card(owner, card)));
  ASSERT_TRUE(is_success(
      run_as(owner.get_team(), &Account::move_entry, "Film/A001", "Film/A001 (unverified)")));
  const auto verify_card = [&](Member& member) {
    const PutOptions options{
        .paths = {card}, .project_path = "Film", .should_verify = true, .trusts_cache = true};
    const PutOutcome outcome = run_as(member.get_team(), &Account::put_sources, options);
    EXPECT_TRUE(is_success(outcome.result));
    return outcome.sources.at(0).location.value().path;
  };
  const Amount spending = fetch_team_spending();
  EXPECT_EQ(verify_card(writer), "A001 (unverified)");
  EXPECT_EQ(fetch_team_spending(), spending);
  EXPECT_EQ(verify_card(owner), "A001");
  EXPECT_THAT(list_files(reader), ElementsAre("Film/A001/CLIPS/clip.mov"));
}

TEST_F(TeamTest, TransferHasOneEffectForEachReference) {
  const auto transfer = [&](Account& source, int64_t amount, const char* reference) {
    return run_as(source, transfer_funds, reader.get_id().to_text(), Amount{amount}, reference);
  };
  EXPECT_TRUE(transfer(owner.get_team(), 700, "Invoice 7").value().is_new());
  EXPECT_FALSE(transfer(owner.get_team(), 700, "invoice7").value().is_new());
  EXPECT_EQ(get_outcome_name(transfer(owner.get_team(), 701, "Invoice 7")), "already_exists");
  EXPECT_EQ(get_outcome_name(transfer(owner.get_team(), kFunds.value, "all")),
            "insufficient_funds");
  EXPECT_EQ(get_outcome_name(transfer(owner.get_team(), -1, "negative")), "invalid_argument");
  EXPECT_TRUE(transfer(*laptop.account, 50, "Invoice 7").value().is_new());
  EXPECT_EQ(run_as(reader.get_account(), Account::fetch_balance)->balance(), 750);
}

TEST_F(TeamTest, StatementHasOneRowForEachUpload) {
  ASSERT_TRUE(is_success(put_card(writer, write_card("=1+1;@A", 1, 3 * kMiB), "Flim/Day01")));
  const Amount first_cost = fetch_team_spending();
  world.run_for(2s);
  const int64_t middle_time = to_unix_seconds(laptop.host.loop.get_unix_time());
  ASSERT_TRUE(is_success(run_as(owner.get_team(), &Account::rename_upload, "Flim", "Film")));
  const std::string link =
      run_as(owner.get_team(), &Account::resolve_location, "Film")->link.to_text();
  ASSERT_TRUE(is_success(put_card(owner, write_card("A002", 2), link + "/Day02")));
  const auto fetch = [&](Member& member, StatementOptions options) {
    return run_as(member.get_team(), fetch_statement, options).value();
  };

  const AccountStatement all = fetch(owner, {});
  ASSERT_EQ(all.rows.size(), 3);
  EXPECT_EQ(all.rows[1].amount, Amount() - first_cost);
  EXPECT_EQ(all.rows[1].member, writer.get_id().to_text());
  EXPECT_EQ(all.get_total(), kFunds - fetch_team_spending());
  EXPECT_THAT(all.to_csv({}), HasSubstr(R"("Film","Day01","'=1+1;'@A")"));
  EXPECT_THAT(all.to_csv({}), HasSubstr(R"("Film","Day02","A002")"));
  EXPECT_EQ(fetch(owner, {.grouping = StatementGrouping::kProject}).rows.size(), 2);
  EXPECT_EQ(fetch(owner, {.until_unix_time_s = middle_time}).closing_balance, kFunds - first_cost);
  EXPECT_EQ(fetch(owner, {.since_unix_time_s = middle_time}).get_total(),
            first_cost - fetch_team_spending());
  EXPECT_EQ(fetch(writer, {}).get_total(), Amount() - first_cost);
  EXPECT_TRUE(fetch(reader, {}).rows.empty());
}

TEST_F(TeamTest, StatementOfSeveralPagesAddsUp) {
  constexpr int64_t kDay = 24h / 1s;
  const auto pay_daily = [&](sql::Connection& connection) -> Result<> {
    for (int64_t index = 0; index < 2400; ++index) {
      const accounting::PaymentOrder order{compute_chunk_address(std::to_string(index)), Amount{1}};
      const accounting::PaymentBatch batch{team_id, "batch", index / 2 * kDay, {order}};
      RETURN_IF_ERROR(accounting::charge_batches(connection, {&batch, 1}).value().front());
    }
    return {};
  };
  ASSERT_TRUE(is_success(cluster.get_database().run_transaction(sql::Access::kWrite, pay_daily)));
  const AccountStatement all =
      run_as(owner.get_team(), fetch_statement, StatementOptions()).value();
  EXPECT_EQ(all.rows.size(), 1201);
  EXPECT_EQ(all.get_total(), all.closing_balance);
  const AccountStatement part =
      run_as(owner.get_team(), fetch_statement, StatementOptions{100 * kDay, 1150 * kDay}).value();
  EXPECT_EQ(part.get_total(), Amount{-2100});
  EXPECT_EQ(part.closing_balance, Amount{-2300});
}

}  // namespace
}  // namespace larkspur
