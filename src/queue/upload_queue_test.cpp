#include "queue/upload_queue.hpp"

#include "queue/directory_watcher.hpp"
#include "queue/queue_requests.hpp"
#include "sdk/account_fixture.hpp"

namespace larkspur {
namespace {

using testing::Each;
using testing::ElementsAre;

class UploadQueueTest : public AccountTest {
 protected:
  UploadQueueTest() { tasks.spawn(queue.run_jobs()); }

  int64_t add_job(const std::string& path) {
    return store->add_job(world.run_task(prepare_job(loop, home, path, {})).value()).value().id();
  }

  std::vector<QueuedJob::State> list_states() {
    const std::vector<QueuedJob> jobs = store->list_jobs(100).value();
    std::vector<QueuedJob::State> states;
    std::ranges::transform(jobs, std::back_inserter(states), &QueuedJob::state);
    return states;
  }

  EventLoop& loop = laptop.host.loop;
  Home home = laptop.account->get_home();
  std::shared_ptr<QueueStore> store = QueueStore::open(home).value();
  UploadQueue queue{loop, *laptop.account, *store};
  DirectoryWatcher watcher{loop, *store};
  TaskScope tasks{loop};
};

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
  store->offer_files(id, world.run_task(list_watched_files(loop, directory, {})).value(), 0, 0)
      .value();
  write_card("Day03", 2, 2000);
  tasks.spawn(watcher.run_watches());
  world.run_for(14s);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::CANCELLED));
  world.run_for(10min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::CANCELLED, QueuedJob::SAVED));
  EXPECT_EQ(list_uploads(laptop).uploads.at(0).size(), 2000);
}

TEST_F(UploadQueueTest, WatchRationsSmallJobs) {
  const std::string directory = write_card("Render", 1);
  store->add_watch(prepare_watch(home, directory, {}, 1s).value(), 0).value();
  tasks.spawn(watcher.run_watches());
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
  tasks.spawn(watcher.run_watches());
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
