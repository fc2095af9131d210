#include "node/app/position_count.hpp"

#include <algorithm>

namespace larkspur::node_app {

size_t choose_position_count(const NodeConfig& config, const NetworkParameters& parameters,
                             uint64_t disk_size, uint32_t position_limit) {
  size_t count = parameters.position_count;
  if (parameters.failure_domain != FailureDomain::kNode) {
    count = std::min(*config.capacity_bytes, disk_size) / (kReferenceCapacity / count);
  }
  for (const auto& [limit, unit] : {std::pair{config.upload_limit, kUploadRatePerPosition},
                                    {config.uplink, kUploadRatePerPosition},
                                    {config.monthly_traffic_limit, kMonthlyTrafficPerPosition}}) {
    if (limit) count = std::min(count, *limit / unit);
  }
  // A network with the weights of protocol version 2 keeps them, so that an upgrade moves no data.
  if (parameters.max_position_count > kVersion2PositionCount &&
      parameters.failure_domain != FailureDomain::kNode) {
    for (const auto& rate : {config.download_limit, config.downlink}) {
      if (rate) count = std::min(count, *rate / kDownloadRatePerPosition);
    }
  }
  return std::max<size_t>(
      1, std::min({config.position_count.value_or(count), count_allowed_bands(position_limit),
                   parameters.max_position_count}));
}

}  // namespace larkspur::node_app
