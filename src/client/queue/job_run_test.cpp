#include "client/queue/completion_hook.hpp"
#include "client/queue/queue_fixture.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class JobRunTest : public UploadQueueTest {
 protected:
  static wire::UploadOptions make_options(const std::vector<fs::path>& copy_directories = {}) {
    wire::UploadOptions options;
    options.set_project_path("Film");
    options.set_should_verify(true);
    options.set_trusts_cache(true);
    for (const fs::path& directory : copy_directories) options.add_copy_directories(directory);
    return options;
  }

  int64_t add_copied_job(const wire::UploadOptions& options) {
    laptop.host.is_online = false;
    const int64_t id = add_job(write_card("A001", 1), options);
    world.run_for(10s);
    EXPECT_TRUE(read_job(id).is_copied());
    return id;
  }

  const fs::path ssd = drive.get_path() / "SSD";
};

TEST_F(JobRunTest, LimitIgnoresPaymentsThatTheLedgerHasNotMade) {
  const std::string path = write_card("A001", 1, 20 * kMiB);
  wire::UploadOptions options;
  options.set_max_total(put_sources(laptop, {.paths = {path}, .is_dry_run = true})
                            .sources[0]
                            .estimate->cost.expected_amount.value);
  const int64_t id = add_job(path, options);
  const auto job = laptop.account->create_job();
  std::vector<JobPayment> payments(10, {{}, std::string(32, 'x'), format_charge_key(read_job(id))});
  for (JobPayment& payment : payments)
    payment.address = world.get_random().generate_id<ChunkAddress>();
  add_job_payments(job->get_state(), payments);
  world.run_for(2min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::SAVED));
  EXPECT_THAT(world.run_task(list_job_payments(job->get_state())).value(), testing::IsEmpty());
}

TEST_F(JobRunTest, LimitCountsWhatOnlyTheJobsRecordKnowsAsPaid) {
  wire::UploadOptions options;
  options.set_max_total(1000);
  QueuedJob job = world.run_task(prepare_job(loop, home, write_card("A001", 1), options)).value();
  job.set_paid_amount(950);
  ASSERT_TRUE(store->add_job(job));
  world.run_for(1min);
  EXPECT_EQ(decode_error(read_job(1).error()).code, ErrorCode::kSpendingLimit);
}

TEST_F(JobRunTest, ResumedJobFollowsItsProjectThroughRename) {
  put_sources(laptop, {.paths = {write_card("A001", 1)}, .project_path = "Film"}).result.value();
  const int64_t id = add_job(write_card("A002", 2), make_options());
  laptop.transports.drops_payment_requests = true;
  world.run_for(10s);
  ASSERT_TRUE(store->control_job(id, JobCommand::kPause, 0));
  world.run_for(1min);
  laptop.transports.drops_payment_requests = false;
  ASSERT_TRUE(run_job(laptop, &Account::rename_upload, "Film", "Movie"));
  ASSERT_TRUE(store->control_job(id, JobCommand::kResume, 0));
  world.run_for(2min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::SAVED));
  EXPECT_THAT(list_names(laptop), ElementsAre("Movie"));
}

TEST_F(JobRunTest, CancelledJobCountsAPaymentThatIsAnsweredLater) {
  const int64_t id = add_job(write_card("A001", 1, 3 * kMiB));
  laptop.transports.drops_payment_answers = true;
  world.run_for(10s);
  ASSERT_TRUE(store->control_job(id, JobCommand::kCancel, 0));
  world.run_for(1min);
  ASSERT_EQ(read_job(id).paid_amount(), 0);
  laptop.transports.drops_payment_answers = false;
  world.run_for(2min);
  EXPECT_GT(read_job(id).paid_amount(), 0);
  EXPECT_EQ(read_job(id).paid_amount(), fetch_spent_amount().value);
}

TEST_F(JobRunTest, CancelledJobPaysNothingWhenTheLedgerReturns) {
  const int64_t id = add_job(write_card("A001", 1, 3 * kMiB));
  laptop.transports.drops_payment_requests = true;
  world.run_for(10s);
  ASSERT_TRUE(store->control_job(id, JobCommand::kCancel, 0));
  world.run_for(2min);
  laptop.transports.drops_payment_requests = false;
  world.run_for(2min);
  EXPECT_EQ(fetch_spent_amount(), Amount());
}

TEST_F(JobRunTest, CancelledJobPaysNothingAfterAShortOutage) {
  const int64_t id = add_job(write_card("A001", 1, 3 * kMiB));
  laptop.transports.drops_payment_requests = true;
  world.run_for(10s);
  ASSERT_TRUE(store->control_job(id, JobCommand::kCancel, 0));
  world.run_for(3s);
  laptop.transports.drops_payment_requests = false;
  world.run_for(2min);
  EXPECT_EQ(fetch_spent_amount(), Amount());
}

TEST_F(JobRunTest, RepeatedRequestLowersTheLimitOfItsRunningJob) {
  laptop.host.is_online = false;
  const std::string path = write_card("A001", 1);
  const int64_t id = add_job(path);
  world.run_for(2s);
  wire::UploadOptions options;
  options.set_max_total(1);
  EXPECT_EQ(add_job(path, options), id);
  world.run_for(2s);
  laptop.host.is_online = true;
  world.run_for(2min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::FAILED));
  EXPECT_EQ(fetch_spent_amount(), Amount());
}

TEST_F(JobRunTest, RepeatedRequestResumesItsPausedJob) {
  const int64_t id = add_job(write_card("A001", 1));
  ASSERT_TRUE(store->control_job(id, JobCommand::kPause, 0));
  EXPECT_EQ(add_job(card), id);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::QUEUED));
}

TEST_F(JobRunTest, UpdateThatLackedFundsContinuesOnceItsSourceHasShrunk) {
  set_balance(2000);
  wire::UploadOptions options;
  options.set_is_update(true);
  const int64_t id = add_job(write_card("A001", 1), options);
  write_clip(card / "large.mov", 2, 30 * kMiB);
  world.run_for(40s);
  EXPECT_THAT(read_job(id).error().message(), HasSubstr("a deposit is needed"));
  fs::remove(card / "large.mov");
  world.run_for(3min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::SAVED));
}

TEST_F(JobRunTest, StaysCopiedWhileItsCardAndItsDriveAreAbsent) {
  fs::create_directory(ssd);
  const int64_t id = add_copied_job(make_options({ssd / "Film"}));
  crash_daemon();
  fs::remove_all(card);
  fs::rename(ssd, drive.get_path() / "unplugged");
  laptop.host.is_online = true;
  start_queue();
  world.run_for(1min);
  EXPECT_EQ(read_job(id).state(), QueuedJob::WAITING);
  EXPECT_TRUE(read_job(id).is_copied());
  EXPECT_TRUE(read_job(id).copies(0).is_verified());
  fs::rename(drive.get_path() / "unplugged", ssd);
  world.run_for(2min);
  EXPECT_TRUE(read_job(id).is_safe_to_erase());
}

TEST_F(JobRunTest, IsNotCopiedOnceItsCopyIsDeletedWhileTheCardIsAbsent) {
  const int64_t id = add_copied_job(make_options({ssd}));
  fs::remove_all(card);
  fs::remove_all(ssd / "A001");
  world.run_for(30s);
  EXPECT_FALSE(read_job(id).is_copied());
  EXPECT_FALSE(read_job(id).copies(0).is_verified());
}

TEST_F(JobRunTest, UpdateFinishesFromItsSecondCopyIfTheFirstIsDeleted) {
  wire::UploadOptions options = make_options({ssd, drive.get_path() / "RAID"});
  options.set_is_update(true);
  const int64_t id = add_copied_job(options);
  fs::remove_all(card);
  fs::remove_all(ssd / "A001");
  world.run_for(20min);
  laptop.host.is_online = true;
  world.run_for(3min);
  EXPECT_EQ(read_job(id).state(), QueuedJob::SAVED);
  EXPECT_FALSE(read_job(id).copies(0).is_verified());
  EXPECT_TRUE(read_job(id).copies(1).is_verified());
}

Task<Result<>> fail_run(const Error& error, Job& /*job*/, Task<Result<>> /*run*/) {
  co_return std::unexpected(error);
}

TEST_F(JobRunTest, WaitsOnlyForACauseThatCanEndAndNamesItsRemedy) {
  crash_daemon();
  Error error;
  tasks.spawn(
      queue.emplace(loop, *laptop.account, *store, std::bind_front(fail_run, std::cref(error)))
          .run_jobs());
  const std::string source = write_card("A001", 1);
  const auto fail_job = [&](const Error& cause) {
    error = cause;
    const int64_t id = add_job(source);
    world.run_for(30s);
    const QueuedJob job = read_job(id);
    store->control_job(id, JobCommand::kCancel, 0).value();
    world.run_for(5s);
    return job;
  };
  for (uint32_t value = 1; decode_error_code(value) != ErrorCode::kInternal; ++value) {
    const ErrorCode code = decode_error_code(value);
    // Its own message names the deposit.
    if (code == ErrorCode::kInsufficientFunds) continue;
    const QueuedJob job = fail_job({code, "the cause"});
    const bool can_end = is_temporary(code) || code == ErrorCode::kDiskFull;
    EXPECT_EQ(job.state(), can_end ? QueuedJob::WAITING : QueuedJob::FAILED)
        << get_error_name(code);
    if (can_end) EXPECT_THAT(job.error().message(), testing::ContainsRegex("the cause.+by itself"));
  }
  const QueuedJob job = fail_job({.code = ErrorCode::kDiskFull, .is_answer = true});
  EXPECT_THAT(job.error().message(), HasSubstr("ask your collective"));
}

TEST_F(JobRunTest, RefusesToCopyACardWithoutData) {
  write_clip(card / "empty.mov", 1, 0);
  wire::UploadOptions options;
  options.add_copy_directories(ssd);
  EXPECT_FALSE(world.run_task(prepare_job(loop, home, card, options)));
}

TEST_F(JobRunTest, RemovalThroughAnEarlierLinkTakesNoLaterCard) {
  wire::UploadOptions options;
  options.set_project_path("Film/Day02");
  for (const int index : {1, 2}) add_job(write_card(fmt::format("A00{}", index), index), options);
  world.run_for(1min);
  const auto remove_entry = [&](const std::string& path) {
    return get_outcome_name(run_job(laptop, &Account::remove_entry, read_job(1).link() + path));
  };
  EXPECT_EQ(remove_entry("/Day02"), "source_changed");
  EXPECT_EQ(remove_entry("/Day02/A001"), "success");
}

TEST_F(JobRunTest, UpdateKeepsItsVerdictAfterAdditionsButNotForAClone) {
  crash_daemon();
  wire::UploadOptions options = make_options();
  options.set_is_update(true);
  const fs::path grown = write_card("B001", 2);
  const int64_t grown_id = add_job(grown, options);
  write_clip(grown / "later.mov", 3);
  const int64_t cloned_id = add_job(write_card("A001", 1), options);
  if (read_job(cloned_id).file_fingerprints().empty()) GTEST_SKIP() << "needs change times";
  fs::rename(card, drive.get_path() / "original");
  fs::copy(drive.get_path() / "original", card, fs::copy_options::recursive);
  start_queue();
  world.run_for(2min);
  EXPECT_TRUE(is_shown_safe(grown_id));
  EXPECT_TRUE(is_verified(read_job(cloned_id)));
  EXPECT_FALSE(is_shown_safe(cloned_id));
  fs::remove_all(card);
  EXPECT_EQ(run_check(cloned_id), "OTHER_CARD");
}

TEST_F(JobRunTest, StoresAnotherInstanceBeforeItCompletesADamagedCopy) {
  const int64_t id = add_copied_job(make_options({ssd, drive.get_path() / "RAID"}));
  crash_daemon();
  ASSERT_GT(fs::remove_all(ssd / "A001/CLIPS"), 0);
  ASSERT_TRUE(store->modify_job(id, [](QueuedJob& job) { job.set_instance_id("another"); }));
  const QueuedJob earlier_report = read_job(id);
  // No UploadQueue stores the reports of this run.
  const JobRun::Context context{*laptop.account, *store,
                                [](Job&, Task<Result<>> run) { return run; }, [] {}};
  JobFunds funds;
  const JobRun run(context, earlier_report, funds);
  ASSERT_TRUE(world.run_until([&] { return !is_absent(ssd / "A001/CLIPS"); }, 1min));
  EXPECT_TRUE(read_job(id).has_other_instance());
  ASSERT_TRUE(store->exchange_reports({earlier_report}));
  EXPECT_TRUE(read_job(id).has_other_instance());
}

TEST_F(JobRunTest, ListHasFailedJobsAndThoseThatEndedLast) {
  for (int id = 1; id <= 4; ++id) {
    QueuedJob job;
    job.set_source(std::to_string(id));
    ASSERT_TRUE(store->add_job(job));
    ASSERT_TRUE(store->modify_job(id, [id](QueuedJob& stored) {
      stored.set_state(id == 4 ? QueuedJob::FAILED : QueuedJob::SAVED);
      stored.set_end_unix_time_s(10 - id);
    }));
  }
  EXPECT_THAT(store->list_jobs(1).value(), ElementsAre(testing::Property(&QueuedJob::id, 1),
                                                       testing::Property(&QueuedJob::id, 4)));
}

// The hook's processes inherit the lock, and hold it until all of them have ended.
TEST_F(JobRunTest, HookEndsWithAllItsProcessesAfterItsTimeout) {
  const fs::path lock_path = drive.get_path() / "lock";
  const fs::path marker_path = drive.get_path() / "started";
  tasks.spawn(
      run_completion_hook(loop, home, *store,
                          fmt::format("trap : TERM; flock {} sh -c 'touch {}; sleep 600'; true",
                                      lock_path.string(), marker_path.string())));
  ASSERT_TRUE(store->control_job(add_job(write_card("A001", 1)), JobCommand::kCancel, 0));
  world.run_for(1min);
  const auto wait_until = [](const auto& condition) {
    for (int attempt = 0; attempt < 6000 && !condition(); ++attempt)
      std::this_thread::sleep_for(10ms);
    return condition();
  };
  ASSERT_TRUE(wait_until([&] { return !is_absent(marker_path); }));
  const auto is_unlocked = [&] {
    return File::open(lock_path, FileAccess::kCreate)->lock().has_value();
  };
  EXPECT_FALSE(is_unlocked());
  world.run_for(10min);
  EXPECT_TRUE(wait_until(is_unlocked));
  EXPECT_THAT(store->list_unannounced_jobs().value(), testing::IsEmpty());
}

TEST(CompletionHookTest, CommandForCmdExpandsItsVariablesAfterParsing) {
  EXPECT_EQ(delay_variable_expansion("echo 5% %larkspur_job_source% %LARKSPUR_JOB:~0,9% %TEMP%"),
            "echo 5% !larkspur_job_source! !LARKSPUR_JOB:~0,9! %TEMP%");
}

}  // namespace
}  // namespace larkspur
