#pragma once

#include "common/protocol/placement.hpp"
#include "node/app/settings.hpp"

namespace larkspur::node_app {

// A node of this capacity takes the network's position_count.
inline constexpr uint64_t kReferenceCapacity = 1024 * kGiB;
// Half of it fetches a position's chunks after a year of uploads; the rest is for uploads and
// repair.
inline constexpr uint64_t kMonthlyTrafficPerPosition = 64 * kGiB;

// Returns the number of positions for a node whose file system has `disk_size` bytes, from 1 to the
// certificate's `position_limit`. On a test network, whose disks are tiny, capacity has no effect.
size_t choose_position_count(const NodeConfig& config, const NetworkParameters& parameters,
                             uint64_t disk_size, uint32_t position_limit);

}  // namespace larkspur::node_app
