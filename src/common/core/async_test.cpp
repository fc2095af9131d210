#include "common/core/async.hpp"

#include <gmock/gmock.h>

#include <map>

#include "common/core/random.hpp"
#include "common/core/semaphore.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur {
namespace {

using testing::ElementsAre;

Task<Result<int>> return_after(EventLoop& loop, Duration delay, int value) {
  co_await sleep_for(loop, delay);
  co_return value;
}

Task<> hold_permit(EventLoop& loop, Semaphore& semaphore, int unit_count, std::vector<int>& order) {
  const auto permit = co_await semaphore.acquire(unit_count);
  order.push_back(unit_count);
  co_await sleep_for(loop, 1s);
}

TEST(Async, TimeoutCancelsOnlyASlowTask) {
  VirtualLoop loop;
  EXPECT_EQ(loop.run_task(run_with_timeout(loop, 2s, return_after(loop, 1s, 7))), 7);
  const auto result = loop.run_task(run_with_timeout(loop, 2s, return_after(loop, 9s, 7)));
  EXPECT_EQ(result.error().code, ErrorCode::kTimeout);
  EXPECT_EQ(loop.get_time(), TimePoint(3s));
  loop.run_for(1min);
}

TEST(Async, RaceReturnsTheFirstFinisherOfOneLoopTurn) {
  VirtualLoop loop;
  EXPECT_EQ(loop.run_task(race(loop, return_after(loop, 1s, 1), return_after(loop, 1s, 2))), 1);
}

TEST(Async, RaceCancelsTheSlowerTask) {
  VirtualLoop loop;
  bool has_finished = false;
  const auto finish_late = [](EventLoop& event_loop, bool& is_done) -> Task<Result<int>> {
    co_await sleep_for(event_loop, 2s);
    is_done = true;
    co_return 1;
  };
  EXPECT_EQ(loop.run_task(race(loop, finish_late(loop, has_finished), return_after(loop, 1s, 2))),
            2);
  EXPECT_EQ(loop.get_time(), TimePoint(1s));
  loop.run_for(1min);
  EXPECT_FALSE(has_finished);
}

TEST(Async, GatherRunsConcurrentlyAndKeepsOrder) {
  VirtualLoop loop;
  std::vector<Task<Result<int>>> tasks;
  for (const int value : {3, 1, 2}) tasks.push_back(return_after(loop, value * 1s, value));
  EXPECT_THAT(loop.run_task(gather(loop, std::move(tasks))), ElementsAre(3, 1, 2));
  EXPECT_EQ(loop.get_time(), TimePoint(3s));
}

TEST(Async, OffloadedWorkOutlivesACancelledCaller) {
  VirtualLoop loop;
  int call_count = 0;
  run_offloaded(loop, WorkKind::kCompute, [&] { return ++call_count; }).start();
  EXPECT_EQ(loop.run_task(run_offloaded(loop, WorkKind::kCompute, [&] { return ++call_count; })),
            2);
}

TEST(Semaphore, SmallRequestDoesNotPassAQueuedLargeOne) {
  VirtualLoop loop;
  Semaphore semaphore(loop, 4);
  std::vector<int> order;
  TaskScope scope(loop);
  for (const int count : {3, 9, 1}) scope.spawn(hold_permit(loop, semaphore, count, order));
  loop.run_task(scope.wait_for_all());
  EXPECT_THAT(order, ElementsAre(3, 9, 1));
  EXPECT_EQ(loop.get_time(), TimePoint(3s));
}

TEST(Semaphore, CancellationReleasesPermitsAndWaiters) {
  VirtualLoop loop;
  Semaphore semaphore(loop, 1);
  std::vector<int> order;
  TaskScope scope(loop);
  for (int index = 0; index < 3; ++index) scope.spawn(hold_permit(loop, semaphore, 1, order));
  loop.run_for(1ms);
  EXPECT_EQ(semaphore.get_waiter_count(), 2);
  scope.cancel_all();
  loop.run_for(1min);
  EXPECT_THAT(order, ElementsAre(1));
  EXPECT_TRUE(semaphore.try_acquire());
}

TEST(TimerQueue, MatchesAnOrderedMap) {
  SeededRandom random(1);
  TimerQueue queue;
  std::map<std::pair<TimePoint, int>, TimerId> expected;
  int fired_index = -1;
  for (int index = 0; index < 5000; ++index) {
    const TimePoint deadline(Duration(random.generate_below(100)));
    expected[{deadline, index}] = queue.add_timer(deadline, [&, index] { fired_index = index; });
    if (index % 3 != 0) continue;
    const auto victim =
        std::next(expected.begin(), static_cast<long>(random.generate_below(expected.size())));
    queue.cancel_timer(victim->second);
    queue.cancel_timer(victim->second);
    expected.erase(victim);
  }
  for (const auto& [key, id] : expected) {
    ASSERT_EQ(queue.get_next_deadline(), key.first);
    queue.pop_callback()();
    ASSERT_EQ(fired_index, key.second);
  }
  EXPECT_FALSE(queue.get_next_deadline());
}

}  // namespace
}  // namespace larkspur
