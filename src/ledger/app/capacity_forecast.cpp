#include "ledger/app/capacity_forecast.hpp"

#include <cmath>

#include "common/protocol/price_curve.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr double kDaysPerYear = 365;

// Returns the used share of a disk from which its node's price exceeds the default cap.
double find_fullness_at_price_cap(const NetworkParameters& parameters) {
  StoreUsage usage{.capacity_bytes = 100};
  while (usage.stored_bytes < usage.capacity_bytes &&
         compute_node_price(usage, parameters) <= get_default_price_cap(parameters)) {
    ++usage.stored_bytes;
  }
  return static_cast<double>(usage.stored_bytes) / static_cast<double>(usage.capacity_bytes);
}

}  // namespace

std::optional<CapacityForecast> forecast_capacity(const wire::BooksStatus& accounts,
                                                  const wire::Census& census,
                                                  const NetworkParameters& parameters) {
  if (accounts.payments_per_day() == 0 || census.stored_chunk_count() == 0 ||
      census.stored_bytes() == 0 || census.reachable_band_count() == 0)
    return std::nullopt;
  const auto stored_bytes = static_cast<double>(census.stored_bytes());
  const auto band_count =
      static_cast<double>(census.reachable_band_count() + census.absent_band_count());
  const double reachable_share = static_cast<double>(census.reachable_band_count()) / band_count;
  const double capacity_bytes = static_cast<double>(census.capacity_bytes()) / reachable_share;
  const double priced_capacity_bytes = std::min(
      capacity_bytes, static_cast<double>(census.median_band_capacity_bytes()) * band_count);
  const auto copy_count = static_cast<double>(
      std::min<size_t>(parameters.get_copy_count(), census.reachable_node_count()));
  const double bytes_per_payment =
      copy_count * stored_bytes / static_cast<double>(census.stored_chunk_count());
  const double owed_bytes =
      std::min(stored_bytes / reachable_share,
               bytes_per_payment * static_cast<double>(accounts.totals().payment_count()));
  const double bytes_per_day = bytes_per_payment * accounts.payments_per_day();
  const auto count_days_until = [&](double byte_count) {
    return std::round(10 * std::max(byte_count - owed_bytes, 0.0) / bytes_per_day) / 10;
  };
  const double cap_fullness = find_fullness_at_price_cap(parameters);
  const double required_bytes = (owed_bytes + kDaysPerYear * bytes_per_day) / cap_fullness;
  return CapacityForecast{
      count_days_until(capacity_bytes), count_days_until(cap_fullness * priced_capacity_bytes),
      std::llround(std::clamp(required_bytes - priced_capacity_bytes, 0.0, 1e18))};
}

}  // namespace larkspur::ledger_app
