#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

// The parameter is section_depth.
class KeptConnectionTest : public RouterFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    world.get_config().parameters.allows_relayed_nodes = true;
    world.get_config().parameters.section_depth = GetParam();
    start_network(100);
    world.run_for(4min);
  }
};

TEST_P(KeptConnectionTest, IdleNodeStaysConnectedToItsSiblingsExceptItsWitnesses) {
  const Member& member = network.members.back();
  size_t sibling_count = 0;
  size_t connected_count = 0;
  for (const RecordPtr& peer : member.get_router().list_peers()) {
    if (!member.get_router().get_sibling_range().contains(peer->id.get_prefix())) continue;
    ++sibling_count;
    connected_count += member.running->process.transport.is_connected(peer->key) ? 1 : 0;
  }
  if (GetParam() > 0) {
    EXPECT_EQ(connected_count, sibling_count);
  } else {
    EXPECT_NEAR(sibling_count - connected_count, 45, 15);
  }
}

TEST_P(KeptConnectionTest, NewStatefulNatIsNoticedWithinAMinute) {
  for (size_t index = 95; index < 100; ++index)
    network.members[index].host.firewall = sim::Firewall::kStatefulNat;
  const auto count_relayed_members = [&] {
    return std::ranges::count_if(network.members, [](const Member& member) {
      return member.get_router().get_own_record()->is_relayed();
    });
  };
  world.run_for(1min);
  EXPECT_EQ(count_relayed_members(), 5);
  EXPECT_FALSE(world.run_until([&] { return count_relayed_members() != 5; }, 5min, 1s));
}

INSTANTIATE_TEST_SUITE_P(Depths, KeptConnectionTest, testing::Values(0, 1));

}  // namespace
}  // namespace larkspur::membership_sim
