#pragma once

#include <optional>
#include <string>

#include "ledger/app/capacity_forecast.hpp"

namespace larkspur::ledger_app {

// Stores grow and links do not, so the repair after a storm takes longer every year.
struct RepairForecast {
  double storm_repair_s = 0;          // With today's footage, in the worst section.
  double days_until_slow_repair = 0;  // Until that passes 10 minutes, or at most a century.
  std::string advice;
};

// Estimates the repair after 5% of the nodes have failed, if the network has `footage_bytes` before
// replication. journal/decisions/repair-forecast.md compares it with simulated storms.
double estimate_storm_repair_s(const wire::Census& census, const NetworkParameters& parameters,
                               double footage_bytes);

// Assumes the same growth as forecast_capacity. Returns nothing without recent payments, stored
// chunks or sections.
std::optional<RepairForecast> forecast_repair(const wire::BooksStatus& accounts,
                                              const wire::Census& census,
                                              const NetworkParameters& parameters);

}  // namespace larkspur::ledger_app
