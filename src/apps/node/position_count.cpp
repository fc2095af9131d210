#include "apps/node/position_count.hpp"

#include <algorithm>

namespace larkspur::node_app {

size_t choose_position_count(const NodeConfig& config, const NetworkParameters& parameters,
                             uint64_t disk_size, size_t position_limit) {
  size_t count = parameters.position_count;
  if (parameters.failure_domain != FailureDomain::kNode) {
    count = std::min(*config.capacity_bytes, disk_size) / (kReferenceCapacity / count);
  }
  if (config.upload_limit) count = std::min(count, *config.upload_limit / kUploadRatePerPosition);
  return std::max<size_t>(1, std::min(config.position_count.value_or(count), position_limit));
}

}  // namespace larkspur::node_app
