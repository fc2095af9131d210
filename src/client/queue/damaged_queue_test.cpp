#include <gtest/gtest.h>

#include "client/queue/queue_store.hpp"
#include "testing/support/temporary_directory.hpp"

namespace larkspur {
namespace {

TEST(DamagedQueueTest, JobWithUnknownStateIsCorruptData) {
  const TemporaryDirectory home;
  const auto store = QueueStore::open(Home::locate(home.get_path()).value()).value();
  QueuedJob job;
  job.set_state(static_cast<QueuedJob::State>(QueuedJob::State_MAX + 1));
  const Result<QueuedJob> stored = store->read_job(store->add_job(job).value().id());
  ASSERT_FALSE(stored);
  EXPECT_EQ(stored.error().code, ErrorCode::kCorruptData);
}

TEST(DamagedQueueTest, WatchWithOverflowingDurationIsCorruptData) {
  const TemporaryDirectory home;
  const auto store = QueueStore::open(Home::locate(home.get_path()).value()).value();
  wire::Watch watch;
  watch.set_settle_duration_ms(INT64_MAX);
  store->add_watch(watch, 0).value();
  const auto watches = store->list_watches();
  ASSERT_FALSE(watches);
  EXPECT_EQ(watches.error().code, ErrorCode::kCorruptData);
}

}  // namespace
}  // namespace larkspur
