#include "client/queue/upload_queue.hpp"

#include "client/queue/queue_fixture.hpp"
#include "client/queue/watch_listing.hpp"
#include "client/queue/watched_samples.hpp"

namespace larkspur {
namespace {

using testing::Each;
using testing::ElementsAre;

TEST_F(UploadQueueTest, SavesJobsInTheirOrderAfterAnOutage) {
  laptop.host.is_online = false;
  for (const int index : {1, 2, 3}) add_job(write_card(fmt::format("CARD{}", index), index));
  world.run_for(20min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::WAITING, QueuedJob::QUEUED, QueuedJob::QUEUED));
  laptop.host.is_online = true;
  world.run_for(2min);
  EXPECT_THAT(list_states(), Each(QueuedJob::SAVED));
  std::vector<std::string> names;
  const UploadListing listing = list_uploads(laptop);
  names.reserve(listing.uploads.size());
  for (const auto& upload : listing.uploads) names.push_back(upload.name());
  EXPECT_THAT(names, ElementsAre("CARD1", "CARD2", "CARD3"));
}

TEST_F(UploadQueueTest, WatchTakesAFileAgainThatHasChangedSinceItsJobWasAdded) {
  const std::string directory = write_card("Day03", 1);
  wire::UploadOptions options;
  options.set_project_path("Film");
  const int64_t id =
      store->add_watch(prepare_watch(home, directory, options, 15s).value(), 0).value().id();
  store->offer_files(id, world.run_task(list_watched_files(loop, directory, {}))->files, 0, 0)
      .value();
  write_card("Day03", 2, 2000);
  start_watcher();
  world.run_for(14s);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::CANCELLED));
  world.run_for(10min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::CANCELLED, QueuedJob::SAVED));
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).size(), 2000);
}

TEST_F(UploadQueueTest, WatchRationsSmallJobs) {
  const std::string directory = write_card("Render", 1);
  store->add_watch(prepare_watch(home, directory, {}, 1s).value(), 0).value();
  start_watcher();
  for (int index = 0; index < 30; ++index) {
    std::ofstream(fmt::format("{}/{}.exr", directory, index)) << 'x';
    world.run_for(8s);
  }
  world.run_for(5min);
  EXPECT_THAT(list_states(), testing::AllOf(testing::SizeIs(9), Each(QueuedJob::SAVED)));
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).size(), 1030);
}

TEST_F(UploadQueueTest, WatchReportsAFailedJobAndRetriesItWithNewOptions) {
  const std::string directory = write_card("Day03", 1);
  wire::UploadOptions options;
  options.set_max_total(1);
  store->add_watch(prepare_watch(home, directory, options, 1s).value(), 0).value();
  start_watcher();
  world.run_for(1min);
  EXPECT_EQ(decode_error(store->list_watches()->at(0).error()).code, ErrorCode::kSpendingLimit);
  store->add_watch(prepare_watch(home, directory, {}, 1s).value(), 0).value();
  world.run_for(1min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::CANCELLED, QueuedJob::SAVED));
  EXPECT_FALSE(store->list_watches()->at(0).has_error());
}

TEST_F(UploadQueueTest, UpdateTakesItsGrownCardButNoOther) {
  wire::UploadOptions options;
  options.set_is_update(true);
  store->add_job(world.run_task(prepare_job(loop, home, write_card("CARD", 1), options)).value())
      .value();
  write_card("CARD", 2);
  world.run_for(1min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::WAITING));
  std::ofstream(write_card("CARD", 1) + "/CLIPS/clip.mov", std::ios::app) << "more";
  world.run_for(1min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::SAVED));
}

// On a drive without change times, these are all the traces of another card with equal listings.
TEST_F(UploadQueueTest, WatchTakesOtherContentWithAKnownFingerprint) {
  const std::string directory = write_card("CARD", 1);
  for (int index = 0; index < 300; ++index)
    std::ofstream(fmt::format("{}/{}.xml", directory, index)) << 'x';
  const int64_t id = store->add_watch(prepare_watch(home, directory, {}, 1s).value(), 0)->id();
  auto files = world.run_task(list_watched_files(loop, directory, {}))->files;
  sample_files(directory, {}, 0, files);
  ++files.at(1).sample_hash;
  ASSERT_TRUE(store->offer_files(id, files, 0, 0));
  QueuedJob job = store->read_job(1).value();
  job.set_state(QueuedJob::SAVED);
  ASSERT_TRUE(store->exchange_reports({job}));
  ASSERT_TRUE(store->confirm_files(1, files, {}));
  start_watcher();
  world.run_for(1min);
  ASSERT_THAT(list_states(), ElementsAre(QueuedJob::SAVED, QueuedJob::SAVED));
  EXPECT_EQ(store->read_job(2)->file_count(), 1);
}

TEST_F(UploadQueueTest, WatchJobReleasesTheFilesOfAnExchangedCard) {
  const std::string directory = write_card("CARD", 1);
  const int64_t id = store->add_watch(prepare_watch(home, directory, {}, 1s).value(), 0)->id();
  auto files = world.run_task(list_watched_files(loop, directory, {}))->files;
  files.at(0).sample_hash = 1;
  ASSERT_TRUE(store->offer_files(id, files, 0, 0));
  world.run_for(1min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::CANCELLED));
  EXPECT_FALSE(store->list_file_versions(id)->contains(files[0]));
}

TEST_F(UploadQueueTest, CancelledJobCountsAPaymentWhoseAnswerACrashHasLost) {
  const int64_t id = add_job(write_card("CARD", 1, 3 * kMiB));
  laptop.transports.drops_payment_answers = true;
  world.run_for(10s);
  crash_daemon();
  laptop.transports.drops_payment_answers = false;
  ASSERT_GT(fetch_spent_amount(), Amount());
  ASSERT_EQ(store->control_job(id, JobCommand::kCancel, 0)->paid_amount(), 0);
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_queue();
    world.run_for(10s);
    EXPECT_EQ(store->read_job(id)->paid_amount(), fetch_spent_amount().value);
    crash_daemon();
  }
  const int64_t next_id = add_job(write_card("CARD", 1, 3 * kMiB));
  start_queue();
  world.run_for(1min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::CANCELLED, QueuedJob::SAVED));
  EXPECT_EQ(store->read_job(id)->paid_amount() + store->read_job(next_id)->paid_amount(),
            fetch_spent_amount().value);
}

TEST_F(UploadQueueTest, CopiedJobReadsItsCardWhileTheDriveOfItsCopyIsAbsent) {
  const std::filesystem::path mount_point = drive.get_path() / "SSD";
  std::filesystem::create_directory(mount_point);
  wire::UploadOptions options;
  options.add_copy_directories(mount_point / "Film");
  options.set_should_verify(true);
  options.set_trusts_cache(true);
  laptop.host.is_online = false;
  const int64_t id = add_job(write_card("CARD", 1), options);
  world.run_for(10s);
  ASSERT_TRUE(store->read_job(id)->is_copied());
  crash_daemon();
  std::filesystem::rename(mount_point, drive.get_path() / "unplugged");
  laptop.host.is_online = true;
  start_queue();
  world.run_for(2min);
  EXPECT_TRUE(store->read_job(id)->is_safe_to_erase()) << store->read_job(id)->error().message();
  EXPECT_TRUE(is_absent(mount_point));
}

TEST(QueuedJobTest, CommandOutlastsAReportUnlessTheSourceIsSaved) {
  QueuedJob stored;
  ASSERT_TRUE(apply_command(stored, JobCommand::kCancel, 1));
  QueuedJob reported;
  reported.set_paid_amount(7);
  for (const auto state : {QueuedJob::QUEUED, QueuedJob::RUNNING, QueuedJob::FAILED}) {
    reported.set_state(state);
    EXPECT_EQ(merge_report(stored, reported).state(), QueuedJob::CANCELLED);
    EXPECT_EQ(merge_report(stored, reported).paid_amount(), 7);
  }
  reported.set_state(QueuedJob::SAVED);
  EXPECT_EQ(merge_report(stored, reported).state(), QueuedJob::SAVED);
}

}  // namespace
}  // namespace larkspur
