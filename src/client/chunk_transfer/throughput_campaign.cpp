// Full-size simulations for `make datapath-campaign`.
#include "client/chunk_transfer/throughput_fixture.hpp"
#include "testing/cluster/nat_limited_transport.hpp"

namespace larkspur::sim {
namespace {

TEST_F(ThroughputTest, TheClientsLinkIsTheBottleneckOn200Nodes) {
  add_home_nodes(200);
  for (const double megabits : {20, 100, 1000}) expect_full_link(megabits);
}

TEST_F(ThroughputTest, TheClientsLinkIsTheBottleneckOn2000NodesBehindASmallNatTable) {
  // Few positions and gradual growth make so many nodes cheap to simulate.
  world.get_config().parameters.position_count = 2;
  for (const size_t count : {20, 40, 120, 360, 1460}) add_home_nodes(count);
  expect_full_link(300, 2min, [](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<NatLimitedTransport>(context.loop, context.transport,
                                                 NatLimits{.dial_count_per_window = 2000});
  });
}

TEST_F(ThroughputTest, OverloadKeepsTheGoodputOf60Nodes) { expect_goodput_under_overload(60); }

}  // namespace
}  // namespace larkspur::sim
