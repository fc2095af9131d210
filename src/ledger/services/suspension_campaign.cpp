#include "ledger/services/suspension_fixture.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kHonestCount = 10;

class SuspensionCampaign : public SuspensionFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  SuspensionCampaign() : SuspensionFixture(24h, GetParam()) {}

  // Nodes 1 to 3 are off for 10 hours a day, in three time zones.
  void run_hour(size_t hour) {
    for (size_t index = 1; index <= 3; ++index) {
      const bool is_night = (hour + 8 * index) % 24 < 10;
      if (is_night && hosts[index].get_node() != nullptr) hosts[index].kill_node();
      if (!is_night && hosts[index].get_node() == nullptr) hosts[index].start_node();
    }
    world.run_for(1h);
  }
};

TEST_P(SuspensionCampaign, OnlyStoringEarnsOverThirtyDays) {
  start_standby_dropper();
  upload_file("clip", 120);
  start_dishonest_node(dishonest::Behavior::kReceiptWithoutStoring);
  start_dishonest_node(dishonest::Behavior::kEndlessBusy);
  std::map<size_t, size_t> suspension_hours;
  for (size_t hour = 1; hour <= size_t{30} * 24; ++hour) {
    run_hour(hour);
    for (const size_t index : list_suspended_indexes()) {
      if (!suspension_hours.emplace(index, hour).second) continue;
      fmt::print(stderr, "node {} is suspended in hour {}\n", index, hour);
      EXPECT_GE(index, kHonestCount);
      EXPECT_LE(hour, 72);
    }
  }
  EXPECT_EQ(count_sanctions(), 3);
  int64_t honest_total = 0;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const auto earnings = get_earnings(hosts[index]);
    fmt::print(stderr, "node {} earned {}, passed {} audits and failed {}\n", index,
               earnings.earned_amount(), earnings.passed_audit_count(),
               earnings.failed_audit_count());
    if (index < kHonestCount) {
      honest_total += earnings.earned_amount();
    } else {
      EXPECT_LT(earnings.earned_amount(), honest_total / kHonestCount / 10);
    }
  }
}

// At year one a node gets about 530 chunks a night, and this one holds 7 of every 10.
TEST_P(SuspensionCampaign, SlowDiskOnDslWithNightsOffPassesItsAudits) {
  const auto earnings = run_slow_node(10, 760);
  fmt::print(stderr, "the slow node passed {} audits, failed {}, and earned {} against {}\n",
             earnings.passed_audit_count(), earnings.failed_audit_count(), earnings.earned_amount(),
             get_earnings(hosts.front()).earned_amount());
  EXPECT_GT(earnings.passed_audit_count(), 10 * earnings.failed_audit_count());
  EXPECT_EQ(count_sanctions(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SuspensionCampaign, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace larkspur::ledger
