#include "node/placement/section_history.hpp"

#include <gtest/gtest.h>

#include "node/placement/section_fixture.hpp"

namespace larkspur::placement {
namespace {

class SectionHistoryTest : public testing::Test {
 protected:
  SectionHistoryTest() {
    section.update_view();
    section.update_view(1h);
  }

  size_t count_nodes(Presence presence, Duration elapsed_time = 1s) {
    return std::ranges::count(section.update_view(elapsed_time)->nodes, presence,
                              &SectionNode::presence);
  }

  size_t count_lost_nodes(Duration elapsed_time) {
    return std::ranges::count(section.update_view(elapsed_time)->nodes, true,
                              &SectionNode::is_lost);
  }

  TestSection section{100};
};

TEST_F(SectionHistoryTest, AFailedNodeIsReplacedAtOnceRefilledAfterAnHourAndForgottenAfterDays) {
  section.records.resize(75);
  EXPECT_EQ(count_nodes(Presence::kRecentlyAbsent), 25);
  EXPECT_EQ(count_nodes(Presence::kAbsent, 1h), 25);
  EXPECT_EQ(section.history.get_expiry_time(), section.time + kMaxAbsence - 1h);
  EXPECT_EQ(section.update_view(kMaxAbsence - 1h)->nodes.size(), 75);
}

TEST_F(SectionHistoryTest, HalfOfTheNodesAreAwaitedAndIsolateForBoundedTimes) {
  section.records.resize(50);
  EXPECT_EQ(count_nodes(Presence::kAwaited), 50);
  EXPECT_EQ(count_nodes(Presence::kAwaited, kReturnTimeout), 0);
  EXPECT_EQ(count_lost_nodes(0s), 50);
  EXPECT_EQ(count_lost_nodes(kIsolationTimeout - kReturnTimeout), 0);
}

TEST_F(SectionHistoryTest, ANodeThatSignsItsWithdrawalIsNotLostEvenIfThatArrivesLate) {
  const NodeId early_id = section.records[99]->id;
  const NodeId late_id = section.records[98]->id;
  section.records.resize(97);
  section.withdrawn_ids = {early_id};
  EXPECT_EQ(count_lost_nodes(1s), 2);
  section.withdrawn_ids = {late_id};
  EXPECT_EQ(count_lost_nodes(1s), 1);
}

TEST_F(SectionHistoryTest, FewerNodesAreAwaitedOnlyWhileSomeReturn) {
  const RecordPtr last = section.records.back();
  section.records.resize(75);
  section.update_view();
  section.records.push_back(last);
  EXPECT_EQ(count_nodes(Presence::kAwaited), 24);
  EXPECT_EQ(count_nodes(Presence::kAwaited, 1min), 0);
}

TEST_F(SectionHistoryTest, ARestartedNodeAwaitsTheNodesThatItRemembers) {
  section.records.resize(90);
  section.update_view();
  section.update_view(2h);
  section.records.resize(60);
  section.update_view();
  const std::vector<RememberedNode> nodes = section.history.list_remembered_nodes(section.time);
  section.history = {};
  section.history.restore_nodes(nodes);
  section.records.resize(1);
  section.set_bands(0, {.syncing_mask = 0xffff});
  EXPECT_EQ(count_nodes(Presence::kAwaited, 10h), 89);
  EXPECT_EQ(count_nodes(Presence::kAbsent), 10);
  EXPECT_EQ(count_nodes(Presence::kReturning), 1);
}

TEST_F(SectionHistoryTest, AJoinerThatWasNeverActiveIsNotRemembered) {
  section.add_node({.syncing_mask = 0xffff});
  section.update_view();
  section.records.pop_back();
  EXPECT_EQ(section.update_view()->nodes.size(), 100);
}

}  // namespace
}  // namespace larkspur::placement
