
#include "client/account_api/account_fixture.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

TEST_F(AccountTest, AnotherComputerRestoresVerifiedTreeByName) {
  const std::string card = write_card("A001", 1, 3 * kMiB);
  const PutOutcome outcome =
      put_sources(laptop, {.paths = {card}, .project_path = "Film/Day01", .should_verify = true});
  ASSERT_TRUE(is_success(outcome.result));
  const SourceOutcome& source = outcome.sources.at(0);
  EXPECT_EQ(source.erase_check, CheckResult::kPassed);
  EXPECT_EQ(source.upload->saved_size, 3 * kMiB);
  EXPECT_EQ(source.upload->paid_amount, fetch_spent_amount());

  cluster.nodes[6].kill_node();
  cluster.nodes[7].kill_node();
  Computer editor(world, kit);
  const std::filesystem::path copy = drive.get_path() / "copy";
  ASSERT_TRUE(is_success(run_job(editor, &Account::download_tree, "Film/Day01/A001",
                                 DownloadOptions{.output_path = copy})));
  EXPECT_TRUE(read_file(copy / "CLIPS/clip.mov", 4 * kMiB) ==
              SeededRandom(1).generate_bytes(3 * kMiB));
  EXPECT_EQ(list_uploads(editor).uploads.at(0).verdict().result(), "verified");
}

TEST_F(AccountTest, UploadResumesAfterCrashWithoutPayingTwice) {
  laptop.host.link.up_bytes_per_second = 1e6;
  const PutOptions options{.paths = {write_card("A001", 1, 4 * kMiB)}};
  {
    const auto job = laptop.account->create_job();
    auto task = laptop.account->put_sources(*job, options);
    task.start();
    ASSERT_TRUE(world.run_until([&] { return job->sample_progress().completed > 0; }, 1min));
  }
  laptop.open_account();
  ASSERT_EQ(list_uploads(laptop).unfinished.size(), 1);
  ASSERT_TRUE(is_success(put_sources(laptop, options).result));
  const UploadListing listing = list_uploads(laptop);
  EXPECT_TRUE(listing.unfinished.empty());
  EXPECT_EQ(listing.uploads.at(0).cost(), fetch_spent_amount().value);
  EXPECT_EQ(listing.uploads.at(0).cost(), listing.uploads.at(0).chunk_count() * 100);
}

TEST_F(AccountTest, OnlyLocalWorkExplainsUnchangedProgress) {
  const auto job = laptop.account->create_job();
  job->get_progress().start_phase("saving");
  job->sample_progress();
  world.run_for(8s);
  EXPECT_FALSE(job->sample_progress().delay_reason);
  // As for an empty file.
  job->get_progress().add_completed(0);
  ASSERT_TRUE(world.run_task(scan_source_tree(*job, write_card("A001", 1), {})));
  EXPECT_TRUE(job->sample_progress().delay_reason);
  world.run_for(1min);
  EXPECT_FALSE(job->sample_progress().delay_reason);
}

class ConcurrentJobsTest : public AccountTest {
 protected:
  struct RunningPut {
    std::unique_ptr<Job> job;
    Task<PutOutcome> task;
  };

  RunningPut start_put(PutOptions options, JobOptions job_options = {}) {
    auto job = laptop.account->create_job(std::move(job_options));
    auto task = laptop.account->put_sources(*job, std::move(options));
    task.start();
    return {std::move(job), std::move(task)};
  }

  PutOutcome wait_for_outcome(RunningPut& put) {
    check_invariant(world.run_until([&] { return put.task.is_done(); }, 10min), "the job ends");
    return put.task.await_resume();
  }
};

TEST_F(ConcurrentJobsTest, EachAdditionToOneProjectHasItsOwnCounters) {
  std::vector<RunningPut> puts;
  for (size_t size_mib = 1; size_mib <= 3; ++size_mib) {
    const std::string card = write_card(std::to_string(size_mib), size_mib, size_mib * kMiB);
    puts.push_back(start_put({.paths = {card}, .project_path = "Film"}));
  }
  Amount total;
  for (size_t index = 0; index < puts.size(); ++index) {
    const PutOutcome outcome = wait_for_outcome(puts[index]);
    ASSERT_TRUE(is_success(outcome.result));
    const UploadSummary& upload = *outcome.sources.at(0).upload;
    EXPECT_EQ(upload.saved_size, (index + 1) * kMiB);
    EXPECT_EQ(puts[index].job->sample_progress().completed, upload.saved_size);
    EXPECT_EQ(upload.paid_chunk_count, upload.chunk_count);
    EXPECT_EQ(upload.paid_amount, puts[index].job->get_budget()->paid_amount);
    total += upload.paid_amount;
  }
  EXPECT_EQ(total, fetch_spent_amount());
  EXPECT_THAT(list_names(laptop), ElementsAre("Film"));
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).cost(), total.value);
  EXPECT_EQ(run_job(laptop, &Account::open_location, "Film").value().get_totals().size, 6 * kMiB);
}

TEST_F(ConcurrentJobsTest, SimultaneousChangesOfOneEntryAreAllKept) {
  std::vector<RunningPut> puts;
  puts.reserve(6);
  for (int index = 0; index < 6; ++index) {
    puts.push_back(start_put({.paths = {write_card(std::to_string(index), index)},
                              .project_path = "Film",
                              .should_verify = true,
                              .trusts_cache = true}));
  }
  for (RunningPut& put : puts) ASSERT_TRUE(is_success(wait_for_outcome(put).result));
  Computer editor(world, kit);
  EXPECT_THAT(list_names(editor), ElementsAre("Film"));
  EXPECT_EQ(run_job(editor, &Account::open_location, "Film").value().get_totals().size, 6000);
}

TEST_F(ConcurrentJobsTest, SharedContentIsPaidOnce) {
  RunningPut first = start_put({.paths = {write_card("A", 1, 3 * kMiB)}});
  RunningPut second = start_put({.paths = {write_card("B", 1, 3 * kMiB)}});
  const UploadSummary left = *wait_for_outcome(first).sources.at(0).upload;
  const UploadSummary right = *wait_for_outcome(second).sources.at(0).upload;
  EXPECT_THAT(list_names(laptop), ElementsAre("A", "B"));
  EXPECT_EQ(left.paid_amount + right.paid_amount, fetch_spent_amount());
  // Only the manifest and its mirror differ.
  EXPECT_EQ(left.paid_chunk_count + right.paid_chunk_count, left.chunk_count + 2);
}

TEST_F(ConcurrentJobsTest, LimitsApplyToOneJobOnly) {
  // Unlike a tree, a stream is not refused in advance, so its limit applies to each payment.
  const auto stream = std::make_shared<File>(
      File::open(write_card("A", 1, 5 * kMiB) + "/CLIPS/clip.mov", FileAccess::kRead).value());
  RunningPut limited = start_put({.paths = {"-"}, .stream = stream}, {.max_total = {{350}}});
  RunningPut capped = start_put({.paths = {write_card("B", 2)}}, {.max_price = {{99}}});
  RunningPut unlimited = start_put({.paths = {write_card("C", 3, 3 * kMiB)}});
  EXPECT_EQ(get_outcome_name(wait_for_outcome(limited).result), "spending_limit");
  EXPECT_EQ(get_outcome_name(wait_for_outcome(capped).result), "price_too_high");
  EXPECT_TRUE(is_success(wait_for_outcome(unlimited).result));
  EXPECT_EQ(limited.job->get_budget()->paid_amount, Amount{300});
  EXPECT_EQ(unlimited.job->get_budget()->paid_amount + Amount{300}, fetch_spent_amount());
}

TEST_F(ConcurrentJobsTest, CancelledJobReportsItsUnansweredPaymentsAndStopsNoOther) {
  const PutOptions options{.paths = {write_card("A", 1, 3 * kMiB)}};
  RunningPut cancelled = start_put(options);
  RunningPut other = start_put({.paths = {write_card("B", 2, 2 * kMiB)}});
  const Budget& budget = *cancelled.job->get_budget();
  ASSERT_TRUE(world.run_until([&] { return budget.unconfirmed_amount > Amount(); }, 1min, 1ms));
  world.run_task(cancelled.job->cancel({ErrorCode::kInterrupted, "cancelled"}));
  ASSERT_TRUE(cancelled.task.is_done());
  const PutOutcome outcome = wait_for_outcome(cancelled);
  const Amount paid_amount = outcome.sources.at(0).upload->paid_amount;
  EXPECT_EQ(get_outcome_name(outcome.result), "interrupted");
  EXPECT_GT(paid_amount, Amount());

  ASSERT_TRUE(is_success(wait_for_outcome(other).result));
  EXPECT_EQ(paid_amount + other.job->get_budget()->paid_amount, fetch_spent_amount());
  EXPECT_EQ(list_uploads(laptop).unfinished.at(0).paid_amount, paid_amount);
  const UploadSummary resumed = *put_sources(laptop, options).sources.at(0).upload;
  EXPECT_EQ((paid_amount + resumed.paid_amount).value, resumed.chunk_count * 100);
}

TEST_F(ConcurrentJobsTest, PaymentThatOutlastsItsJobReachesTheHome) {
  {
    const RunningPut put = start_put({.paths = {write_card("A", 1, 2 * kMiB)}});
    const Budget& budget = *put.job->get_budget();
    ASSERT_TRUE(world.run_until([&] { return budget.unconfirmed_amount > Amount(); }, 1min, 1ms));
  }
  world.run_for(5s);
  EXPECT_GT(fetch_spent_amount(), Amount());
  EXPECT_EQ(list_uploads(laptop).unfinished.at(0).paid_amount, fetch_spent_amount());
}

TEST_F(ConcurrentJobsTest, CancellationAtAnyTimeLeavesTheAccountUsable) {
  const PutOptions options{.paths = {write_card("A", 1)},
                           .project_path = "Film",
                           .should_verify = true,
                           .trusts_cache = true};
  for (Duration delay = 0s;; delay += 10ms) {
    ASSERT_LT(delay, 20s);
    RunningPut put = start_put(options);
    world.run_for(delay);
    world.run_task(put.job->cancel({ErrorCode::kInterrupted, "cancelled"}));
    const Result<> result = wait_for_outcome(put).result;
    if (result) break;
    ASSERT_EQ(get_outcome_name(result), "interrupted");
    world.run_for(kCatalogLeaseDuration);
  }
  const UploadListing listing = list_uploads(laptop);
  ASSERT_EQ(listing.uploads.size(), 1);
  EXPECT_EQ(listing.uploads[0].size(), 1000);
  EXPECT_EQ(listing.uploads[0].cost(), fetch_spent_amount().value);
  EXPECT_TRUE(listing.unfinished.empty());
}

TEST_F(ConcurrentJobsTest, JobThatWaitsThroughAnOutageBlocksNoOther) {
  ASSERT_TRUE(is_success(put_sources(laptop, {.paths = {write_card("A", 1)}}).result));
  cluster.kill_ledger();
  RunningPut waiting = start_put({.paths = {write_card("B", 2)}}, {.retry_duration = 1h});
  world.run_for(1s);
  RunningPut brief = start_put({.paths = {write_card("C", 3)}}, {.retry_duration = 10s});
  const UploadListing listing = list_uploads(laptop);
  EXPECT_EQ(listing.uploads.size(), 1);
  EXPECT_FALSE(listing.status.completeness);
  EXPECT_EQ(get_outcome_name(wait_for_outcome(brief).result), "busy");
  EXPECT_LT(brief.job->get_elapsed_time(), 20s);
  cluster.start_ledger();
  EXPECT_TRUE(is_success(wait_for_outcome(waiting).result));
}

}  // namespace

}  // namespace larkspur
