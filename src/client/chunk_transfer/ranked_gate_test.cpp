#include "client/chunk_transfer/ranked_gate.hpp"

#include <gmock/gmock.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::chunk_transfer {
namespace {

class RankedGateTest : public testing::Test {
 protected:
  RankedGateTest() {
    for (size_t index = 0; index < ranks.size(); ++index)
      tasks.emplace_back(record_acquisition(index)).start();
  }

  Task<> record_acquisition(size_t index) {
    const auto permit = co_await gate.acquire_permit([&] { return ranks[index]; });
    order.push_back(index);
  }

  VirtualLoop loop;
  Semaphore semaphore{loop, 1};
  RankedGate gate{loop, semaphore};
  Semaphore::Permit first_permit = semaphore.overcommit_unit();
  std::vector<size_t> ranks = {9, 5, 5, 1, 7};
  std::vector<size_t> order;
  std::vector<Task<>> tasks;
};

TEST_F(RankedGateTest, OrdersByCurrentRankAndThenByArrival) {
  ranks[4] = 0;
  first_permit = {};
  loop.run_for(1s);
  EXPECT_THAT(order, testing::ElementsAre(0, 4, 3, 1, 2));
}

TEST_F(RankedGateTest, ASelectedWaiterThatIsCancelledSelectsTheNext) {
  tasks[0] = {};
  tasks[3] = {};
  first_permit = {};
  loop.run_for(1s);
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 4));
}

}  // namespace
}  // namespace larkspur::chunk_transfer
