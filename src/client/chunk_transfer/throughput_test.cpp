#include "client/chunk_transfer/throughput_fixture.hpp"

namespace larkspur::sim {
namespace {

TEST_F(ThroughputTest, TheClientsLinkIsTheBottleneck) {
  add_home_nodes(30);
  expect_full_link(100);
}

TEST_F(ThroughputTest, ALongPathIsNotMistakenForASlowLink) {
  cluster.add_nodes(20);
  user.host.link.latency = 400ms;
  const TimePoint start_time = world.get_time();
  upload(*cluster.start_client(user), {"file", 1000});
  // Four transfers at a time, of three round trips each, would take 600 s.
  EXPECT_LT(world.get_time() - start_time, 150s);
}

TEST_F(ThroughputTest, OverloadKeepsTheGoodput) { expect_goodput_under_overload(9); }

}  // namespace
}  // namespace larkspur::sim
