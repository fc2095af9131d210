#include "node/membership/pending_siblings.hpp"

#include <gtest/gtest.h>

namespace larkspur::membership {
namespace {

RecordPtr make_record(uint64_t sequence) {
  NodeRecord record;
  record.sequence = sequence;
  return std::make_shared<const NodeRecord>(record);
}

TEST(PendingSiblingsTest, NeedsTwoDistinctReportersWithinTheLifetime) {
  PendingSiblings pending;
  const RecordPtr record = make_record(1);
  const TimePoint start_time;
  pending.add_report(record, 1, start_time, 1min);
  pending.add_report(record, 1, start_time, 1min);
  EXPECT_TRUE(pending.list_siblings(start_time).empty());
  pending.add_report(record, 2, start_time + 1min, 1min);
  EXPECT_TRUE(pending.list_siblings(start_time + 1min).empty());
  pending.add_report(record, 1, start_time + 1min, 1min);
  EXPECT_EQ(pending.list_siblings(start_time + 1min).size(), 1);
}

TEST(PendingSiblingsTest, OneReporterCannotKeepASiblingPending) {
  PendingSiblings pending;
  const RecordPtr record = make_record(1);
  TimePoint now;
  pending.add_report(record, std::nullopt, now, 1min);
  for (; now < TimePoint() + 2min; now += 10s) pending.add_report(record, 1, now, 1min);
  EXPECT_TRUE(pending.list_siblings(now).empty());
}

TEST(PendingSiblingsTest, FailedDialOfAnOldRecordKeepsTheNewOne) {
  PendingSiblings pending;
  EXPECT_FALSE(pending.add_report(make_record(1), std::nullopt, {}, 1min));
  EXPECT_TRUE(pending.add_report(make_record(2), 1, {}, 1min));
  pending.remove_sibling(*make_record(1));
  EXPECT_EQ(pending.list_siblings({}).size(), 1);
  pending.remove_sibling(*make_record(2));
  EXPECT_TRUE(pending.list_siblings({}).empty());
}

}  // namespace
}  // namespace larkspur::membership
