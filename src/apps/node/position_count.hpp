#pragma once

#include "apps/node/settings.hpp"
#include "protocol/network_config.hpp"

namespace larkspur::node_app {

// A node of this capacity takes the network's position_count.
inline constexpr uint64_t kReferenceCapacity = 1024 * kGiB;
// Each position brings a share of reads and repair, which needs about 1 Mbit/s of the uplink.
inline constexpr uint64_t kUploadRatePerPosition = 1'000'000 / 8;
// Half of it fetches a position's chunks after a year of uploads; the rest is for uploads and
// repair.
inline constexpr uint64_t kMonthlyTrafficPerPosition = 64 * kGiB;

// Returns the number of positions for a node whose file system has `disk_size` bytes, from 1 to the
// certificate's `position_limit`. On a test network, whose disks are tiny, capacity has no effect.
size_t choose_position_count(const NodeConfig& config, const NetworkParameters& parameters,
                             uint64_t disk_size, size_t position_limit);

}  // namespace larkspur::node_app
