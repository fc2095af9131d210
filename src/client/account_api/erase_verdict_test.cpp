#include "client/account_api/offload_fixture.hpp"

namespace larkspur {
namespace {

using testing::HasSubstr;

class EraseVerdictTest : public OffloadTest {
 protected:
  // Runs `action` once `options` have come to their last comparison.
  PutOutcome put_with_action(PutOptions options, const std::function<void()>& action) {
    options.trusts_cache = options.should_verify = true;
    bool is_last_source = options.paths.size() == 1;
    const auto job = laptop.account->create_job(
        {.on_message = [&](spdlog::level::level_enum, const std::string& text) {
          messages += text;
          is_last_source |= text.starts_with("verifying source 2");
        }});
    auto task = laptop.account->put_sources(*job, options);
    task.start();
    EXPECT_TRUE(world.run_until(
        [&] { return is_last_source && job->sample_progress().phase == "comparing"; }, 10min));
    action();
    EXPECT_TRUE(world.run_until([&] { return task.is_done(); }, 1h));
    return task.await_resume();
  }

  std::string messages;
};

TEST_F(EraseVerdictTest, EarlierSourceThatIsForgottenMeanwhileIsNotSafe) {
  Computer editor(world, kit);
  list_uploads(editor);
  laptop.host.link.down_bytes_per_second = 2e5;
  for (int index = 0; index < 8; ++index)
    write_clip(drive.get_path() / "B001" / std::to_string(index), index, kMiB / 2);
  const PutOutcome outcome = put_with_action(
      {.paths = {write_card("A001", 1), drive.get_path() / "B001"}},
      [&] { EXPECT_TRUE(is_success(run_job(editor, &Account::forget_upload, "A001"))); });
  EXPECT_FALSE(outcome.sources.at(0).is_safe_to_erase());
  EXPECT_TRUE(outcome.sources.at(1).is_safe_to_erase());
}

TEST_F(EraseVerdictTest, VerdictsOfConcurrentAdditionsAreRecorded) {
  std::vector<std::unique_ptr<Job>> jobs;
  std::vector<Task<PutOutcome>> tasks;
  for (int index = 0; index < 8; ++index) {
    jobs.push_back(laptop.account->create_job(
        {.on_message = [&](spdlog::level::level_enum, const std::string& text) {
          messages += text;
        }}));
    tasks.push_back(laptop.account->put_sources(
        *jobs.back(), {.paths = {write_card(std::to_string(index), index)},
                       .project_path = "Film",
                       .should_verify = true,
                       .trusts_cache = true}));
    tasks.back().start();
  }
  ASSERT_TRUE(
      world.run_until([&] { return std::ranges::all_of(tasks, &Task<PutOutcome>::is_done); }, 1h));
  for (auto& task : tasks) EXPECT_TRUE(is_success(task.await_resume().result));
  EXPECT_THAT(messages, testing::Not(HasSubstr("will not show this verdict")));
}

TEST_F(EraseVerdictTest, SourceWithTheRecoveryKitIsRefusedByName) {
  write_card("A001", 1);
  std::ofstream(card / "other.txt")
      << Secret{world.get_random().generate_id<CipherKey>()}.to_recovery_key();
  save_source({.paths = {card}});
  std::filesystem::copy_file(laptop.account->get_home().get_recovery_kit_path(),
                             card / "CLIPS/notes");
  const Amount spent_amount = fetch_spent_amount();
  const PutOutcome outcome = put_sources(laptop, {.paths = {card}});
  ASSERT_EQ(get_outcome_name(outcome.result), "invalid_argument");
  EXPECT_THAT(outcome.result.error().message, HasSubstr("CLIPS/notes"));
  EXPECT_EQ(fetch_spent_amount(), spent_amount);
  save_source({.paths = {card}, .excluded = {"notes"}});
}

TEST_F(EraseVerdictTest, StrayFileInTheMountPointOfAnAbsentCardGetsNoVerdict) {
  const std::filesystem::path day = std::filesystem::canonical(drive.get_path());
  write_clip(card / "NOT_MOUNTED", 1);
  MountPointLog(laptop.home.get_path()).add_path(day / "A001");
  for (const std::filesystem::path& path : {card, day}) {
    const PutOutcome outcome = put_sources(laptop, {.paths = {path}, .should_verify = true});
    EXPECT_EQ(get_outcome_name(outcome.result), "source_unreadable");
  }
  save_source({.paths = {card}});
  const EraseCheckOptions check{.source_path = card, .trusts_cache = true};
  EXPECT_FALSE(run_job(laptop, &Account::verify_source, "A001", check, ProbeObserver())
                   .value()
                   .outcome.has_passed());
}

TEST_F(EraseVerdictTest, VerdictCountsTheExcludedFiles) {
  write_card("A001", 1, 2 * kKiB);
  write_clip(card / "CLIPS/b.mov", 2, kKiB);
  write_clip(card / "index.xml", 3, 100);
  const SourceOutcome outcome = save_source({.paths = {card}, .excluded = {"CLIPS"}});
  EXPECT_EQ(describe_source(*outcome.source.snapshot),
            "1 file, 100 B, WITHOUT 1 skipped path with 2 files, 3.0 KiB");
}

TEST_F(EraseVerdictTest, ReportHasThePresentNameOfTheUpload) {
  save_source({.paths = {write_card("A001", 1)}});
  ASSERT_TRUE(is_success(run_job(laptop, &Account::rename_upload, "A001", "Harbour")));
  const std::string path = drive.get_path() / "report.csv";
  ASSERT_TRUE(is_success(run_job(laptop, &Account::verify_upload, "Harbour",
                                 ProbeOptions{.report_path = path}, ProbeObserver())));
  EXPECT_THAT(read_file(path, kMiB).value(), HasSubstr("Harbour"));
}

}  // namespace
}  // namespace larkspur
