// Nodes behind a container's published port, which see its gateway as the source of every call.
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class RewrittenSourceTest : public RouterFixture {
 protected:
  static constexpr size_t kPlainCount = 4;

  RewrittenSourceTest() {
    world.get_config().parameters.allows_relayed_nodes = true;
    world.get_config().parameters.failure_domain = FailureDomain::kSubnet;
    start_network(3 * kPlainCount);
    for (size_t index = kPlainCount; index < network.members.size(); ++index)
      network.members[index].host.rewritten_source_address = IpAddress::from_v4(0xac110001);
  }
};

TEST_F(RewrittenSourceTest, SuchWitnessesMakeNoDialableNodeWithdraw) {
  const auto has_withdrawn = [](const Member& member) {
    const RecordPtr record = member.get_router().get_own_record();
    return record->is_relayed() || record->state == NodeState::kUnreachable;
  };
  EXPECT_FALSE(
      world.run_until([&] { return std::ranges::any_of(network.members, has_withdrawn); }, 20min))
      << network.describe_members();
}

TEST_F(RewrittenSourceTest, ANodeBehindNatChoosesRelaysThatSeeItsAddress) {
  network.start_new_member(sim::Firewall::kDrop);
  ASSERT_TRUE(network.wait_until_converged(3min)) << network.describe_members();
  const RecordPtr record = network.members.back().get_router().get_own_record();
  EXPECT_EQ(record->endpoint.address, network.members.back().host.address);
  EXPECT_EQ(record->route.relays.size(), kMaxRelayCount);
  for (size_t index = kPlainCount; index < network.members.size(); ++index) {
    const PublicKey& key = network.members[index].identity.key_pair.public_key;
    EXPECT_EQ(std::ranges::count(record->route.relays, key, &RelayAddress::key), 0);
  }
}

}  // namespace
}  // namespace larkspur::membership_sim
