#include "client/queue/queue_fixture.hpp"
#include "client/queue/watch_listing.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

class WatchTest : public UploadQueueTest {
 protected:
  int64_t add_watch(wire::UploadOptions options = {}) {
    fs::create_directories(card);
    options.set_project_path("Film");
    return store->add_watch(prepare_watch(home, card, options, 1s).value(), 0)->id();
  }

  std::string get_watch_error() { return store->list_watches()->at(0).error().message(); }
};

TEST_F(WatchTest, TakesFilesAgainThatWereAbsentWhenTheirJobHadItsTurn) {
  write_clip(card / "reader/a.mov", 1);
  write_clip(card / "b.mov", 2);
  add_watch();
  laptop.host.is_online = false;
  start_watcher();
  ASSERT_TRUE(world.run_until([&] { return list_states() == std::vector{QueuedJob::RUNNING}; },
                              1min, 10ms));
  fs::rename(card / "reader", drive.get_path() / "ejected");
  laptop.host.is_online = true;
  world.run_for(5min);
  EXPECT_EQ(read_job(1).file_count(), 1);
  fs::rename(drive.get_path() / "ejected", card / "reader");
  world.run_for(1min);
  EXPECT_EQ(fetch_tree("Film/A001"), read_tree(card));
}

// Release 0.4.0 could record a file for a saved job whose upload lacks it.
TEST_F(WatchTest, SavesAnUnconfirmedFileButRestoresNoRemovedOne) {
  write_clip(card / "saved.mov", 1);
  write_clip(card / "removed.mov", 2);
  const int64_t id = add_watch();
  crash_daemon();
  const LinkPath location =
      *save_source({.paths = {card}, .project_path = "Film", .is_update = true}).location;
  ASSERT_TRUE(run_job(laptop, &Account::remove_entry, "Film/A001/removed.mov"));
  write_clip(card / "lost.mov", 3);
  ASSERT_TRUE(
      store->offer_files(id, world.run_task(list_watched_files(loop, card, {}))->files, 0, 0));
  ASSERT_TRUE(store->modify_job(1, [&](QueuedJob& job) {
    job.set_state(QueuedJob::SAVED);
    job.set_link(location.link.to_text());
    job.set_path(location.path);
  }));
  start_queue();
  start_watcher();
  world.run_for(2min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::SAVED, QueuedJob::SAVED));
  EXPECT_THAT(fetch_tree("Film/A001"), ElementsAre(Key("lost.mov"), Key("saved.mov")));
}

TEST_F(WatchTest, UnaffordableFileHoldsUpNoOthers) {
  set_balance(4000);
  write_clip(card / "large.mov", 1, 50 * kMiB);
  write_clip(card / "early.mov", 2);
  add_watch();
  start_watcher();
  world.run_for(2min);
  EXPECT_THAT(get_watch_error(), HasSubstr("a deposit is needed"));
  write_clip(card / "late.mov", 3);
  world.run_for(2min);
  EXPECT_THAT(fetch_tree("Film/A001"), ElementsAre(Key("early.mov"), Key("late.mov")));
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::SAVED, QueuedJob::SAVED, QueuedJob::WAITING));
  fs::remove(card / "large.mov");
  world.run_for(20s);
  EXPECT_EQ(read_job(3).state(), QueuedJob::CANCELLED);
}

TEST_F(WatchTest, FileAboveTheLimitHoldsUpNoOthers) {
  write_clip(card / "large.mov", 1, 30 * kMiB);
  write_clip(card / "small.mov", 2);
  wire::UploadOptions options;
  options.set_max_total(2000);
  add_watch(options);
  start_watcher();
  world.run_for(2min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::SAVED, QueuedJob::FAILED));
  EXPECT_THAT(fetch_tree("Film/A001"), ElementsAre(Key("small.mov")));
}

TEST_F(WatchTest, FilesThatExceedTheLimitOnlyTogetherAreNotDivided) {
  for (const int index : {1, 2, 3}) write_clip(card / std::to_string(index), index, 9 * kMiB);
  wire::UploadOptions options;
  options.set_max_total(2000);
  add_watch(options);
  start_watcher();
  world.run_for(2min);
  EXPECT_THAT(list_states(), ElementsAre(QueuedJob::FAILED));
  EXPECT_EQ(fetch_spent_amount(), Amount());
}

TEST_F(WatchTest, RecoveryKitHoldsUpNoOthers) {
  write_clip(card / "clip.mov", 1, 100'000);
  ASSERT_TRUE(home.write_kit_copy(card / "kit.txt"));
  add_watch();
  start_watcher();
  world.run_for(2min);
  EXPECT_THAT(fetch_tree("Film/A001"), ElementsAre(Key("clip.mov")));
  EXPECT_THAT(get_watch_error(), HasSubstr("kit.txt"));
}

TEST_F(WatchTest, FileThatNoUploadCanSaveHoldsUpNoOthers) {
  fs::path directory = card;
  for (size_t depth = 0; depth < kMaxSourceDepth; ++depth) directory /= "d";
  write_clip(directory / "deep.mov", 1, 2000);
  write_clip(card / "smaller.mov", 2, 1000);
  write_clip(card / "larger.mov", 3, 3000);
  add_watch();
  start_watcher();
  world.run_for(5min);
  EXPECT_THAT(fetch_tree("Film/A001"), ElementsAre(Key("larger.mov"), Key("smaller.mov")));
  EXPECT_THAT(get_watch_error(), HasSubstr("directory levels"));
}

}  // namespace
}  // namespace larkspur
