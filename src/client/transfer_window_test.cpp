#include "client/transfer_window.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "core/random.hpp"
#include "core/task_scope.hpp"
#include "testing/support/virtual_loop.hpp"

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
      const Duration duration =
          std::max(draw_path_duration(),
                   from_seconds(static_cast<double>(window.get_limit()) / chunks_per_second));
      co_await sleep_for(loop, duration);
      window.record_success(duration);
    }
  }

  // Is log-uniform between path_duration / path_spread and path_duration * path_spread.
  Duration draw_path_duration() {
    return from_seconds(to_seconds(path_duration) *
                        std::pow(path_spread, 2 * random.generate_fraction() - 1));
  }

  SeededRandom random{1};
  Duration path_duration = 500ms;
  double path_spread = 1;
  double chunks_per_second = 12;
  VirtualLoop loop;
  TransferWindow window{loop};
  TaskScope transfers{loop};
};

TEST_F(TransferWindowTest, SettlesAtTwoSecondsOfTheLink) {
  loop.run_for(1min);
  EXPECT_NEAR(window.get_limit(), 24, 6);
}

TEST_F(TransferWindowTest, KeepsAShorterQueueOnAFastLinkWithShortPaths) {
  chunks_per_second = 120;
  loop.run_for(1min);
  EXPECT_NEAR(window.get_limit(), 144, 20);
}

TEST_F(TransferWindowTest, FillsAFastLinkWithLongerPaths) {
  chunks_per_second = 120;
  path_duration = 1500ms;
  loop.run_for(1min);
  EXPECT_GE(window.get_limit(), 180);
}

TEST_F(TransferWindowTest, FillsTheLinkOfALongPath) {
  path_duration = 5s;
  loop.run_for(2min);
  EXPECT_GE(window.get_limit(), 60);
}

TEST_F(TransferWindowTest, StaysOpenWhenLossMakesTransfersSlowAndUneven) {
  path_duration = 2700ms;
  path_spread = 3;
  loop.run_for(2min);
  for (int second = 0; second < 300; ++second) {
    loop.run_for(1s);
    ASSERT_GE(window.get_limit(), 24) << "after " << second << " s";
  }
}

TEST_F(TransferWindowTest, StaysOpenWhenAllNodesBecomeSlow) {
  chunks_per_second = 120;
  loop.run_for(1min);
  path_duration = 2s;
  for (int second = 0; second < 120; ++second) {
    loop.run_for(1s);
    ASSERT_GE(window.get_limit(), 60) << "after " << second << " s";
  }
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
