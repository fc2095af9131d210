#include "client/account_api/local_copy_fixture.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

TEST_F(LocalCopyTest, UploadOfRemovedCardEqualsThatOfTheCard) {
  const PutOutcome outcome = put_with_action([&] { remove_card(); });
  ASSERT_TRUE(is_success(outcome.result));
  EXPECT_EQ(outcome.sources[0].erase_check, CheckResult::kPassed);
  EXPECT_THAT(list_verified_flags(outcome), ElementsAre(true, true));
  for (const fs::path& copy : {first, second}) {
    EXPECT_EQ(read_tree(copy, false), content);
    EXPECT_EQ(fs::last_write_time(copy / "notes.txt"),
              fs::last_write_time(removed_card / "notes.txt"));
    EXPECT_EQ(mhl::read_history(copy).value().files.size(), 3);
    EXPECT_EQ(std::distance(fs::directory_iterator(copy.parent_path()), {}), 1);
  }
  EXPECT_EQ(fetch_tree("A001"), content);
  EXPECT_EQ(save_source({.paths = {removed_card}}).upload->paid_chunk_count, 0);
  // The next card may have failed to mount, and must not get this one's verdict.
  EXPECT_EQ(get_outcome_name(put_sources(laptop, options).result), "source_unreadable");
}

TEST_F(LocalCopyTest, ResumesWithoutTheCardAndWithoutPayingTwice) {
  laptop.host.link.up_bytes_per_second = 1e6;
  crash_during(options, "saving");
  remove_card();
  EXPECT_TRUE(save_source(options).is_resumed_from_copies);
  const UploadListing listing = list_uploads(laptop);
  EXPECT_TRUE(listing.unfinished.empty());
  EXPECT_EQ(fetch_spent_amount().value, listing.uploads.at(0).chunk_count() * 100);
  EXPECT_EQ(fetch_tree("A001"), content);
}

TEST_F(LocalCopyTest, InterruptedCopyHasNoFinalNameAndItsDamageIsReplaced) {
  write_clip(card / "z.mov", 3, 9 * kMiB);
  const auto job = laptop.account->create_job();
  world.run_task(
      race(job->get_loop(), laptop.account->put_sources(*job, options), wait_for_reread(*job)));
  world.run_for(1s);
  ASSERT_TRUE(is_absent(first));
  damage_file(fs::directory_iterator(first.parent_path())->path() / "copy/z.mov", 8 * kMiB);
  save_source(options);
  EXPECT_EQ(read_tree(first, false), read_tree(card));
}

TEST_F(LocalCopyTest, CopyThatFailedWaitsForItsCard) {
  options.expected_identity = identify_card();
  PutOptions first_options = options;
  first_options.copy_directories.pop_back();
  save_source(first_options);
  remove_card();
  fs::create_directory(second.parent_path());
  const PutOutcome outcome = put_sources(laptop, options);
  EXPECT_THAT(list_verified_flags(outcome), ElementsAre(true, false));
  EXPECT_TRUE(outcome.sources[0].is_device_absent);
}

TEST_F(LocalCopyTest, CardThatIsSwappedDuringItsUploadCountsAsAbsent) {
  const auto job = laptop.account->create_job();
  auto task =
      laptop.account->put_sources(*job, {.paths = {card}, .expected_identity = identify_card()});
  task.start();
  ASSERT_TRUE(world.run_until([&] { return job->sample_progress().phase == "saving"; }, 1min));
  remove_card();
  write_card("A001", 2);
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 10min));
  EXPECT_TRUE(task.await_resume().sources.at(0).is_device_absent);
}

TEST_F(LocalCopyTest, CopiedCardIsListedEvenIfItsUploadCannotStart) {
  const auto job = laptop.account->create_job({.max_total = Amount{1}});
  const PutOutcome outcome = world.run_task(laptop.account->put_sources(*job, options));
  EXPECT_EQ(get_outcome_name(outcome.result), "spending_limit");
  EXPECT_TRUE(outcome.sources.at(0).is_copied());
  EXPECT_EQ(list_uploads(laptop).unfinished.size(), 1);
}

TEST_F(LocalCopyTest, FileThatVanishesFromAnUnreadCopyIsReported) {
  const PutOutcome outcome = put_with_action([&] { fs::remove(second / "notes.txt"); });
  EXPECT_EQ(get_outcome_name(outcome.result), "hash_mismatch");
  EXPECT_THAT(list_verified_flags(outcome), ElementsAre(true, false));
}

TEST_F(LocalCopyTest, ChangeThatAnotherCommandHasSeenDeniesTheVerdict) {
  crash_during(options, "saving");
  write_clip(card / "CLIPS/later.mov", 3);
  save_source({.paths = {card}, .is_dry_run = true});
  remove_card();
  EXPECT_EQ(put_sources(laptop, options).sources.at(0).erase_check, CheckResult::kFailed);
}

TEST_F(LocalCopyTest, UpdateExtendsTheStoredHistory) {
  for (int round = 0; round < 2; ++round) {
    save_source({.paths = {card}, .copy_directories = {first.parent_path()}});
    save_source({.paths = {first}, .name = "Day03", .should_verify = true, .is_update = true});
  }
  EXPECT_EQ(fetch_tree("Day03"), read_tree(first));
}

TEST_F(LocalCopyTest, DamagedCopyIsReportedAndNeverUploaded) {
  const PutOutcome outcome = put_with_action([&] {
    remove_card();
    damage_file(first / "CLIPS/clip.mov", kMiB);
  });
  EXPECT_EQ(get_outcome_name(outcome.result), "hash_mismatch");
  EXPECT_THAT(list_verified_flags(outcome), ElementsAre(false, true));
  EXPECT_NE(outcome.sources[0].erase_check, CheckResult::kPassed);
  EXPECT_EQ(fetch_tree("A001"), content);
}

TEST_F(LocalCopyTest, NothingIsListedIfAllCopiesAreDamaged) {
  options.should_verify = false;
  const PutOutcome outcome = put_with_action([&] {
    remove_card();
    for (const fs::path& copy : {first, second}) damage_file(copy / "notes.txt");
  });
  EXPECT_EQ(get_outcome_name(outcome.result), "source_unreadable");
  EXPECT_THAT(list_verified_flags(outcome), ElementsAre(false, false));
  EXPECT_TRUE(list_names(laptop).empty());
}

TEST_F(LocalCopyTest, UploadContinuesFromSecondCopyOnceTheFirstIsRemoved) {
  const PutOutcome outcome = put_with_action([&] {
    remove_card();
    fs::remove_all(first.parent_path());
  });
  EXPECT_TRUE(is_success(outcome.result));
  EXPECT_THAT(list_verified_flags(outcome), ElementsAre(false, true));
  EXPECT_EQ(fetch_tree("A001"), content);
}

TEST_F(LocalCopyTest, CardThatChangesAfterTheCopyIsNotSafeToErase) {
  const std::vector<std::function<void()>> changes = {
      [&] { write_clip(card / "CLIPS/later.mov", 3); }, [&] { damage_file(card / "notes.txt"); }};
  for (const auto& change : changes)
    EXPECT_EQ(put_with_action(change).sources.at(0).erase_check, CheckResult::kFailed);
}

TEST_F(LocalCopyTest, AnotherCardChangesNoExistingCopy) {
  save_source(options);
  const TreeContent copy_content = read_tree(first.parent_path());
  const Amount spent_amount = fetch_spent_amount();
  remove_card();
  const std::vector<std::function<void()>> changes = {[&] { damage_file(card / "CLIPS/clip.mov"); },
                                                      [&] { write_clip(card / "notes.txt", 2, 5); },
                                                      [&] { fs::remove(card / "CLIPS/clip.mov"); }};
  for (const auto& apply_change : changes) {
    fs::remove_all(card);
    fs::copy(removed_card, card, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
    write_clip(card / "CLIPS/a.mov", 3);
    apply_change();
    const PutOutcome outcome = put_sources(laptop, options);
    EXPECT_EQ(get_outcome_name(outcome.result), "already_exists");
    EXPECT_THAT(list_verified_flags(outcome), ElementsAre(false, false));
    EXPECT_EQ(read_tree(first.parent_path()), copy_content);
  }
  EXPECT_EQ(fetch_spent_amount(), spent_amount);
}

TEST_F(LocalCopyTest, QueuedJobsOfOnePathKeepTheirCardsApart) {
  fs::remove_all(card);
  write_card("A001", 1, 2 * kMiB);
  const TreeContent first_content = read_tree(card);
  options.trusts_cache = true;
  PutOptions first_options = options;
  first_options.expected_identity = identify_card();
  bool is_copied = false;
  first_options.on_copied = [&](const SourceOutcome& /*outcome*/) { is_copied = true; };
  const auto job = laptop.account->create_job();
  auto task = laptop.account->put_sources(*job, first_options);
  task.start();
  ASSERT_TRUE(world.run_until([&] { return is_copied; }, 1min));

  // It has the same names, sizes and times.
  write_card("A001", 2, 2 * kMiB);
  EXPECT_TRUE(
      put_sources(laptop, {.paths = {card}, .expected_identity = first_options.expected_identity})
          .sources.at(0)
          .is_device_absent);
  options.expected_identity = identify_card();
  const SourceOutcome later = save_source(options);
  EXPECT_EQ(later.copies.at(0).path.filename(), "A001 (2)");
  EXPECT_EQ(fetch_tree(later.location->link.to_text()), read_tree(card));

  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 10min));
  const PutOutcome earlier = task.await_resume();
  ASSERT_TRUE(is_success(earlier.result));
  EXPECT_TRUE(earlier.sources[0].has_other_card);
  EXPECT_FALSE(earlier.sources[0].is_safe_to_erase());
  EXPECT_EQ(fetch_tree(earlier.sources[0].location->link.to_text()), first_content);
  EXPECT_EQ(read_tree(first, false), first_content);
  EXPECT_EQ(save_source(first_options).upload->paid_chunk_count, 0);
}

TEST_F(LocalCopyTest, CopyExtendsTheHistoryButUploadHasThatOfTheCard) {
  save_source({.paths = {card}, .copy_directories = {first.parent_path()}});
  options = {.paths = {first}, .should_verify = true, .copy_directories = {second.parent_path()}};
  for (const size_t generation_count : {2, 3}) {
    const SourceOutcome outcome = save_source(options);
    EXPECT_EQ(outcome.evidence.mhl_counts->verified_count, 3);
    EXPECT_EQ(mhl::read_history(second).value().generations.size(), generation_count);
    EXPECT_EQ(fetch_tree(outcome.location->link.to_text()), read_tree(first));
  }
}

TEST_F(LocalCopyTest, CardThatContradictsItsHistoryIsSavedButNotSafeToErase) {
  save_source({.paths = {card}, .copy_directories = {first.parent_path()}});
  damage_file(first / "notes.txt");
  options = {.paths = {first}, .should_verify = true, .copy_directories = {second.parent_path()}};
  for (const bool is_resumed : {false, true}) {
    const SourceOutcome outcome = put_sources(laptop, options).sources.at(0);
    EXPECT_EQ(outcome.is_resumed_from_copies, is_resumed);
    EXPECT_TRUE(outcome.location);
    EXPECT_EQ(outcome.erase_check, CheckResult::kFailed);
    fs::remove_all(first);
  }
}

TEST_F(LocalCopyTest, UpdateExtendsTheCopiesWithoutExcludedFiles) {
  options.is_update = true;
  options.excluded = {"*.tmp"};
  save_source(options);
  write_clip(card / "SOUND/a.wav", 3);
  content = read_tree(card);
  write_clip(card / "SOUND/a.tmp", 4);
  fs::remove(card / "CLIPS/clip.mov");
  ASSERT_TRUE(is_success(put_with_action([&] { remove_card(); }).result));
  EXPECT_EQ(read_tree(second, false), content);
  EXPECT_EQ(fetch_tree("A001"), content);
}

TEST_F(LocalCopyTest, SingleFileIsCopied) {
  options.paths = {card / "notes.txt"};
  ASSERT_TRUE(is_success(put_with_action([&] { remove_card(); }).result));
  EXPECT_EQ(read_tree(first.parent_path()), (TreeContent{{"notes.txt", content["notes.txt"]}}));
}

TEST_F(LocalCopyTest, RefusesDirectoriesThatGiveNoSeparateCopy) {
  fs::create_directory_symlink(card, drive.get_path() / "alias");
  for (const auto& directories :
       std::vector<std::vector<std::string>>{{card},
                                             {drive.get_path()},
                                             {drive.get_path() / "alias/backup"},
                                             {first.parent_path(), first.parent_path() / "."},
                                             {""},
                                             {"a", "b", "c", "d"}}) {
    options.copy_directories = directories;
    EXPECT_EQ(get_outcome_name(put_sources(laptop, options).result), "invalid_argument");
  }
  options.copy_directories = {drive.get_path() / "unmounted/Film"};
  EXPECT_TRUE(put_sources(laptop, options).sources.at(0).is_device_absent);
  EXPECT_EQ(read_tree(card), content);
  EXPECT_EQ(fetch_spent_amount(), Amount());
}

}  // namespace
}  // namespace larkspur
