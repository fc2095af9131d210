#include "membership/local_health.hpp"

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

}  // namespace
}  // namespace larkspur::membership
