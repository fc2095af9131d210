#pragma once

#include <optional>

#include "common/protocol/network_config.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger_app {

// Nothing expires, so the disks fill and the price rises unless capacity is added.
struct CapacityForecast {
  double days_until_full = 0;
  double days_until_price_cap = 0;     // Until the price passes the clients' default --max-price.
  int64_t missing_capacity_bytes = 0;  // To add, so that this does not happen within a year.
};

// Assumes that payments continue at the recent rate, for chunks of the mean size so far. Chunks
// follow bands, not capacity, and a group's price is its median, so the cap is passed when the disk
// of the median band reaches it. Recently absent nodes keep their share, and are assumed to be like
// the others. Surplus copies give way, so they do not count. Returns nothing without recent
// payments, stored chunks or bands.
std::optional<CapacityForecast> forecast_capacity(const wire::BooksStatus& accounts,
                                                  const wire::Census& census,
                                                  const NetworkParameters& parameters);

}  // namespace larkspur::ledger_app
