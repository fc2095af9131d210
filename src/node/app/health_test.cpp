#include "node/app/health.hpp"

#include <gmock/gmock.h>

namespace larkspur::node_app {
namespace {

using testing::ElementsAre;

class HealthTest : public testing::Test {
 protected:
  HealthTest() { status.usage.capacity_bytes = 1 << 30; }

  std::vector<std::string> list_problems() const {
    std::vector<std::string> problems;
    for (const Finding& finding : assess_health(status)) {
      if (finding.status == FindingStatus::kOk) continue;
      problems.push_back(fmt::format("{} {}", finding.check, finding.get_status_name()));
    }
    return problems;
  }

  ReportedStatus status{
      .state = NodeState::kActive, .position_count = 16, .peer_count = 9, .earnings = Earnings{}};
};

TEST_F(HealthTest, AnActiveNodeWithoutPeersOrLedgerIsNotHealthy) {
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  status.peer_count = 0;
  status.earnings.reset();
  EXPECT_THAT(list_problems(), ElementsAre("reachability failed", "ledger warning"));
}

TEST_F(HealthTest, ANodeThatCannotEarnFailsUnlessItIsCatchingUp) {
  status.position_count = 0;
  EXPECT_THAT(list_problems(), ElementsAre("state failed"));
  status.syncing_position_count = 16;
  EXPECT_THAT(list_problems(), ElementsAre("state warning"));
  status.is_leaving = true;
  status.earnings->is_revoked = true;
  EXPECT_THAT(list_problems(), ElementsAre("state failed", "ledger failed"));
}

TEST_F(HealthTest, OutageIsAFailedDiskButNeitherACatchUpNorAHandoffNorASilentLedger) {
  status.earnings.reset();
  status.position_count = 0;
  status.syncing_position_count = 16;
  EXPECT_FALSE(find_outage(status));
  status.is_leaving = true;
  EXPECT_FALSE(find_outage(status));
  status.is_safe_to_switch_off = true;
  EXPECT_EQ(find_outage(status).value().check, "state");
  status.has_disk_failed = true;
  EXPECT_EQ(find_outage(status).value().check, "disk");
}

TEST_F(HealthTest, AFullNodeWithoutActivePositionFails) {
  status.usage.stored_bytes = status.usage.capacity_bytes - 1;
  status.syncing_position_count = 1;
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  status.position_count = 0;
  EXPECT_THAT(list_problems(), ElementsAre("state failed"));
}

TEST_F(HealthTest, ANodeWhoseCatchUpHasStalledFails) {
  status.is_fetching_stalled = true;
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  status.syncing_position_count = 16;
  EXPECT_THAT(list_problems(), ElementsAre("state failed"));
}

TEST_F(HealthTest, ExhaustedTrafficLimitIsNotAttributedToConnectionOrLedger) {
  status.monthly_traffic_limit = status.monthly_traffic_bytes = 100;
  status.syncing_position_count = 16;
  status.is_fetching_stalled = true;
  status.earnings.reset();
  EXPECT_THAT(list_problems(), ElementsAre("reachability failed"));
}

TEST_F(HealthTest, SaysHowToGetBbrWithoutRaisingAnAlert) {
  const auto has_advice =
      testing::Contains(testing::Field(&Finding::message, testing::HasSubstr("modprobe tcp_bbr")));
  EXPECT_THAT(assess_health(status), testing::Not(has_advice));
  status.has_bbr = false;
  EXPECT_THAT(assess_health(status), has_advice);
  EXPECT_THAT(list_problems(), testing::IsEmpty());
}

TEST_F(HealthTest, ANodeWithOneWayAdmissionFails) {
  status.has_one_way_admission = true;
  EXPECT_THAT(list_problems(), ElementsAre("reachability failed"));
}

TEST_F(HealthTest, ReportsPacingFailedAuditsAndASuspension) {
  status.is_paced = true;
  status.earnings->failed_audit_count = 5;
  EXPECT_THAT(list_problems(), ElementsAre("traffic warning", "ledger warning"));
  status.earnings->suspension_reason = "failed audits";
  EXPECT_THAT(list_problems(), ElementsAre("traffic warning", "ledger failed"));
}

}  // namespace
}  // namespace larkspur::node_app
