#include "client/account_api/team_fixture.hpp"
#include "client/catalog/edit_history.hpp"
#include "client/source_upload/project_commit.hpp"
#include "client/source_upload/unreported_edits.hpp"
#include "client/verify/listed_files.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

class EditTest : public AccountTest {
 protected:
  LinkPath add_card(const std::string& name, uint64_t seed, const std::string& project_path) {
    const PutOutcome outcome =
        put_sources(laptop, {.paths = {write_card(name, seed)}, .project_path = project_path});
    return outcome.sources.at(0).location.value();
  }

  // Returns the files and the empty directories.
  std::vector<std::string> list_paths(const std::string& upload) {
    const auto job = laptop.account->create_job();
    TreeCursor cursor(job->get_reader(),
                      world.run_task(laptop.account->open_location(*job, upload)).value());
    std::vector<std::string> paths;
    while (const auto item = world.run_task(cursor.read_next()).value()) {
      if (item->entry.get_totals().entry_count == 0) paths.push_back(item->path);
    }
    return paths;
  }

  Result<EditOutcome> move_entry(std::string source, std::string destination) {
    return run_job(laptop, &Account::move_entry, std::move(source), std::move(destination));
  }
  // Ends the Account, as a crash would, once the move has paid for its manifest.
  void interrupt_move(const std::string& source, const std::string& destination) {
    // The manifest's chunks can all be saved at once, and the append then follows at that instant.
    laptop.transports.faults.drops_appends = true;
    {
      const auto job = laptop.account->create_job();
      const auto count_saved_chunks = [&] {
        return job->get_client().get_statistics().saved_chunk_count;
      };
      const uint64_t earlier_count = count_saved_chunks();
      auto task = laptop.account->move_entry(*job, source, destination);
      task.start();
      EXPECT_TRUE(world.run_until([&] { return count_saved_chunks() > earlier_count; }, 1min, 1ms));
    }
    laptop.transports.faults = {};
    laptop.open_account();
    EXPECT_THAT(list_uploads(laptop).unfinished, testing::SizeIs(1));
  }
  Result<EditOutcome> remove_entry(std::string location) {
    return run_job(laptop, &Account::remove_entry, std::move(location));
  }
  Result<EditOutcome> undo_edit() { return run_job(laptop, &Account::undo_edit, "Film"); }
};

TEST_F(EditTest, MovePaysOnlyForManifestAndKeepsEarlierLink) {
  const LinkPath earlier = add_card("A", 1, "Film/Dya1");
  const wire::CatalogEntry before = list_uploads(laptop).uploads.at(0);
  const Amount balance = fetch_balance();
  const EditOutcome outcome = move_entry("Film/Dya1", "Film/Day1").value();
  EXPECT_EQ(outcome.project.chunk_count() - before.chunk_count(), 2);
  EXPECT_EQ(outcome.paid_amount, balance - fetch_balance());
  EXPECT_EQ(outcome.project.cost(), fetch_spent_amount().value);
  EXPECT_THAT(list_paths("Film"), ElementsAre("Day1/A/CLIPS/clip.mov"));
  EXPECT_THAT(list_paths(earlier.link.to_text()), ElementsAre("Dya1/A/CLIPS/clip.mov"));
  EXPECT_THAT(list_uploads(laptop).unfinished, testing::IsEmpty());
}

TEST_F(EditTest, NextCommitTakesOverInterruptedOne) {
  add_card("A", 1, "Film/Day1");
  interrupt_move("Film/Day1", "Film/Day2");
  const EditOutcome outcome = move_entry("Film/Day1", "Film/Day3").value();
  EXPECT_THAT(list_uploads(laptop).unfinished, testing::IsEmpty());
  EXPECT_EQ(outcome.project.cost(), fetch_spent_amount().value);
}

TEST_F(EditTest, RepeatedEditWithLostAnswerTakesEffectOnce) {
  for (const char* name : {"A", "B", "C"}) add_card(name, name[0], "Film");
  const auto repeat_edit = [&](const auto& edit) {
    laptop.transports.faults.lost_append_answer_count = 1'000'000;
    EXPECT_FALSE(edit());
    laptop.transports.faults = {};
    laptop.open_account();
    EXPECT_EQ(edit().value().paid_amount, Amount());
  };
  repeat_edit([&] { return remove_entry("Film/A"); });
  repeat_edit([&] { return move_entry("Film/B", "Film/D"); });
  repeat_edit([&] { return undo_edit(); });
  EXPECT_THAT(list_paths("Film"), ElementsAre("B/CLIPS/clip.mov", "C/CLIPS/clip.mov"));
  EXPECT_THAT(list_uploads(laptop).unfinished, testing::IsEmpty());
  EXPECT_EQ(undo_edit().value().project.cost(), fetch_spent_amount().value);
  EXPECT_THAT(list_paths("Film"), testing::SizeIs(3));
}

TEST_F(EditTest, UnansweredRemovalRepeatedForLaterCardFailsOnce) {
  add_card("A", 1, "Film");
  laptop.transports.faults.lost_append_answer_count = 1'000'000;
  ASSERT_FALSE(remove_entry("Film/A"));
  laptop.transports.faults = {};
  add_card("A", 2, "Film");
  EXPECT_EQ(get_outcome_name(remove_entry("Film/A")), "already_exists");
  EXPECT_THAT(list_paths("Film"), ElementsAre("A/CLIPS/clip.mov"));
  EXPECT_TRUE(is_success(remove_entry("Film/A")));
  EXPECT_EQ(get_outcome_name(remove_entry("Film/A")), "not_found");
}

TEST_F(EditTest, EditWithOperationKeyTakesEffectOnceInAllHomes) {
  add_card("A", 1, "Film");
  const ProjectEdit removal{
      .kind = ProjectEdit::Kind::kRemoval, .location = "Film/A", .operation_key = "first"};
  ASSERT_TRUE(is_success(run_job(laptop, &Account::edit_project, removal)));
  add_card("A", 2, "Film");
  Computer desktop(world, kit);
  for (Computer* computer : {&laptop, &desktop})
    EXPECT_EQ(run_job(*computer, &Account::edit_project, removal).value().paid_amount, Amount());
  EXPECT_THAT(list_paths("Film"), ElementsAre("A/CLIPS/clip.mov"));

  add_card("A", 3, "Other");
  ProjectEdit other = removal;
  other.location = "Other/A";
  EXPECT_EQ(get_outcome_name(run_job(laptop, &Account::edit_project, other)), "already_exists");
  other.operation_key = "second";
  EXPECT_TRUE(is_success(run_job(laptop, &Account::edit_project, other)));
}

TEST_F(EditTest, UnreportedUndoOfEarlierReleaseIsNotMadeAgain) {
  for (const char* name : {"A", "B"}) {
    add_card(name, name[0], "Film");
    ASSERT_TRUE(remove_entry(std::string("Film/") + name));
  }
  const UnreportedEdit row{undo_edit().value().project.link(), {}, {}, "undo"};
  ASSERT_TRUE(world.run_task(add_unreported_edit(laptop.account->create_job()->get_state(), row)));
  ASSERT_TRUE(is_success(undo_edit()));
  EXPECT_THAT(list_paths("Film"), ElementsAre("B/CLIPS/clip.mov"));
}

TEST_F(EditTest, RepeatedPutFindsItsCardAfterMoveAndRename) {
  const PutOptions options{.paths = {write_card("A", 1)}, .project_path = "Film/Day1"};
  laptop.transports.faults.lost_append_answer_count = 1'000'000;
  ASSERT_FALSE(put_sources(laptop, options).result);
  laptop.transports.faults = {};
  laptop.open_account();
  Computer desktop(world, kit);
  ASSERT_TRUE(run_job(desktop, &Account::move_entry, "Film/Day1", "Film/Day2"));
  ASSERT_TRUE(run_job(desktop, &Account::rename_upload, "Film", "Movie"));
  ASSERT_TRUE(is_success(put_sources(laptop, options).result));
  EXPECT_THAT(list_names(laptop), ElementsAre("Movie"));
  EXPECT_THAT(list_paths("Movie"), ElementsAre("Day2/A/CLIPS/clip.mov"));
  EXPECT_THAT(list_uploads(laptop).unfinished, testing::IsEmpty());
}

TEST_F(EditTest, RepeatedPutListsItsCardAgainAfterRemoval) {
  const PutOptions options{.paths = {write_card("A", 1)}, .project_path = "Film"};
  laptop.transports.faults.lost_append_answer_count = 1'000'000;
  ASSERT_FALSE(put_sources(laptop, options).result);
  laptop.transports.faults = {};
  ASSERT_TRUE(remove_entry("Film/A"));
  ASSERT_TRUE(is_success(put_sources(laptop, options).result));
  EXPECT_THAT(list_paths("Film"), ElementsAre("A/CLIPS/clip.mov"));
}

TEST_F(EditTest, SnapshotKeepsItsStateAfterLaterOperation) {
  add_card("A", 1, "Film");
  const CatalogSnapshot snapshot = laptop.account->get_catalog().get_snapshot();
  ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "Film", "Movie"));
  EXPECT_EQ(snapshot.get_index().list_uploads().at(0).name(), "Film");
  EXPECT_THAT(list_names(laptop), ElementsAre("Movie"));
}

TEST_F(EditTest, UndosKeepRemovedCardApartFromLaterCardOfItsName) {
  add_card("A", 1, "Film");
  ASSERT_TRUE(remove_entry("Film/A/CLIPS/clip.mov"));
  ASSERT_TRUE(remove_entry("Film/A"));
  add_card("A", 2, "Film");
  EXPECT_EQ(undo_edit().value().edit->new_path(), "A (2)");
  ASSERT_TRUE(is_success(undo_edit()));
  EXPECT_THAT(list_paths("Film"), ElementsAre("A/CLIPS/clip.mov", "A (2)/CLIPS/clip.mov"));
}

TEST_F(EditTest, UndoAddsNoCopyOfCardThatWasSavedAgain) {
  add_card("A", 1, "Film");
  ASSERT_TRUE(remove_entry("Film/A"));
  add_card("A", 1, "Film");
  ASSERT_TRUE(is_success(undo_edit()));
  EXPECT_THAT(list_paths("Film"), ElementsAre("A/CLIPS/clip.mov"));
}

TEST_F(EditTest, NextCommitTakesOverUnansweredPayment) {
  add_card("A", 1, "Film/Day1");
  const Amount spent_amount = fetch_spent_amount();
  laptop.transports.drops_payment_answers = true;
  EXPECT_FALSE(move_entry("Film/Day1", "Film/Day2"));
  laptop.transports.drops_payment_answers = false;
  laptop.open_account();
  ASSERT_GT(fetch_spent_amount(), spent_amount);
  const EditOutcome outcome = move_entry("Film/Day1", "Film/Day3").value();
  EXPECT_EQ(outcome.project.cost(), fetch_spent_amount().value);
}

// Another computer's record precedes the first attempt, and the second has nothing to change.
Task<Result<std::optional<TreeChange>>> lose_first_attempt(Job& job, int& attempt_count,
                                                           CommitBase base) {
  const auto& [index, project, editor] = base;
  if (++attempt_count > 1) co_return std::nullopt;
  wire::SyncCatalogRequest request;
  request.add_values(encrypt_catalog_entry(job.get_secret().derive_catalog_key(), project));
  CO_RETURN_IF_ERROR(co_await job.call_ledger(request));
  const std::vector<std::string> path{"New"};
  CO_RETURN_IF_ERROR(co_await editor.ensure_directory(path));
  co_return TreeChange{"New"};
}

TEST_F(EditTest, CommitThatNeedsNoChangeAfterConflictKeepsItsCost) {
  add_card("A", 1, "Film");
  const auto job = laptop.account->create_job();
  int attempt_count = 0;
  const auto change_tree =
      std::bind_front(lose_first_attempt, std::ref(*job), std::ref(attempt_count));
  const ProjectId project = list_uploads(laptop).project_ids.at(0);
  ASSERT_TRUE(is_success(world.run_task(commit_project(
      *job, laptop.account->get_catalog(), job->get_reader(), {project, change_tree}))));
  EXPECT_EQ(attempt_count, 2);
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).cost(), fetch_spent_amount().value);
}

TEST_F(EditTest, ProjectPathWithoutNameIsRefused) {
  EXPECT_EQ(
      get_outcome_name(
          put_sources(laptop, {.paths = {write_card("A", 1)}, .project_path = "/Film"}).result),
      "invalid_argument");
  EXPECT_EQ(fetch_spent_amount(), Amount());
}

TEST_F(EditTest, UndoOfMoveMergesWithLaterDirectory) {
  add_card("A", 1, "Film/Day1");
  ASSERT_TRUE(move_entry("Film/Day1", "Film/Day01"));
  const LinkPath moved = add_card("B", 2, "Film/Day01");
  add_card("B", 3, "Film/Day1");
  ASSERT_TRUE(is_success(undo_edit()));
  EXPECT_THAT(list_paths("Film"), ElementsAre("Day1/A/CLIPS/clip.mov", "Day1/B/CLIPS/clip.mov",
                                              "Day1/B (2)/CLIPS/clip.mov"));
  EXPECT_EQ(get_outcome_name(undo_edit()), "not_found");
  ASSERT_TRUE(remove_entry("Film/Day1/B (2)/CLIPS/clip.mov"));
  EXPECT_FALSE(check_not_removed(laptop.account->get_catalog().get_snapshot().get_index(),
                                 {moved.link, "Day01/B/CLIPS/clip.mov"}));
}

TEST_F(EditTest, MoveConcernsOnlyOneOfTwoEquivalentNames) {
  const std::string composed = "D\u00eda";
  const std::string decomposed = "Di\u0301a";
  const LinkPath typed{add_card("A", 1, "Film/" + decomposed).link, composed + "/A"};
  const std::filesystem::path source = write_card("Film/" + composed, 2);
  put_sources(laptop, {.paths = {source.parent_path()}, .is_update = true}).result.value();
  const auto job = laptop.account->create_job();
  const auto check_listed = [&] {
    return get_outcome_name(world.run_task(find_listed_files(
        job->get_reader(), laptop.account->get_catalog().get_snapshot().get_index(), typed,
        nullptr)));
  };
  ASSERT_TRUE(move_entry("Film/" + composed, "Film/Sound"));
  ASSERT_TRUE(move_entry("Film/" + decomposed, "Film/Video"));
  ASSERT_TRUE(remove_entry("Film/Sound"));
  EXPECT_EQ(check_listed(), "success");
  ASSERT_TRUE(remove_entry("Film/Video"));
  EXPECT_EQ(check_listed(), "not_found");
}

TEST_F(EditTest, UndoShortensNameThatHasNoRoomForNumber) {
  const std::string name = std::string(kMaxNameSize - 4, 'x') + ".mov";
  const auto add_file = [&](uint64_t seed) {
    const std::string path = write_card("A", seed) + "/CLIPS/clip.mov";
    put_sources(laptop, {.paths = {path}, .name = name, .project_path = "Film"}).result.value();
  };
  add_file(1);
  ASSERT_TRUE(remove_entry("Film/" + name));
  add_file(2);
  ASSERT_TRUE(is_success(undo_edit()));
  EXPECT_THAT(list_paths("Film"), ElementsAre(testing::EndsWith("x (2).mov"), name));
}

TEST_F(EditTest, StatementBillsEachUploadOfOneNameAndSize) {
  for (const char* name : {"Wedding", "Commercial"}) {
    put_sources(laptop, {.paths = {write_card("CARD", name[0])}}).result.value();
    ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "CARD", name));
  }
  const auto job = laptop.account->create_job();
  const AccountStatement statement =
      world.run_task(fetch_statement(*laptop.account, *job, {})).value();
  for (const wire::CatalogEntry& upload : list_uploads(laptop).uploads) {
    const auto row = std::ranges::find(statement.rows, upload.name(), &StatementRow::project);
    ASSERT_NE(row, statement.rows.end());
    EXPECT_EQ(row->amount.value, -upload.cost());
  }
}

TEST_F(EditTest, ForgetAcceptsNameOfInterruptedCommit) {
  add_card("A", 1, "Film/Day1");
  interrupt_move("Film/Day1", "Film/Day2");
  const std::string name = list_uploads(laptop).unfinished.at(0).name;
  EXPECT_FALSE(run_job(laptop, &Account::forget_upload, name).value());
  EXPECT_THAT(list_uploads(laptop).unfinished, testing::IsEmpty());
  EXPECT_THAT(list_names(laptop), ElementsAre("Film"));
}

TEST_F(EditTest, RefusedEditsCostNothing) {
  add_card("A", 1, "Film/Day1");
  add_card("A", 2, "Film/Day2");
  add_card("B", 3, "Other");
  const Amount balance = fetch_balance();
  EXPECT_EQ(get_outcome_name(move_entry("Film/Day1/A", "Film/Day2")), "already_exists");
  EXPECT_EQ(get_outcome_name(move_entry("Film/Day1", "Film/DAY2")), "already_exists");
  EXPECT_EQ(get_outcome_name(move_entry("Film/Day1", "Film/Day2/A/CLIPS/clip.mov/x")),
            "already_exists");
  EXPECT_EQ(get_outcome_name(move_entry("Film/Day1", "Film/Day1/A")), "invalid_argument");
  EXPECT_EQ(get_outcome_name(move_entry("Film/Day1", "Film/..")), "invalid_argument");
  EXPECT_EQ(get_outcome_name(move_entry("Film/Day1", "Other/Day1")), "invalid_argument");
  EXPECT_EQ(get_outcome_name(move_entry("Film/Day9", "Film/Day3")), "not_found");
  EXPECT_EQ(get_outcome_name(remove_entry("Film")), "invalid_argument");
  EXPECT_EQ(get_outcome_name(undo_edit()), "not_found");
  EXPECT_EQ(fetch_balance(), balance);
  EXPECT_TRUE(is_success(move_entry("Film/Day1", "Film/DAY1")));
}

TEST_F(EditTest, UndoRevertsEditsInReverseOrderAndKeepsAdditions) {
  add_card("A", 1, "Film/Day1");
  add_card("B", 2, "Film/Day1");
  ASSERT_TRUE(is_success(remove_entry("Film/Day1/A")));
  ASSERT_TRUE(is_success(move_entry("Film/Day1", "Film/Week1/")));
  add_card("A", 3, "Film/Week1/Day1");

  Computer desktop(world, kit);
  ASSERT_TRUE(is_success(run_job(desktop, &Account::undo_edit, "Film")));
  EXPECT_THAT(list_paths("Film"), ElementsAre("Day1/A/CLIPS/clip.mov", "Day1/B/CLIPS/clip.mov"));
  EXPECT_EQ(undo_edit().value().project.size(), 3000);
  EXPECT_THAT(list_paths("Film"), ElementsAre("Day1/A/CLIPS/clip.mov", "Day1/A (2)/CLIPS/clip.mov",
                                              "Day1/B/CLIPS/clip.mov"));
  EXPECT_EQ(get_outcome_name(undo_edit()), "not_found");
  EXPECT_THAT(list_names(laptop), ElementsAre("Film"));
}

TEST_F(EditTest, ConcurrentEditAndAdditionBothTakeEffect) {
  add_card("A", 1, "Film/Day1");
  Computer desktop(world, kit);
  const auto job = desktop.account->create_job();
  const SharedResult<EditOutcome> moved(desktop.host.loop);
  TaskScope tasks(desktop.host.loop);
  tasks.spawn(forward_result(desktop.account->move_entry(*job, "Film/Day1", "Film/Day0"), moved));
  add_card("B", 2, "Film/Day2");
  ASSERT_TRUE(is_success(world.run_task(moved.wait_for_result())));
  EXPECT_THAT(list_paths("Film"), ElementsAre("Day0/A/CLIPS/clip.mov", "Day2/B/CLIPS/clip.mov"));
}

TEST_F(EditTest, ListingDuringSlowCommitIsCurrentOrFails) {
  add_card("A001", 1, "Film");
  laptop.transports.faults.is_cut_from_nodes = true;
  const auto job = laptop.account->create_job();
  auto commit = laptop.account->move_entry(*job, "Film/A001", "Film/B001");
  commit.start();
  world.run_for(5s);
  EXPECT_TRUE(list_uploads(laptop).status.is_synchronized);

  Computer editor(world, kit);
  ASSERT_TRUE(run_job(editor, &Account::rename_upload, "Film", "Movie"));
  EXPECT_EQ(get_outcome_name(run_job(laptop, &Account::list_uploads, UploadState::kListed)),
            "busy");

  cluster.kill_ledger();
  EXPECT_FALSE(list_uploads(laptop).status.is_synchronized);
}

TEST_F(EditTest, ProjectIsFollowedAfterItsFirstLinkIsListedAgain) {
  const std::string card = write_card("Day03", 1);
  const PutOutcome outcome = put_sources(laptop, {.paths = {card}});
  const wire::CatalogEntry first = list_uploads(laptop).uploads.at(0);
  const std::string grown_link = add_card("B001", 2, "Day03").link.to_text();
  ASSERT_TRUE(is_success(put_sources(laptop, {.paths = {card}, .name = "Original"}).result));
  const CatalogSnapshot snapshot = laptop.account->get_catalog().get_snapshot();
  const CatalogIndex& index = snapshot.get_index();
  EXPECT_EQ(index.find_project(outcome.sources.at(0).project_id.value()).value().link(),
            grown_link);
  EXPECT_EQ(index.find_continuation(first.link(), first.revision()).value().link(), grown_link);
  EXPECT_EQ(index.find_continuation(first.link(), index.get_last_revision()).value().name(),
            "Original");
  EXPECT_EQ(index.find_name("Day03@" + compute_upload_id(first)).value().value().link(),
            grown_link);
}

TEST_F(EditTest, PutWithProjectIdFollowsRename) {
  const PutOutcome first =
      put_sources(laptop, {.paths = {write_card("A", 1)}, .project_path = "Film"});
  const std::optional<ProjectId> id = first.sources.at(0).project_id;
  ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "Film", "Movie"));
  add_card("C", 3, "Film");
  const PutOutcome second = put_sources(
      laptop, {.paths = {write_card("B", 2)}, .project_path = "Film", .project_id = id});
  EXPECT_EQ(second.sources.at(0).project_id, id);
  EXPECT_THAT(list_paths("Movie"), ElementsAre("A/CLIPS/clip.mov", "B/CLIPS/clip.mov"));
}

TEST_F(EditTest, ListingInOutageHasRecordsOfOtherProcess) {
  add_card("A001", 1, "Film");
  const auto other_process =
      Account::open({laptop.host.loop, laptop.host.random, sim::World::get_signatures()},
                    laptop.transports, {.home = laptop.home.get_path()})
          .value();
  const auto job = other_process->create_job();
  ASSERT_TRUE(world.run_task(other_process->rename_upload(*job, "Film", "Movie")));
  cluster.kill_ledger();
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).name(), "Movie");
}

TEST_F(EditTest, RemovedCardIsNotSafeToErase) {
  const LinkPath location = add_card("A", 1, "Film/Day1");
  const auto is_safe_to_erase = [&] {
    const auto report =
        run_job(laptop, &Account::verify_source, location.link.to_text() + "/" + location.path,
                EraseCheckOptions{.source_path = drive.get_path() / "A", .trusts_cache = true},
                ProbeObserver());
    return report.value().outcome.has_passed();
  };
  ASSERT_TRUE(is_success(move_entry("Film/Day1", "Film/Day2")));
  EXPECT_TRUE(is_safe_to_erase());
  ASSERT_TRUE(is_success(remove_entry("Film/Day2/A/CLIPS")));
  EXPECT_FALSE(is_safe_to_erase());
  ASSERT_TRUE(is_success(undo_edit()));
  EXPECT_TRUE(is_safe_to_erase());
}

TEST_F(EditTest, ClipRemovedUnderItsNumberedNameIsNotSafeToErase) {
  const LinkPath location = add_card("A", 1, "Film");
  add_card("B", 2, "Film");
  ASSERT_TRUE(is_success(remove_entry("Film/A")));
  const std::filesystem::path other_clip = drive.get_path() / "B/CLIPS/clip.mov";
  ASSERT_TRUE(is_success(
      put_sources(laptop, {.paths = {other_clip}, .project_path = "Film/A/CLIPS"}).result));
  ASSERT_TRUE(is_success(undo_edit()));
  ASSERT_TRUE(is_success(remove_entry("Film/A/CLIPS/clip (2).mov")));
  const auto report = run_job(
      laptop, &Account::verify_source, location.link.to_text() + "/A/CLIPS/clip.mov",
      EraseCheckOptions{.source_path = drive.get_path() / "A/CLIPS/clip.mov", .trusts_cache = true},
      ProbeObserver());
  EXPECT_FALSE(report.value().outcome.has_passed());
}

TEST_F(EditTest, HistorySurvivesRepeatedLink) {
  const LinkPath first = add_card("A", 1, "Film");
  const LinkPath second = add_card("B", 2, "Film");
  ASSERT_TRUE(is_success(remove_entry("Film/B")));
  const std::string link = remove_entry("Film/A").value().project.link();
  // Release 0.3.0 writes this entry when it adds the first card again.
  const auto repeat_link = [&](wire::CatalogEntry& entry) -> Result<> {
    entry.set_replaced_link(link);
    entry.set_link(first.link.to_text());
    return {};
  };
  const auto job = laptop.account->create_job();
  Catalog& catalog = laptop.account->get_catalog();
  ASSERT_TRUE(is_success(
      world.run_task(catalog.apply_operation(*job, make_modification(link, repeat_link)))));
  EXPECT_EQ(get_outcome_name(check_not_removed(catalog.get_snapshot().get_index(), second)),
            "not_found");
  ASSERT_TRUE(is_success(undo_edit()));
  ASSERT_TRUE(is_success(undo_edit()));
  EXPECT_THAT(list_paths("Film"), ElementsAre("A/CLIPS/clip.mov", "B/CLIPS/clip.mov"));
}

TEST_F(EditTest, RepeatedPutListsRemovedFilesAgain) {
  const PutOptions options{.paths = {write_card("A", 1)}};
  const std::string link = put_sources(laptop, options).sources.at(0).location->link.to_text();
  ASSERT_TRUE(is_success(remove_entry("A/CLIPS/clip.mov")));
  ASSERT_TRUE(is_success(put_sources(laptop, options).result));
  EXPECT_THAT(list_uploads(laptop).uploads,
              testing::Contains(testing::Property(&wire::CatalogEntry::link, link)));
}

TEST_F(TeamTest, OnlyOwnerEditsProject) {
  ASSERT_TRUE(is_success(put_card(writer, write_card("A", 1))));
  const Amount spent_amount = fetch_team_spending();
  for (Member* member : {&writer, &reader}) {
    EXPECT_EQ(get_outcome_name(run_as(member->get_team(), &Account::remove_entry, "Film/A")),
              "permission_denied");
  }
  EXPECT_EQ(fetch_team_spending(), spent_amount);
  ASSERT_TRUE(is_success(run_as(owner.get_team(), &Account::move_entry, "Film/A", "Film/Z")));
  ASSERT_TRUE(is_success(put_card(writer, write_card("B", 2))));
  EXPECT_THAT(list_files(reader), ElementsAre("Film/B/CLIPS/clip.mov", "Film/Z/CLIPS/clip.mov"));
  ASSERT_TRUE(is_success(run_as(owner.get_team(), &Account::undo_edit, "Film")));
  EXPECT_THAT(list_files(reader), ElementsAre("Film/A/CLIPS/clip.mov", "Film/B/CLIPS/clip.mov"));
}

}  // namespace
}  // namespace larkspur
