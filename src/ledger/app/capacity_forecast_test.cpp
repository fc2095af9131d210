#include "ledger/app/capacity_forecast.hpp"

#include <gtest/gtest.h>

namespace larkspur::ledger_app {
namespace {

class CapacityForecastTest : public testing::Test {
 protected:
  CapacityForecastTest() {
    accounts.mutable_totals()->set_payment_count(1000);
    accounts.set_payments_per_day(10);
    set_reachable_count(20);
  }

  // Of 20 nodes. The chunks have 1,000 bytes and 9 copies, of which 2 are surplus.
  void set_reachable_count(int64_t node_count) {
    census.set_reachable_node_count(node_count);
    census.set_capacity_bytes(700'000 * node_count);
    census.set_stored_chunk_count(450 * node_count);
    census.set_stored_bytes(450'000 * node_count);
    census.set_reachable_band_count(10 * node_count);
    census.set_absent_band_count(10 * (20 - node_count));
    census.set_median_band_capacity_bytes(70'000);
  }

  CapacityForecast get_forecast() const { return forecast_capacity(accounts, census, {}).value(); }

  wire::BooksStatus accounts;
  wire::Census census;
};

TEST_F(CapacityForecastTest, AddingMissingCapacityPostponesPriceCapByOneYear) {
  const CapacityForecast forecast = get_forecast();
  EXPECT_EQ(forecast.days_until_full, 100);
  EXPECT_EQ(forecast.days_until_price_cap, 60);

  census.set_capacity_bytes(census.capacity_bytes() + forecast.missing_capacity_bytes);
  census.set_median_band_capacity_bytes(census.capacity_bytes() / census.reachable_band_count());
  EXPECT_EQ(get_forecast().days_until_price_cap, 365);
}

TEST_F(CapacityForecastTest, IsTheSameAtNight) {
  const int64_t missing_bytes = get_forecast().missing_capacity_bytes;
  set_reachable_count(14);
  EXPECT_EQ(get_forecast().days_until_full, 100);
  EXPECT_EQ(get_forecast().days_until_price_cap, 60);
  EXPECT_EQ(get_forecast().missing_capacity_bytes, missing_bytes);
}

TEST_F(CapacityForecastTest, FewLargeDisksDoNotPostponePriceCap) {
  census.set_capacity_bytes(2 * census.capacity_bytes());
  EXPECT_EQ(get_forecast().days_until_full, 300);
  EXPECT_EQ(get_forecast().days_until_price_cap, 60);
}

}  // namespace
}  // namespace larkspur::ledger_app
