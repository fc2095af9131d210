#include "common/block_transfer/range_transfer.hpp"

#include <gtest/gtest.h>

#include "common/core/semaphore.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::block_transfer {
namespace {

class RangeTransferTest : public testing::Test {
 protected:
  static constexpr size_t kBlockCount = 16;

  // Sends its blocks one after another, and fails once it has sent `max_sent_count`.
  struct FakeFlow {
    Task<Result<>> send_block(size_t /*block_index*/) {
      const Semaphore::Permit permit = co_await turn.acquire();
      if (sent_count == max_sent_count) co_return make_error(ErrorCode::kConnectionFailed, "reset");
      co_await sleep_for(loop, block_duration);
      ++sent_count;
      co_return {};
    }

    EventLoop& loop;
    Duration block_duration;
    size_t max_sent_count = kBlockCount;
    size_t sent_count = 0;
    Semaphore turn{loop, 1};
  };

  // Adds each of `flows` when the transfer asks for another one. Returns the duration.
  Duration run_transfer(std::vector<FakeFlow*> flows) {
    loop.run_task(schedule_until_finished(std::move(flows)));
    return loop.get_time().time_since_epoch();
  }

  Task<> schedule_until_finished(std::vector<FakeFlow*> flows) {
    Condition changed(loop);
    RangeTransfer transfer(loop, changed);
    for (size_t index = 0; index < kBlockCount; ++index) transfer.add_block(index);
    for (auto next = flows.begin(); transfer.get_finished_count() < kBlockCount;
         transfer.schedule_blocks()) {
      if (next != flows.end() &&
          (transfer.get_flow_count() == 0 || transfer.needs_another_flow())) {
        transfer.add_flow(std::bind_front(&FakeFlow::send_block, *next++));
      } else {
        co_await changed.wait_for(kCheckInterval);
      }
    }
  }

  Task<Result<>> fail_after(Duration delay) {
    co_await sleep_for(loop, delay);
    co_return make_error(ErrorCode::kConnectionFailed, "reset");
  }

  VirtualLoop loop;
};

TEST_F(RangeTransferTest, AFastFlowGetsNoSecondOne) {
  FakeFlow first{loop, 30ms};
  FakeFlow second{loop, 30ms};
  EXPECT_EQ(run_transfer({&first, &second}), 480ms);
  EXPECT_EQ(second.sent_count, 0);
}

TEST_F(RangeTransferTest, UnequalFlowsShareTheBlocksByTheirRates) {
  FakeFlow slow{loop, 600ms};
  FakeFlow fast{loop, 200ms};
  EXPECT_LE(run_transfer({&slow, &fast}), 3s);
  EXPECT_EQ(slow.sent_count + fast.sent_count, kBlockCount);
}

TEST_F(RangeTransferTest, AFailedFlowReturnsABlockThatItHeldTwice) {
  Condition changed(loop);
  RangeTransfer transfer(loop, changed);
  transfer.add_block(0);
  transfer.add_flow([this](size_t /*block_index*/) { return fail_after(1s); });
  transfer.schedule_blocks();
  transfer.duplicate_block(0);
  std::ignore = loop.run_task(fail_after(2s));
  transfer.schedule_blocks();
  FakeFlow other{loop, 100ms};
  transfer.add_flow(std::bind_front(&FakeFlow::send_block, &other));
  transfer.schedule_blocks();
  std::ignore = loop.run_task(fail_after(1s));
  transfer.schedule_blocks();
  EXPECT_EQ(transfer.get_finished_count(), 1);
}

TEST_F(RangeTransferTest, TheLastBlockOfAStalledFlowIsDuplicated) {
  FakeFlow stalled{loop, 1h};
  FakeFlow other{loop, 100ms};
  EXPECT_LE(run_transfer({&stalled, &other}), 2s);
}

TEST_F(RangeTransferTest, OnAFullLinkNoBlockIsRequestedTwice) {
  FakeFlow slow{loop, 1s};
  FakeFlow fast{loop, 100ms};
  Condition changed(loop);
  RangeTransfer transfer(loop, changed);
  transfer.set_max_queue_length(3);
  transfer.allow_duplicates(false);
  for (size_t index = 0; index < kBlockCount; ++index) transfer.add_block(index);
  size_t request_count = 0;
  for (FakeFlow* flow : {&slow, &fast}) {
    transfer.add_flow([&, flow](size_t index) {
      ++request_count;
      return flow->send_block(index);
    });
    transfer.schedule_blocks();
  }
  for (; transfer.get_finished_count() < kBlockCount; transfer.schedule_blocks())
    std::ignore = loop.run_task(fail_after(kCheckInterval));
  EXPECT_EQ(request_count, kBlockCount);
  EXPECT_LE(slow.sent_count, 4);
}

TEST_F(RangeTransferTest, ANewFlowResumesAfterAFailure) {
  FakeFlow failing{loop, 10ms, 10};
  FakeFlow other{loop, 10ms};
  run_transfer({&failing, &other});
  EXPECT_EQ(other.sent_count, kBlockCount - 10);
}

}  // namespace
}  // namespace larkspur::block_transfer
