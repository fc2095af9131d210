#include "node/membership/local_health.hpp"

#include <gtest/gtest.h>

#include "testing/support/virtual_loop.hpp"

namespace larkspur::membership {
namespace {

TEST(LocalHealthTest, WidespreadOverloadRequiresThreeDistinctPeers) {
  VirtualLoop loop;
  LocalHealth health(loop);
  // Announcements count only on a node that has measured a delay itself.
  const IpAddress address = IpAddress::from_v4(1);
  health.record_dial(address, 10ms, false);
  loop.run_for(10s);
  for (int index = 0; index < 10; ++index) health.record_dial(address, 5s, false);
  ASSERT_TRUE(health.is_overloaded());

  for (const uint64_t id_prefix : {1, 2}) {
    for (int index = 0; index < 32; ++index) health.record_peer_condition(id_prefix, true);
    EXPECT_FALSE(health.is_overload_widespread());
  }
  health.record_peer_condition(3, true);
  EXPECT_TRUE(health.is_overload_widespread());
}

TEST(LocalHealthTest, SaturationOutlastsTheMeasurementOfTheOverload) {
  VirtualLoop loop;
  LocalHealth health(loop);
  health.record_starvation();
  EXPECT_FALSE(health.is_saturated());
  for (int index = 0; index < 10; ++index) health.record_timer_lag(1s);
  health.record_starvation();
  for (int index = 0; index < 30; ++index) health.record_timer_lag(0s);
  loop.run_for(kMaxGracePeriod - 1s);
  ASSERT_FALSE(health.has_measured_overload());
  EXPECT_TRUE(health.is_saturated());
  // An announcement without a measurement does not extend it.
  health.record_starvation();
  loop.run_for(2s);
  EXPECT_FALSE(health.is_saturated());
}

}  // namespace
}  // namespace larkspur::membership
