#include "node/app/reported_status.hpp"

#include <gtest/gtest.h>

#include "node/app/status_report.hpp"

namespace larkspur::node_app {
namespace {

NodeStatus make_status() {
  auto record = std::make_shared<NodeRecord>();
  record->state = NodeState::kSyncing;
  return {.record = std::move(record), .state_reason = "catching up"};
}

TEST(ReportedStatusTest, NodeWithALogIsAReplicaUntilTheLedgerDeniesIt) {
  ProcessStatus process;
  const auto is_replica = [&] {
    return ReportedStatus::from_json(format_status(make_status(), process))->is_log_replica;
  };
  EXPECT_FALSE(is_replica());
  process.log_bytes = 4096;
  EXPECT_TRUE(is_replica());
  process.earnings.emplace();
  EXPECT_TRUE(is_replica());
  process.earnings->is_log_replica = false;
  EXPECT_FALSE(is_replica());
  process.log_bytes = 0;
  process.earnings->is_log_replica = true;
  EXPECT_TRUE(is_replica());
}

TEST(ReportedStatusTest, ReadsWhatTheNodeWrites) {
  NodeStatus status = make_status();
  ProcessStatus process{.uptime = 90s};
  auto reported = ReportedStatus::from_json(format_status(status, process));
  ASSERT_TRUE(reported);
  EXPECT_EQ(reported->state, NodeState::kSyncing);
  EXPECT_EQ(reported->state_reason, "catching up");
  EXPECT_EQ(reported->uptime, 90s);
  EXPECT_FALSE(reported->earnings);

  process.earnings = {.earned_amount{7}, .passed_audit_count = 2, .failed_audit_count = 1};
  status.replication.backlog_duration = 5s;
  reported = ReportedStatus::from_json(format_status(status, process));
  ASSERT_TRUE(reported && reported->earnings);
  EXPECT_EQ(reported->earnings->earned_amount, Amount{7});
  EXPECT_EQ(reported->earnings->failed_audit_count, 1);
  EXPECT_EQ(reported->repair_backlog_duration, 5s);
}

TEST(ReportedStatusTest, RefusesThePageOfAnotherProgram) {
  EXPECT_FALSE(ReportedStatus::from_json(Json::parse("<html>", nullptr, false)));
  EXPECT_FALSE(ReportedStatus::from_json({{"state", "active"}}));
  for (const char* name : {"state", "peer_count"}) {
    Json json = format_status(make_status(), {});
    json[name] = "many";
    EXPECT_FALSE(ReportedStatus::from_json(json)) << name;
  }
}

}  // namespace
}  // namespace larkspur::node_app
