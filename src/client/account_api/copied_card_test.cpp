#include "client/account_api/local_copy_fixture.hpp"

// Which card a command resumes from its copies, and which copies it accepts.
namespace larkspur {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

Task<> run_during_reread(Job& job, std::function<void()> action) {
  co_await wait_for_reread(job);
  action();
}

class CopiedCardTest : public LocalCopyTest {
 protected:
  void empty_card() {
    fs::remove_all(card);
    fs::create_directory(card);
  }

  // The card has the same clip names as the earlier ones.
  TreeContent insert_card(uint64_t seed, size_t size = 2 * kMiB) {
    empty_card();
    write_card("A001", seed, size);
    return read_tree(card);
  }

  std::string resume_upload() {
    return std::string(get_outcome_name(put_sources(laptop, options).result));
  }
  size_t count_unfinished() { return list_uploads(laptop).unfinished.size(); }

  PutOptions select_project(const std::string& project_path) const {
    PutOptions own_options = options;
    own_options.project_path = project_path;
    return own_options;
  }
};

TEST_F(CopiedCardTest, ForgottenCardIsNotResumed) {
  crash_after_copy(options);
  remove_card();
  ASSERT_TRUE(is_success(run_job(laptop, &Account::forget_upload, fs::relative(card).string())));
  EXPECT_EQ(count_unfinished(), 0);
  EXPECT_EQ(resume_upload(), "source_unreadable");
}

TEST_F(CopiedCardTest, CardThatAPlainPutHasSavedIsNotResumed) {
  crash_after_copy(options);
  save_source({.paths = {card}});
  remove_card();
  EXPECT_EQ(count_unfinished(), 0);
  EXPECT_EQ(resume_upload(), "source_unreadable");
}

TEST_F(CopiedCardTest, CardResumesOnlyForItsDestination) {
  crash_after_copy(select_project("Film/Day01"));
  remove_card();
  options = select_project("Film/Day02");
  EXPECT_EQ(resume_upload(), "source_unreadable");
  save_source(select_project("Film/Day01/"));
  EXPECT_EQ(fetch_tree("Film/Day01/A001"), content);
}

TEST_F(CopiedCardTest, CardStaysUnfinishedUntilItsVerdict) {
  // The comparison downloads the pack.
  laptop.host.link.down_bytes_per_second = 2e5;
  write_clip(card / "sound.wav", 3, kMiB / 2);
  crash_during(options, "comparing", 0);
  remove_card();
  EXPECT_EQ(count_unfinished(), 1);
  EXPECT_TRUE(save_source(options).is_safe_to_erase());
  EXPECT_EQ(count_unfinished(), 0);
}

TEST_F(CopiedCardTest, SecondDestinationLeavesTheFirstUnfinished) {
  crash_after_copy(select_project("Film"));
  EXPECT_EQ(count_unfinished(), 1);
  save_source(select_project("Backup"));
  remove_card();
  EXPECT_EQ(count_unfinished(), 1);
  save_source(select_project("Film"));
  EXPECT_EQ(fetch_tree("Film/A001"), content);
}

TEST_F(CopiedCardTest, OneCommandResumesEachOfItsCards) {
  options.is_update = true;
  TreeContent expected;
  for (const std::string name : {"a.mov", "b.mov"}) {
    empty_card();
    write_clip(card / name, name[0], 2 * kMiB);
    expected.merge(read_tree(card));
    crash_after_copy(options);
  }
  empty_card();
  const PutOutcome outcome = put_sources(laptop, options);
  ASSERT_EQ(outcome.sources.size(), 2);
  EXPECT_TRUE(std::ranges::all_of(outcome.sources, &SourceOutcome::is_safe_to_erase));
  EXPECT_EQ(fetch_tree("A001"), expected);
}

TEST_F(CopiedCardTest, CardsOnExchangedDrivesBothResume) {
  options.copy_directories = {first.parent_path()};
  const fs::path moved = drive.get_path() / "moved";
  const TreeContent first_content = insert_card(1);
  crash_after_copy(options);
  fs::rename(first, moved);
  insert_card(2);
  crash_after_copy(options);
  empty_card();
  EXPECT_EQ(resume_upload(), "source_unreadable");
  EXPECT_EQ(count_unfinished(), 1);
  fs::remove_all(first);
  fs::rename(moved, first);
  EXPECT_EQ(fetch_tree(save_source(options).location->link.to_text()), first_content);
}

TEST_F(CopiedCardTest, LinkToVanishedMountPointResumes) {
  options.paths = {drive.get_path() / "reader"};
  options.name = "A001";
  fs::create_directory_symlink(card, options.paths[0]);
  crash_after_copy(options);
  fs::remove_all(card);
  EXPECT_TRUE(save_source(options).is_resumed_from_copies);
}

TEST_F(CopiedCardTest, ChangeSeenThroughASubdirectoryDeniesTheVerdict) {
  crash_after_copy(options);
  write_clip(card / "CLIPS/later.mov", 3);
  save_source({.paths = {card / "CLIPS"}, .is_dry_run = true});
  remove_card();
  EXPECT_EQ(put_sources(laptop, options).sources.at(0).erase_check, CheckResult::kFailed);
}

TEST_F(CopiedCardTest, DamageThatARepeatHasFoundStaysUntilTheCopyRereadsEqual) {
  crash_after_copy(options);
  // The upload reads only the first copy.
  damage_file(second / "CLIPS/clip.mov", 5);
  EXPECT_EQ(resume_upload(), "already_exists");
  remove_card();
  EXPECT_THAT(list_verified_flags(put_sources(laptop, options)), ElementsAre(true, false));
  fs::copy_file(first / "CLIPS/clip.mov", second / "CLIPS/clip.mov",
                fs::copy_options::overwrite_existing);
  EXPECT_TRUE(save_source(options).is_safe_to_erase());
}

TEST_F(CopiedCardTest, LeftoverHistoryRefusesAnotherCard) {
  options.copy_directories = {first.parent_path()};
  insert_card(1);
  save_source(options);
  fs::remove_all(first / "CLIPS");
  const TreeContent history = read_tree(first);
  for (const bool is_update : {false, true}) {
    options.is_update = is_update;
    for (const size_t size : {2 * kMiB, 3 * kMiB}) {
      insert_card(2, size);
      EXPECT_EQ(resume_upload(), "already_exists");
      EXPECT_EQ(read_tree(first), history);
    }
  }
  options.is_update = false;
  empty_card();
  write_clip(card / "other.mov", 3);
  EXPECT_EQ(resume_upload(), "already_exists");
}

TEST_F(CopiedCardTest, CardThatTakesTheNameDuringTheCopyIsNotJoined) {
  options.trusts_cache = true;
  fs::create_directories(first);
  const auto job = laptop.account->create_job();
  auto task = laptop.account->put_sources(*job, options);
  task.start();
  world.run_task(run_during_reread(*job, [&] { write_clip(first / "DCIM/other.mov", 3); }));
  ASSERT_TRUE(world.run_until([&] { return task.is_done(); }, 10min));
  EXPECT_THAT(list_verified_flags(task.await_resume()), ElementsAre(false, true));
  EXPECT_EQ(read_tree(first).size(), 1);
}

TEST_F(CopiedCardTest, PartialCopyOfAnotherCardIsKeptAndNamed) {
  const fs::path leftover = first.parent_path() / ".larkspur-partial-0123456789abcdef";
  write_clip(leftover / "copy/CLIPS/clip.mov", 7, 2 * kMiB);
  const TreeContent leftover_content = read_tree(leftover);
  std::string messages;
  const auto job = laptop.account->create_job(
      {.on_message = [&](spdlog::level::level_enum, const std::string& text) {
        messages += text;
      }});
  options.trusts_cache = true;
  EXPECT_TRUE(is_success(world.run_task(laptop.account->put_sources(*job, options)).result));
  EXPECT_THAT(messages, HasSubstr(leftover.string()));
  EXPECT_EQ(read_tree(leftover), leftover_content);
}

TEST_F(CopiedCardTest, NothingIsWrittenBelowTheMountPointOfAnAbsentDrive) {
  save_source({.paths = {card}});
  const fs::path mount_point = fs::canonical(drive.get_path()) / "shuttle";
  write_clip(mount_point / "Film/Day01/stray", 3);
  MountPointLog(laptop.home.get_path()).add_path(mount_point);
  options.copy_directories = {mount_point / "Film/Day01/Cards"};
  EXPECT_EQ(resume_upload(), "not_found");
  const DownloadOptions download{.output_path = mount_point / "Review/A001"};
  EXPECT_EQ(get_outcome_name(run_job(laptop, &Account::download_tree, "A001", download)),
            "not_found");
  EXPECT_EQ(read_tree(mount_point).size(), 1);
}

TEST_F(CopiedCardTest, NamesThatXmlCannotHaveLeaveAValidHistory) {
  write_clip(card / " ", 3);
  write_clip(card / "a\xef\xbf\xbf", 4);
  save_source(options);
  EXPECT_EQ(mhl::read_history(first).value().files.size(), 3);
}

}  // namespace
}  // namespace larkspur
