#include "ledger/app/repair_forecast.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/protocol/placement.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr double kStormShare = 0.05;
constexpr double kDetectionS = 60;
constexpr double kRepairDeadlineS = 600;
constexpr double kMaxDayCount = 36'500;
// Time to find the capacity for another copy, and to fetch it.
constexpr double kNoticeDayCount = 90;

// Returns how many member copies a chunk lacks on average once `share` of the bands have failed.
double count_missing_copies(const NetworkParameters& parameters, double share) {
  const size_t copy_count = parameters.get_copy_count();
  double missing_count = 0;
  double probability = std::pow(share, copy_count);  // Of the number of surviving copies.
  for (size_t count = 0; count < parameters.group_size; ++count) {
    missing_count += probability * static_cast<double>(parameters.group_size - count);
    probability *= (1 - share) / share * static_cast<double>(copy_count - count) /
                   static_cast<double>(count + 1);
  }
  return missing_count;
}

// Returns the seconds of transfers for each byte of footage in `section`, if a storm hits it harder
// than the other sections.
double estimate_section_s(const wire::SectionCensus& section, const NetworkParameters& parameters) {
  const auto node_count = static_cast<double>(section.node_count());
  const auto band_count = static_cast<double>(section.band_count());
  // The worst of 2^d sections lies about this many standard deviations above the mean.
  const double deviation_count = std::sqrt(1.0 + parameters.section_depth);
  const double deviation = std::sqrt(kStormShare * (1 - kStormShare) *
                                     static_cast<double>(section.squared_band_count())) /
                           band_count;
  const double share = std::min(kStormShare + deviation_count * deviation, 0.5);
  const double uplink_rate = section.measured_node_count() == 0
                                 ? band_count * kUploadRatePerPosition
                                 : static_cast<double>(section.uplink_bytes_per_second()) *
                                       node_count /
                                       static_cast<double>(section.measured_node_count());
  // With fewer positions, the repair falls on fewer of the links.
  const double position_count =
      band_count / node_count * static_cast<double>(parameters.slot_count) / kSlotsPerBlock;
  const double imbalance = 1 + 100 / std::sqrt(position_count);
  return imbalance * count_missing_copies(parameters, share) / uplink_rate;
}

}  // namespace

double estimate_storm_repair_s(const wire::Census& census, const NetworkParameters& parameters,
                               double footage_bytes) {
  double byte_duration_s = 0;
  for (const wire::SectionCensus& section : census.sections())
    byte_duration_s = std::max(byte_duration_s, estimate_section_s(section, parameters));
  return kDetectionS + byte_duration_s * std::ldexp(footage_bytes, -parameters.section_depth);
}

std::optional<RepairForecast> forecast_repair(const wire::BooksStatus& accounts,
                                              const wire::Census& census,
                                              const NetworkParameters& parameters) {
  if (accounts.payments_per_day() == 0 || census.stored_chunk_count() == 0 ||
      census.stored_bytes() == 0 || census.sections().empty())
    return std::nullopt;
  const double chunk_size =
      static_cast<double>(census.stored_bytes()) / static_cast<double>(census.stored_chunk_count());
  const double repair_s = estimate_storm_repair_s(
      census, parameters, chunk_size * static_cast<double>(accounts.totals().payment_count()));
  const double daily_growth_s =
      estimate_storm_repair_s(census, parameters, chunk_size * accounts.payments_per_day()) -
      kDetectionS;
  const double day_count =
      repair_s >= kRepairDeadlineS
          ? 0
          : std::min((kRepairDeadlineS - repair_s) / std::max(daily_growth_s, 1e-9), kMaxDayCount);
  RepairForecast forecast{std::round(repair_s), std::floor(day_count), "keep"};
  // Another standby needs a node to hold it.
  if (day_count >= kNoticeDayCount ||
      std::cmp_less_equal(census.reachable_node_count(), parameters.get_copy_count()))
    return forecast;
  NetworkParameters raised = parameters;
  const std::string assignment =
      fmt::format("extra_standby_count={}", parameters.extra_standby_count + 1);
  forecast.advice =
      raised.apply_assignment(assignment) && raised.validate()
          ? fmt::format("raise, which takes {}% more space: larkspur-ledger publish --param {}",
                        100 / parameters.get_copy_count(), assignment)
          : "invite volunteers with fast links: larkspur-ledger invite";
  return forecast;
}

}  // namespace larkspur::ledger_app
