#include "node/app/position_count.hpp"

#include <gtest/gtest.h>

namespace larkspur::node_app {
namespace {

constexpr uint64_t kTiB = 1024 * kGiB;
const NetworkParameters kPublicNetwork;
const NetworkParameters kTestNetwork{.failure_domain = FailureDomain::kNode};

size_t count_positions(const NodeConfig& config,
                       const NetworkParameters& network = kPublicNetwork) {
  return choose_position_count(config, network, 100 * kTiB, kMaxPositionCount);
}

TEST(PositionCountTest, IsProportionalToCapacityWithinLimits) {
  EXPECT_EQ(count_positions({.capacity_bytes = kGiB}), 1);
  EXPECT_EQ(count_positions({.capacity_bytes = kTiB / 2}), 8);
  EXPECT_EQ(count_positions({.capacity_bytes = kTiB}), 16);
  EXPECT_EQ(count_positions({.capacity_bytes = 10 * kTiB}), 64);
  EXPECT_EQ(choose_position_count({.capacity_bytes = 10 * kTiB}, kPublicNetwork, kTiB, 64), 16);
  EXPECT_EQ(choose_position_count({.capacity_bytes = kTiB}, kPublicNetwork, kTiB, 4), 4);
}

TEST(PositionCountTest, IsLowerOnSlowUplinkUnlessConfigured) {
  NodeConfig config{.capacity_bytes = kTiB, .upload_limit = 512 * kKiB};
  EXPECT_EQ(count_positions(config), 4);
  config.position_count = 20;
  EXPECT_EQ(count_positions(config), 20);
}

TEST(PositionCountTest, FollowsTheUplinkAndTheMonthlyLimit) {
  EXPECT_EQ(count_positions({.capacity_bytes = 4 * kTiB, .uplink = 20'000'000 / 8}), 20);
  EXPECT_EQ(count_positions({.capacity_bytes = 4 * kTiB, .monthly_traffic_limit = kTiB / 2}), 8);
}

TEST(PositionCountTest, IgnoresCapacityOnTestNetwork) {
  EXPECT_EQ(count_positions({.capacity_bytes = kGiB}, kTestNetwork), 16);
}

TEST(PositionCount, FollowsLargeDisksAndTheDownlinkOnlyWithTheNewWeights) {
  const auto network = NetworkParameters::make_for_new_network();
  EXPECT_EQ(count_positions({.capacity_bytes = 2 * kTiB}, network), 32);
  EXPECT_EQ(count_positions({.capacity_bytes = 20 * kTiB}, network), 256);
  const NodeConfig config{.capacity_bytes = 16 * kTiB, .downlink = 10 * kDownloadRatePerPosition};
  EXPECT_EQ(count_positions(config, network), 10);
  EXPECT_EQ(count_positions(config), 64);
}

}  // namespace
}  // namespace larkspur::node_app
