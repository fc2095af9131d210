#include "client/transfer_window.hpp"

#include <gtest/gtest.h>

#include "core/task_scope.hpp"
#include "core/virtual_loop.hpp"

namespace larkspur::client {
namespace {

// Endless transfers over a link that they share equally.
class TransferWindowTest : public testing::Test {
 protected:
  TransferWindowTest() {
    for (int index = 0; index < 300; ++index) transfers.spawn(run_transfers());
  }

  Task<> run_transfers() {
    while (true) {
      const Semaphore::Permit slot = co_await window.acquire_slot(false);
      const Duration duration = std::max(
          path_duration, from_seconds(static_cast<double>(window.get_limit()) / chunks_per_second));
      co_await sleep_for(loop, duration);
      window.record_success(duration);
    }
  }

  Duration path_duration = 500ms;
  double chunks_per_second = 12;
  VirtualLoop loop;
  TransferWindow window{loop};
  TaskScope transfers{loop};
};

TEST_F(TransferWindowTest, SettlesAtTwoSecondsOfTheLink) {
  loop.run_for(1min);
  EXPECT_NEAR(window.get_limit(), 24, 6);
}

TEST_F(TransferWindowTest, FillsTheLinkOfALongPath) {
  path_duration = 5s;
  loop.run_for(2min);
  EXPECT_GE(window.get_limit(), 60);
}

TEST_F(TransferWindowTest, ReturnsToItsSizeAfterAStall) {
  path_duration = 8s;
  loop.run_for(25s);
  path_duration = 500ms;
  loop.run_for(30s);
  EXPECT_LE(window.get_limit(), 48);
}

}  // namespace
}  // namespace larkspur::client
