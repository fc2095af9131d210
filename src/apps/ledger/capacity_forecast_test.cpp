#include "apps/ledger/capacity_forecast.hpp"

#include <gtest/gtest.h>

namespace larkspur::ledger_app {
namespace {

TEST(CapacityForecastTest, AddingMissingCapacityPostponesPriceCapByOneYear) {
  wire::BooksStatus books;
  books.mutable_totals()->set_payment_count(1000);
  books.set_payments_per_day(10);
  wire::Census census;
  census.set_reachable_node_count(20);
  census.set_capacity_bytes(14'000'000);
  // The chunks have 1,000 bytes and 9 copies, of which 2 are surplus.
  census.set_stored_chunk_count(9000);
  census.set_stored_bytes(9'000'000);
  const CapacityForecast forecast = forecast_capacity(books, census, {}).value();
  EXPECT_EQ(forecast.days_until_full, 100);
  EXPECT_EQ(forecast.days_until_price_cap, 60);

  census.set_capacity_bytes(census.capacity_bytes() + forecast.missing_capacity_bytes);
  EXPECT_EQ(forecast_capacity(books, census, {}).value().days_until_price_cap, 365);
}

}  // namespace
}  // namespace larkspur::ledger_app
