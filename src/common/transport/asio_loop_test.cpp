#include "common/transport/asio_loop.hpp"

#include <csignal>
#include <future>
#include <thread>

#include "common/transport/transport_fixture.hpp"

namespace larkspur::transport {
namespace {

using AsioLoopTest = TransportTest;

TEST_F(AsioLoopTest, FiresTimersInOrderExceptCancelledOnes) {
  std::string order;
  loop.schedule_timer(2ms, [&] { order += 'c'; });
  loop.schedule_timer(0s, [&] { order += 'a'; });
  loop.cancel_timer(loop.schedule_timer(0s, [&] { order += 'x'; }));
  loop.cancel_timer(loop.schedule_timer(1ms, [&] { order += 'y'; }));
  loop.schedule_timer(0s, [&] { order += 'b'; });
  EXPECT_EQ(order, "");
  run_for(3ms);
  EXPECT_EQ(order, "abc");
}

Task<> yield_forever(EventLoop& loop) {
  while (true) co_await sleep_for(loop, 0s);
}

TEST_F(AsioLoopTest, ServesSocketsWhileTaskKeepsYielding) {
  Task<> yielding = yield_forever(loop);
  yielding.start();
  const Peer server = start_peer();
  EXPECT_THAT(call(start_peer(), server.destination, kEcho), succeeds());
}

TEST_F(AsioLoopTest, ComputesWhileAllBlockingThreadsAreStalled) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  size_t completion_count = 0;
  for (int index = 0; index < 8; ++index) {
    loop.offload_work(
        WorkKind::kBlockingIo, [released] { released.wait(); }, [&] { ++completion_count; });
  }
  const auto get_thread_id = [] { return std::this_thread::get_id(); };
  EXPECT_NE(loop.run_task(run_offloaded(loop, WorkKind::kCompute, get_thread_id)), get_thread_id());
  release.set_value();
  EXPECT_TRUE(wait_until([&] { return completion_count == 8; }));
}

TEST_F(AsioLoopTest, RunsPostedCallbackOnLoopThread) {
  std::thread::id thread_id;
  const std::jthread thread([&] { loop.post([&] { thread_id = std::this_thread::get_id(); }); });
  EXPECT_TRUE(wait_until([&] { return thread_id == std::this_thread::get_id(); }));
}

TEST_F(AsioLoopTest, DeliversStopSignal) {
  loop.schedule_timer(1ms, [] { std::raise(SIGTERM); });
  EXPECT_EQ(loop.run_task(loop.wait_for_stop_signal()), SIGTERM);
}

TEST_F(AsioLoopTest, HandlesInputThatArrivedDuringPauseBeforeTimeout) {
  const Peer server = start_peer();
  const Peer client = start_peer();
  ASSERT_THAT(call(client, server.destination, kEcho), succeeds());
  auto task =
      run_with_timeout(loop, 10ms, client->call(server.destination, kEcho, {}, make_options(10ms)));
  task.start();
  std::this_thread::sleep_for(2s);
  EXPECT_THAT(finish_call(task), succeeds());
}

}  // namespace
}  // namespace larkspur::transport
