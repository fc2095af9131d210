#include "common/protocol/price_curve.hpp"

#include <algorithm>

namespace larkspur {

Amount compute_node_price(const StoreUsage& usage, const NetworkParameters& parameters) {
  constexpr int64_t kLastFloorDecile = 4;
  constexpr int64_t kStepCount = 5;
  if (usage.stored_bytes >= usage.capacity_bytes) return parameters.price_ceiling;
  const auto decile = static_cast<int64_t>(usage.stored_bytes * 10 / usage.capacity_bytes);
  const int64_t step = std::max<int64_t>(decile - kLastFloorDecile, 0);
  const Amount range = parameters.price_ceiling - parameters.price_floor;
  return parameters.price_floor + Amount{range.value * step * step / (kStepCount * kStepCount)};
}

Amount get_default_price_cap(const NetworkParameters& parameters) {
  return {(parameters.price_floor + parameters.price_ceiling).value / 2};
}

}  // namespace larkspur
