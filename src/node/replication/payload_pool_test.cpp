#include "node/replication/payload_pool.hpp"

#include <gtest/gtest.h>

#include "common/core/payload.hpp"
#include "common/core/task_scope.hpp"
#include "testing/support/virtual_loop.hpp"

namespace larkspur::replication {
namespace {

constexpr std::array kClasses{PayloadClass::kCoordinatorWrite, PayloadClass::kReplicaWrite,
                              PayloadClass::kRepairWrite,      PayloadClass::kClientRead,
                              PayloadClass::kUrgentRead,       PayloadClass::kBackgroundRead,
                              PayloadClass::kPossession,       PayloadClass::kForward};

class PayloadPoolTest : public ::testing::Test {
 protected:
  std::vector<PayloadPool::PermitPtr> fill_class(PayloadClass payload_class) {
    std::vector<PayloadPool::PermitPtr> permits;
    while (auto permit = pool.try_acquire(payload_class, {}, kMiB)) permits.push_back(permit);
    return permits;
  }

  Task<> repeat_transfers(PublicKey peer, Duration duration, int& transfer_count) {
    while (true) {
      const auto permit = co_await pool.acquire(PayloadClass::kClientRead, peer, kMiB);
      co_await sleep_for(loop, duration);
      transfer_count += permit ? 1 : 0;
    }
  }

  VirtualLoop loop;
  PayloadPool pool{loop};
};

TEST_F(PayloadPoolTest, EveryClassKeepsAShareWithinTheCapacity) {
  for (int round = 0; round < 10; ++round) {
    for (const PayloadClass payload_class : kClasses) fill_class(payload_class);
  }
  std::vector<std::vector<PayloadPool::PermitPtr>> permits;
  for (const PayloadClass payload_class : kClasses) {
    permits.push_back(fill_class(payload_class));
    EXPECT_FALSE(permits.back().empty());
  }
  EXPECT_EQ(pool.get_used_bytes(), PayloadPool::kCapacity);
}

TEST_F(PayloadPoolTest, FollowsItsBudgetAndKeepsAShareForEveryClass) {
  uint64_t budget = 0;
  pool = PayloadPool(loop, [&] { return budget; });
  for (const uint64_t capacity : {31 * kMiB, PayloadPool::kMinCapacity}) {
    budget = capacity == PayloadPool::kMinCapacity ? 0 : capacity;
    for (int round = 0; round < 10; ++round) {
      for (const PayloadClass payload_class : kClasses) fill_class(payload_class);
    }
    std::vector<std::vector<PayloadPool::PermitPtr>> permits;
    for (const PayloadClass payload_class : kClasses)
      EXPECT_FALSE(permits.emplace_back(fill_class(payload_class)).empty());
    EXPECT_EQ(pool.get_used_bytes(), capacity);
  }
}

TEST_F(PayloadPoolTest, UploadsBorrowTheIdleShareOfRepairUntilRepairNeedsIt) {
  for (int round = 0; round < 10; ++round) fill_class(PayloadClass::kRepairWrite);
  auto uploads = fill_class(PayloadClass::kCoordinatorWrite);
  EXPECT_GE(uploads.size(), 18);
  std::ranges::move(fill_class(PayloadClass::kReplicaWrite),
                    std::inserter(uploads, uploads.begin()));
  EXPECT_GE(uploads.size(), 28);
  auto repairs = fill_class(PayloadClass::kRepairWrite);
  EXPECT_GE(repairs.size(), 3);
  while (repairs.size() < 17) {
    uploads.pop_back();
    EXPECT_EQ(pool.count_free_bytes(PayloadClass::kCoordinatorWrite), 0);
    ASSERT_TRUE(repairs.emplace_back(pool.try_acquire(PayloadClass::kRepairWrite, {}, kMiB)));
  }
}

TEST_F(PayloadPoolTest, TwoSlowReceiversCannotIdleALinkThatWasRecentlyFast) {
  EXPECT_EQ(fill_class(PayloadClass::kUrgentRead).size(), 2);
  for (int round = 0; round < 10; ++round) fill_class(PayloadClass::kUrgentRead);
  loop.run_for(1min);
  auto permits = fill_class(PayloadClass::kUrgentRead);
  EXPECT_EQ(permits.size(), 5);
  loop.run_for(10min);
  permits.clear();
  EXPECT_EQ(fill_class(PayloadClass::kUrgentRead).size(), 2);
}

TEST_F(PayloadPoolTest, AnswersBusyAfterABoundedWait) {
  const auto permits = fill_class(PayloadClass::kClientRead);
  const Error error = loop.run_task(pool.acquire(PayloadClass::kClientRead, {}, kMiB)).error();
  EXPECT_EQ(error.code, ErrorCode::kBusy);
  EXPECT_GT(error.retry_delay, 0s);
  EXPECT_EQ(loop.get_time().time_since_epoch(), PayloadPool::kMaxWait);
}

TEST_F(PayloadPoolTest, TheLimitFollowsTheThroughput) {
  const size_t idle_limit = fill_class(PayloadClass::kClientRead).size();
  for (int round = 0; round < 5; ++round) fill_class(PayloadClass::kClientRead);
  EXPECT_GT(fill_class(PayloadClass::kClientRead).size(), 3 * idle_limit);
  loop.run_for(60s);
  EXPECT_EQ(fill_class(PayloadClass::kClientRead).size(), idle_limit);
}

TEST_F(PayloadPoolTest, AStoppedClientDoesNotShutOthersOut) {
  for (const PayloadClass payload_class :
       {PayloadClass::kCoordinatorWrite, PayloadClass::kClientRead, PayloadClass::kTransit}) {
    // The first round meets the idle limit of the class, the second that of the memory.
    for (const int warm_up_count : {0, 10}) {
      for (int round = 0; round < warm_up_count; ++round) fill_class(payload_class);
      const auto stalled_permits = fill_class(payload_class);
      EXPECT_TRUE(pool.try_acquire(payload_class, {{1}}, kMiB));
    }
  }
}

TEST_F(PayloadPoolTest, TheUploadLimitCountsOnlyArrivingChunks) {
  pool.set_upload_limit(2 * kMiB);
  const auto permits = fill_class(PayloadClass::kCoordinatorWrite);
  ASSERT_EQ(permits.size(), 2);
  pool.finish_arrival(*permits[0]);
  EXPECT_EQ(pool.count_free_bytes(PayloadClass::kCoordinatorWrite), kMiB);
  EXPECT_EQ(pool.get_used_bytes(), 2 * kMiB);
  // Without room in the backlog, a second client gets no exception either.
  pool.set_upload_limit(0);
  EXPECT_FALSE(pool.try_acquire(PayloadClass::kCoordinatorWrite, {{1}}, kMiB));
}

TEST_F(PayloadPoolTest, ChunksThatArriveBesideOneClientStayWithinTheCapacity) {
  auto permits = fill_class(PayloadClass::kCoordinatorWrite);
  while (auto permit = pool.try_acquire(PayloadClass::kCoordinatorWrite, {{1}}, kMiB)) {
    pool.finish_arrival(*permit);
    permits.push_back(permit);
    ASSERT_LE(pool.get_used_bytes(), PayloadPool::kCapacity);
  }
}

TEST_F(PayloadPoolTest, AFloodingPeerGetsNoMoreThanOthers) {
  std::array<int, 4> transfer_counts{};
  TaskScope tasks(loop);
  for (unsigned char peer = 0; peer < 4; ++peer) {
    for (int index = 0; index < (peer == 0 ? 500 : 8); ++index) {
      tasks.spawn(repeat_transfers({{peer}}, 500ms + 1ms * index, transfer_counts[peer]));
    }
  }
  loop.run_for(120s);
  EXPECT_LT(transfer_counts[0], 1.4 * transfer_counts[3]);
}

TEST_F(PayloadPoolTest, WaitingClientsDoNotKeepRepairFromWaiting) {
  const auto client_permits = fill_class(PayloadClass::kClientRead);
  auto repair_permits = fill_class(PayloadClass::kUrgentRead);
  int transfer_count = 0;
  TaskScope tasks(loop);
  for (unsigned char peer = 0; peer < 8; ++peer) {
    for (int index = 0; index < 64; ++index)
      tasks.spawn(repeat_transfers({{peer}}, 1min, transfer_count));
  }
  loop.run_for(100ms);
  auto repair = pool.acquire(PayloadClass::kUrgentRead, {{9}}, kMiB);
  repair.start();
  EXPECT_FALSE(repair.is_done());
  repair_permits.clear();
  loop.run_for(100ms);
  EXPECT_TRUE(repair.is_done());
}

TEST_F(PayloadPoolTest, TheLowestRankIsServedFirst) {
  auto permits = fill_class(PayloadClass::kUrgentRead);
  auto common = pool.acquire(PayloadClass::kUrgentRead, {{1}}, kMiB, 4);
  auto rare = pool.acquire(PayloadClass::kUrgentRead, {{2}}, kMiB, 1);
  common.start();
  rare.start();
  permits.pop_back();
  loop.run_for(1s);
  EXPECT_TRUE(rare.is_done());
  EXPECT_FALSE(common.is_done());
}

TEST_F(PayloadPoolTest, APermitLivesAsLongAsAnyCopyOfItsPayload) {
  Payload payload = Payload::copy_from("a").attach_resource(
      pool.try_acquire(PayloadClass::kClientRead, {}, kMiB));
  Payload copy = std::exchange(payload, {});
  EXPECT_EQ(pool.get_used_bytes(), kMiB);
  copy = {};
  EXPECT_EQ(pool.get_used_bytes(), 0);
}

TEST_F(PayloadPoolTest, PreemptionSparesTheOldestSlowPayloads) {
  std::vector<PayloadPool::PermitPtr> permits;
  while (auto permit = pool.try_acquire(PayloadClass::kCoordinatorWrite,
                                        PublicKey{{0, static_cast<uint8_t>(permits.size())}}, kMiB))
    permits.push_back(permit);
  std::vector<Task<>> preemptions;
  for (const auto& permit : permits) {
    preemptions.push_back(pool.wait_for_preemption(*permit));
    preemptions.back().start();
  }
  loop.run_for(1min);
  for (int attempt_index = 0; attempt_index < 10; ++attempt_index)
    EXPECT_FALSE(
        loop.run_task(pool.acquire(PayloadClass::kCoordinatorWrite, PublicKey{{1}}, kMiB)));
  EXPECT_FALSE(preemptions.front().is_done());
  EXPECT_TRUE(preemptions.back().is_done());
}

}  // namespace
}  // namespace larkspur::replication
