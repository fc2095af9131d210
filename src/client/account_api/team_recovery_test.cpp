// Teams after a restore of the ledger without its log.

#include "client/account_api/changed_client_fixture.hpp"
#include "common/core/file.hpp"
#include "common/rpc/team_rpc.hpp"
#include "ledger/accounting/account_keys.hpp"
#include "ledger/accounting/accounts.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

class TeamRecoveryTest : public ChangedClientTest {
 protected:
  TeamRecoveryTest() { admit_member(colleague, wire::TEAM_ROLE_OWNER); }

  void create_backup() { backup = ledger::copy_database(cluster.get_database()); }

  // After `change`, only the home of `author` has its record. With `is_loss_accepted`, the ledger
  // has its address, and `colleague` accepts its loss.
  void hide_record(
      Member& author, const std::function<void()>& change, bool is_loss_accepted = false,
      const std::function<void()>& later_change = [] {}) {
    const auto list_addresses = [&] {
      return author.get_team().get_catalog().get_snapshot().get_index().get_decrypted_addresses();
    };
    list_files(author);
    const std::set<ChunkAddress> known_addresses = list_addresses();
    create_backup();
    change();
    const std::set<ChunkAddress> addresses = list_addresses();
    later_change();
    world.run_for(1min);
    if (is_loss_accepted) {
      restore_ledger(*backup, true);
      world.run_for(1min);
    }
    for (const ChunkAddress& address : addresses) {
      if (known_addresses.contains(address)) continue;
      for (sim::NodeHost& node : cluster.nodes) node.get_replicas().erase(address);
    }
    if (!is_loss_accepted) return restore_ledger(*backup, true);
    ASSERT_GT(accept_losses(colleague).lost_record_count, 0);
  }

  void unfreeze_team() {
    wire::FreezeAccountRequest request;
    request.set_account(team_id.to_text());
    const auto unfreeze = [&](sql::Connection& connection) -> Result<> {
      RETURN_IF_ERROR(accounting::freeze_account(connection, request));
      return {};
    };
    ASSERT_TRUE(is_success(cluster.get_database().run_transaction(sql::Access::kWrite, unfreeze)));
  }

  // Returns the previous kit.
  RecoveryKit rotate_key(Member& member) {
    const std::filesystem::path path = drive.get_path() / member.get_id().to_text();
    run_as(member.get_account(), &Account::rotate_key, path).value().finish_rotation().value();
    member.computer->open_account();
    return std::exchange(member.kit, RecoveryKit::from_file(path).value());
  }

  // As `unfreeze --key` does for a member who has only `kit`.
  void assign_new_key(Member& member, const RecoveryKit& kit) {
    CipherKey key = world.get_random().generate_id<CipherKey>();
    key.bytes[0] = 1;
    member.kit = {{kit.secret.key, key}, {kit.secret}};
    const auto assign = [&](sql::Connection& connection) {
      return accounting::assign_key(connection, member.get_id(),
                                    member.kit.secret.derive_account_key_pair().public_key);
    };
    cluster.get_database().run_transaction(sql::Access::kWrite, assign).value();
    member.recover_home(world);
  }

  // A client of release 0.4.0 stores no such copy.
  void erase_roster_copy() {
    wire::GetTeamRequest request;
    request.set_team_account(team_id.key.to_bytes());
    request.set_copy_variant(0);
    const ChunkAddress address =
        compute_chunk_address(call_ledger(owner.get_team(), request).value().roster_copy());
    world.run_for(1min);
    for (sim::NodeHost& node : cluster.nodes) node.get_replicas().erase(address);
  }

  // The restore loses the reader's removal and its secret, under which the writer has added B001.
  // `colleague` then repeats the removal.
  void replace_lost_roster() {
    create_backup();
    ASSERT_EQ(run_as(owner.get_team(), remove_member, reader.get_id()), true);
    ASSERT_TRUE(is_success(put_card(writer, write_card("B001", 2))));
    erase_roster_copy();
    restore_ledger(*backup, true);
    ASSERT_FALSE(run_as(colleague.get_team(), remove_member, reader.get_id()));
    unfreeze_team();
    ASSERT_EQ(run_as(colleague.get_team(), remove_member, reader.get_id()), true);
  }

  Member colleague{world};
  std::shared_ptr<Database> backup;
};

TEST_F(TeamRecoveryTest, ReturnedRenameKeepsLaterCard) {
  hide_record(owner,
              [&] { run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie").value(); });
  ASSERT_TRUE(is_success(put_card(writer, write_card("B001", 2))));
  EXPECT_THAT(list_cards(owner), ElementsAre("Movie/A001", "Movie/B001"));
}

TEST_F(TeamRecoveryTest, ReturnedRemovalKeepsCardThatWasVerifiedSince) {
  ASSERT_TRUE(is_success(put_card(owner, write_card("B001", 2))));
  hide_record(owner,
              [&] { run_as(owner.get_team(), &Account::remove_entry, "Film/A001").value(); });
  ASSERT_TRUE(is_success(run_as(writer.get_team(), &Account::put_sources,
                                PutOptions{.paths = {drive.get_path() / "A001"},
                                           .project_path = "Film",
                                           .should_verify = true,
                                           .trusts_cache = true})
                             .result));
  EXPECT_THAT(list_cards(owner), ElementsAre("Film (2)/A001", "Film (2)/B001", "Film/B001"));
}

TEST_F(TeamRecoveryTest, ReturnedVersionTakesNoNameFromLaterOne) {
  hide_record(writer, [&] { put_card(writer, write_card("B001", 2)).value(); });
  admit_member(reader, wire::TEAM_ROLE_WRITER);
  ASSERT_TRUE(is_success(put_card(reader, write_card("C001", 3))));
  for (Member* member : {&writer, &owner}) {
    EXPECT_THAT(list_cards(*member), ElementsAre("Film (detached)/A001", "Film (detached)/B001",
                                                 "Film/A001", "Film/C001"));
  }
}

TEST_F(TeamRecoveryTest, ReturnedVersionWithoutRivalContinuesProject) {
  hide_record(writer, [&] { put_card(writer, write_card("B001", 2)).value(); });
  ASSERT_TRUE(is_success(put_card(owner, write_card("C001", 3), "Trailer")));
  const wire::CatalogEntry stale = fetch_entry(owner.get_team());
  list_files(writer);
  wire::CatalogEntry fork = stale;
  fork.set_replaced_link(stale.link());
  fork.set_link(fetch_entry(owner.get_team(), "Trailer").link());
  ASSERT_TRUE(is_success(append_entry(writer, fork)));
  EXPECT_THAT(list_cards(owner), ElementsAre("Film/A001", "Film/B001", "Trailer/C001"));
}

TEST_F(TeamRecoveryTest, CardThatIsSavedAgainKeepsProjectWhenItsRecordReturns) {
  const std::string card = write_card("B001", 2);
  hide_record(writer, [&] { put_card(writer, card).value(); });
  for (const std::string& path : {card, write_card("C001", 3)})
    ASSERT_TRUE(is_success(put_card(colleague, path)));
  EXPECT_THAT(list_cards(writer), ElementsAre("Film/A001", "Film/B001", "Film/C001"));
}

// A running server has synchronized before the restore.
TEST_F(TeamRecoveryTest, ChangeAfterRestoreFirstReturnsItsBase) {
  hide_record(owner, [&] { put_card(owner, write_card("B001", 2)).value(); });
  Catalog& catalog = owner.get_team().get_catalog();
  const std::string link =
      catalog.get_snapshot().get_index().find_name("Film").value().value().link();
  const auto job = owner.get_team().create_job();
  const auto keep_entry = [](wire::CatalogEntry& /*entry*/) { return Result<>(); };
  ASSERT_TRUE(is_success(
      world.run_task(catalog.apply_operation(*job, make_modification(link, keep_entry)))));
  EXPECT_THAT(list_cards(reader), ElementsAre("Film/A001", "Film/B001"));
}

TEST_F(TeamRecoveryTest, ReturnedUploadTakesNoNameFromLaterOne) {
  hide_record(writer, [&] { put_card(writer, write_card("B001", 2), "Untitled").value(); });
  admit_member(reader, wire::TEAM_ROLE_WRITER);
  ASSERT_TRUE(is_success(put_card(reader, write_card("C001", 3), "Untitled")));
  EXPECT_THAT(list_cards(writer),
              ElementsAre("Film/A001", "Untitled (detached)/B001", "Untitled/C001"));
}

// The parameters tell whether the lost records are an owner's, and whether their loss is accepted.
class ReturnedNameTest : public TeamRecoveryTest,
                         public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  ReturnedNameTest() { admit_member(reader, wire::TEAM_ROLE_WRITER); }

  void hide_cards(const std::vector<std::string>& cards, const std::string& project) {
    const auto put_cards = [&] {
      for (const std::string& card : cards) put_card(author, card, project).value();
    };
    hide_record(author, put_cards, std::get<1>(GetParam()));
  }

  // Returns the cards that `name` has once the records have returned.
  std::set<std::string> list_cards_after_return(const std::string& name) {
    EXPECT_TRUE(is_success(run_as(author.get_team(), &Account::repair_all_uploads, false,
                                  UploadObserver<UploadRepair>())
                               .result));
    std::set<std::string> cards = list_cards(reader);
    EXPECT_THAT(cards, testing::Contains(testing::EndsWith("/B001")));
    std::erase_if(cards, [&](const std::string& card) { return !card.starts_with(name + "/"); });
    return cards;
  }

  Member& author = std::get<0>(GetParam()) ? owner : writer;
  std::string lost_card = write_card("B001", 2);
  std::string later_card = write_card("C001", 3);
};
INSTANTIATE_TEST_SUITE_P(Losses, ReturnedNameTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(ReturnedNameTest, LaterUploadKeepsName) {
  hide_cards({lost_card}, "Movie");
  ASSERT_TRUE(is_success(put_card(reader, later_card, "Movie")));
  EXPECT_THAT(list_cards_after_return("Movie"), ElementsAre("Movie/C001"));
}

TEST_P(ReturnedNameTest, LaterVersionKeepsName) {
  hide_cards({lost_card}, "Film");
  ASSERT_TRUE(is_success(put_card(reader, later_card)));
  EXPECT_THAT(list_cards_after_return("Film"), ElementsAre("Film/A001", "Film/C001"));
}

TEST_P(ReturnedNameTest, UploadThatIsSavedAgainAndContinuedKeepsName) {
  hide_cards({lost_card}, "Movie");
  for (const std::string& card : {lost_card, later_card})
    ASSERT_TRUE(is_success(put_card(reader, card, "Movie")));
  EXPECT_THAT(list_cards_after_return("Movie"), ElementsAre("Movie/B001", "Movie/C001"));
}

TEST_P(ReturnedNameTest, UploadThatIsSavedAgainKeepsNameWhenItsSuccessorReturns) {
  hide_cards({lost_card, later_card}, "Movie");
  ASSERT_TRUE(is_success(put_card(reader, lost_card, "Movie")));
  EXPECT_THAT(list_cards_after_return("Movie"), testing::Contains("Movie/B001"));
}

TEST_P(ReturnedNameTest, ReturnedMiddleVersionsKeepProjectWhole) {
  const auto put_middle_cards = [&] {
    for (const std::string& card : {lost_card, later_card}) put_card(author, card).value();
  };
  hide_record(author, put_middle_cards, std::get<1>(GetParam()),
              [&] { put_card(reader, write_card("D001", 4)).value(); });
  EXPECT_THAT(list_cards_after_return("Film"),
              ElementsAre("Film/A001", "Film/B001", "Film/C001", "Film/D001"));
  EXPECT_THAT(list_cards(colleague), testing::SizeIs(4));
}

TEST_P(ReturnedNameTest, ReturnedFirstVersionKeepsNameOfItsProject) {
  hide_record(
      author, [&] { put_card(author, lost_card, "Movie").value(); }, std::get<1>(GetParam()),
      [&] { put_card(reader, later_card, "Movie").value(); });
  EXPECT_THAT(list_cards_after_return("Movie"), ElementsAre("Movie/B001", "Movie/C001"));
}

TEST_P(ReturnedNameTest, ReturnedRenameTakesNoLaterName) {
  hide_record(
      owner, [&] { run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie").value(); },
      std::get<1>(GetParam()));
  ASSERT_TRUE(is_success(put_card(reader, lost_card, "Movie")));
  list_files(owner);
  EXPECT_THAT(list_cards_after_return("Movie"), ElementsAre("Movie/B001"));
}

TEST_F(TeamRecoveryTest, UnfreezeAdmitsNoRemovedOwner) {
  create_backup();
  ASSERT_EQ(run_as(owner.get_team(), remove_member, colleague.get_id()), true);
  restore_ledger(*backup, true);
  ASSERT_FALSE(run_as(colleague.get_team(), Account::fetch_balance));
  unfreeze_team();
  EXPECT_FALSE(run_as(colleague.get_team(), Account::fetch_balance));
}

TEST_F(TeamRecoveryTest, KitFindsTeamThatBackupAndAllHomesLack) {
  Member founder(world);
  create_backup();
  const AccountId id = run_as(founder.get_account(), create_team, "Production")->team.get_id();
  ASSERT_TRUE(is_success(run_as(*laptop.account, transfer_funds, id.to_text(), kFunds, "second")));
  ASSERT_TRUE(is_success(put_card(founder, write_card("B001", 2))));
  restore_ledger(*backup, true);
  founder.recover_home(world);
  const TeamListing listing = run_as(founder.get_account(), synchronize_teams);
  ASSERT_TRUE(is_success(listing.result));
  ASSERT_THAT(listing.teams, testing::SizeIs(1));
  EXPECT_THAT(list_cards(founder), ElementsAre("Film/B001"));
}

TEST_F(TeamRecoveryTest, HomeWithoutRosterCopyListsAtOnceDuringOutage) {
  list_files(owner);
  // As in a home of release 0.4.0.
  const auto remove_roster_ids = [](sqlite::Database& database) {
    return database.execute(
        "DELETE FROM replicated_records WHERE address NOT IN (SELECT address FROM "
        "catalog_records)");
  };
  StateDatabase& state = owner.get_team().create_job()->get_state();
  world.run_task(state.submit_mutation(remove_roster_ids).wait_for_result()).value();
  owner.computer->open_account();
  owner.get_faults().is_cut_from_nodes = true;
  const TimePoint start_time = laptop.host.loop.get_time();
  ASSERT_TRUE(is_success(run_as(owner.get_team(), &Account::list_uploads, UploadState::kListed)));
  EXPECT_LT(laptop.host.loop.get_time() - start_time, 3s);
  EXPECT_TRUE(is_success(owner.get_team().get_catalog().get_snapshot().check_complete()));
}

TEST_F(TeamRecoveryTest, CatalogWithoutRosterCopyIsCompleteOnFullNodes) {
  erase_roster_copy();
  for (sim::NodeHost& node : cluster.nodes) node.host.disk.capacity_bytes = 1;
  EXPECT_THAT(list_cards(reader), ElementsAre("Film/A001"));
  EXPECT_TRUE(is_success(reader.get_team().get_catalog().get_snapshot().check_complete()));
}

TEST_F(TeamRecoveryTest, LedgerRecoversRosterThatNoHomeReturns) {
  create_backup();
  ASSERT_EQ(run_as(owner.get_team(), remove_member, reader.get_id()), true);
  ASSERT_TRUE(is_success(put_card(writer, write_card("B001", 2))));
  restore_ledger(*backup, true);
  EXPECT_THAT(list_cards(colleague), ElementsAre("Film/A001", "Film/B001"));
  EXPECT_EQ(get_outcome_name(run_as(reader.get_team(), Account::fetch_balance)),
            "permission_denied");
}

TEST_F(TeamRecoveryTest, RecordWithoutTraceGivesNoOlderProject) {
  hide_record(writer, [&] { put_card(writer, write_card("B001", 2)).value(); });
  const auto location = run_as(reader.get_team(), &Account::resolve_location, "Film/B001");
  ASSERT_TRUE(location || location.error().code == ErrorCode::kUnavailable);
  EXPECT_KNOWN_BUG(!location || list_cards(reader).contains("Film/B001"));
}

TEST_F(TeamRecoveryTest, MemberWhoseThiefHasRotatedFirstRegainsTeam) {
  const RecoveryKit own_kit = rotate_key(writer);
  list_files(owner);
  assign_new_key(writer, own_kit);
  EXPECT_THAT(list_cards(writer), ElementsAre("Film/A001"));
}

TEST_F(TeamRecoveryTest, OnlyOwnerWhoseThiefHasRotatedFirstRegainsTeam) {
  const RecoveryKit own_kit = rotate_key(owner);
  admit_member(colleague, wire::TEAM_ROLE_WRITER);
  assign_new_key(owner, own_kit);
  EXPECT_THAT(list_cards(owner), ElementsAre("Film/A001"));
}

TEST_F(TeamRecoveryTest, KitOfSecondRotationOpensTeam) {
  rotate_key(writer);
  list_files(owner);
  rotate_key(writer);
  writer.recover_home(world);
  ASSERT_TRUE(is_success(put_card(writer, write_card("B001", 2))));
  EXPECT_THAT(list_cards(colleague), ElementsAre("Film/A001", "Film/B001"));
}

// MemberWhoseThiefHasRotatedFirstRegainsTeam needs the same from such a kit.
TEST_F(TeamRecoveryTest, EarlierKitOpensNoLaterRoster) {
  const Secret stolen_secret = rotate_key(writer).secret;
  const uint32_t generation = get_generation(get_known_team(owner).get_roster());
  list_files(owner);
  const Team team = get_known_team(owner);
  ASSERT_GT(get_generation(team.get_roster()), generation);
  EXPECT_KNOWN_BUG(!Team::from_roster(team.get_envelope(), stolen_secret));
}

TEST_F(TeamRecoveryTest, HomePassesOnSecretOfLostRoster) {
  replace_lost_roster();
  EXPECT_EQ(get_outcome_name(run_as(colleague.get_team(), &Account::resolve_location, "Film")),
            "unavailable");
  // The first command replaces the roster file, and the next process still has the secret.
  ASSERT_TRUE(is_success(run_as(writer.get_account(), synchronize_teams).result));
  writer.computer->open_account();
  for (Member* member : {&writer, &colleague})
    EXPECT_THAT(list_cards(*member), ElementsAre("Film/A001", "Film/B001"));
}

TEST_F(TeamRecoveryTest, VersionThatReturnsAfterAcceptedLossTakesNoName) {
  replace_lost_roster();
  ASSERT_TRUE(is_success(accept_losses(colleague).result));
  admit_member(reader, wire::TEAM_ROLE_WRITER);
  ASSERT_TRUE(is_success(put_card(reader, write_card("C001", 3))));
  EXPECT_THAT(list_cards(writer), ElementsAre("Film (detached)/A001", "Film (detached)/B001",
                                              "Film/A001", "Film/C001"));
}

TEST_F(TeamRecoveryTest, RecordFollowsThoseOfAClockThatWasAhead) {
  create_backup();
  const auto advance_sequence = [](sql::Connection& connection) {
    return connection.execute(
        "UPDATE team_counters SET last_sequence = last_sequence + 1000000000");
  };
  cluster.get_database().run_transaction(sql::Access::kWrite, advance_sequence).value();
  ASSERT_TRUE(run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie"));
  restore_ledger(*backup, true);
  ASSERT_TRUE(run_as(colleague.get_team(), &Account::rename_upload, "Movie", "Final"));
  EXPECT_THAT(list_cards(owner), ElementsAre("Final/A001"));
}

TEST_F(TeamRecoveryTest, RenameWithLostAnswerReachesNodes) {
  create_backup();
  owner.get_faults().lost_append_answer_count = 1;
  ASSERT_TRUE(run_as(owner.get_team(), &Account::rename_upload, "Film", "Movie"));
  restore_ledger(*backup, true);
  EXPECT_THAT(list_cards(reader), ElementsAre("Movie/A001"));
}

TEST_F(TeamRecoveryTest, KitOfLostComputerFindsTeamOfItsCards) {
  Member newcomer(world);
  create_backup();
  admit_member(newcomer, wire::TEAM_ROLE_WRITER);
  ASSERT_TRUE(is_success(put_card(newcomer, write_card("B001", 2))));
  restore_ledger(*backup, true);
  list_files(owner);
  newcomer.recover_home(world);
  EXPECT_THAT(run_as(newcomer.get_account(), synchronize_teams).teams, testing::SizeIs(1));
}

TEST_F(TeamRecoveryTest, ChangeOfBudgetKeepsRecoveredSpending) {
  create_backup();
  ASSERT_TRUE(is_success(put_card(writer, write_card("B001", 2))));
  const Amount remainder{run_as(writer.get_team(), Account::fetch_balance)->remaining_budget()};
  restore_ledger(*backup, true);
  admit_member(writer, wire::TEAM_ROLE_WRITER, kBudget + Amount{1});
  EXPECT_EQ(run_as(writer.get_team(), Account::fetch_balance)->remaining_budget(),
            remainder.value + 1);
}

TEST_F(TeamRecoveryTest, LedgerReplacesRosterFileWithAnyFlippedBit) {
  ASSERT_EQ(run_as(owner.get_team(), remove_member, reader.get_id()), true);
  list_files(writer);
  const std::filesystem::path path =
      writer.computer->home.get_path() / "teams" / fmt::format("{:.32}.roster", team_id.to_text());
  const std::string intact_bytes = read_file(path, kMiB).value();
  for (size_t offset = 0; offset < intact_bytes.size(); offset += 13) {
    std::string bytes = intact_bytes;
    bytes[offset] ^= 1;
    write_file(path, bytes, Overwrite::kYes).value();
    writer.computer->open_account();
    EXPECT_TRUE(is_success(run_as(writer.get_account(), synchronize_teams).result)) << offset;
    EXPECT_TRUE(read_file(path, kMiB).value() == intact_bytes) << offset;
  }
}

}  // namespace
}  // namespace larkspur
