#include "ledger/app/repair_forecast.hpp"

#include <gmock/gmock.h>

namespace larkspur::ledger_app {
namespace {

constexpr double kPaymentsPerDay = 40e12 / 7 / kMaxChunkSize;

// The network of the simulator's scenario year-five.
class RepairForecastTest : public testing::Test {
 protected:
  RepairForecastTest() {
    parameters.section_depth = 6;
    accounts.set_payments_per_day(kPaymentsPerDay);
    census.set_reachable_node_count(30'000);
    census.set_stored_chunk_count(1);
    census.set_stored_bytes(kMaxChunkSize);
    wire::SectionCensus& section = *census.add_sections();
    section.set_node_count(470);
    section.set_band_count(16'000);
    section.set_squared_band_count(1'300'000);
    section.set_measured_node_count(100);
    section.set_uplink_bytes_per_second(1'450'000'000);
  }

  RepairForecast forecast_on_day(double day) {
    accounts.mutable_totals()->set_payment_count(static_cast<int64_t>(day * kPaymentsPerDay));
    return forecast_repair(accounts, census, parameters).value();
  }

  NetworkParameters parameters = NetworkParameters::make_for_new_network();
  wire::BooksStatus accounts;
  wire::Census census;
};

TEST_F(RepairForecastTest, AdvisesAnExtraStandbyBeforeRepairPassesTenMinutes) {
  const double day = 365 + forecast_on_day(365).days_until_slow_repair;
  EXPECT_LT(day, 5 * 365);
  EXPECT_NEAR(forecast_on_day(day).storm_repair_s, 600, 2);
  EXPECT_EQ(forecast_on_day(day - 100).advice, "keep");
  EXPECT_THAT(forecast_on_day(day - 80).advice, testing::HasSubstr("extra_standby_count=1"));
  parameters.extra_standby_count = 1;
  EXPECT_EQ(forecast_on_day(5 * 365).advice, "keep");
}

TEST_F(RepairForecastTest, AdvisesFasterLinksAtTheMostStandbys) {
  parameters.extra_standby_count = 4;
  census.mutable_sections(0)->set_uplink_bytes_per_second(100'000);
  EXPECT_EQ(forecast_on_day(5 * 365).days_until_slow_repair, 0);
  EXPECT_THAT(forecast_on_day(5 * 365).advice, testing::HasSubstr("fast links"));
}

}  // namespace
}  // namespace larkspur::ledger_app
