// The self-check of a node that shares its subnet with all but a few nodes.
#include <ranges>

#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

// The parameter is the number of nodes in other subnets, which follow the bootstrap node.
class SubnetWitnessTest : public RouterFixture, public testing::WithParamInterface<int> {
 protected:
  void start_nodes(size_t node_count) {
    world.get_config().parameters.allows_relayed_nodes = true;
    for (int index = 0; index <= GetParam(); ++index) network.start_new_member();
    while (network.members.size() < node_count) start_neighbor(sim::Firewall::kOpen);
    ASSERT_TRUE(network.wait_until_converged(1min));
  }

  Member& start_neighbor(sim::Firewall firewall) {
    Member& member = network.add_member(firewall);
    world.get_network().assign_address_in_subnet(member.host, network.members.front().host);
    member.options.listen_endpoint = sim::get_endpoint(member.host);
    network.start_member(member);
    return member;
  }

  auto list_external_nodes() {
    return network.members | std::views::drop(1) | std::views::take(GetParam());
  }

  void call_external_nodes(const Member& member) {
    for (const Member& other : list_external_nodes()) {
      ASSERT_TRUE(world.run_task(call_rpc(member.get_router().get_context().transport,
                                          get_destination(*other.get_router().get_own_record()),
                                          wire::ListSectionRequest())));
    }
  }

  static bool is_direct(const Member& member) {
    const RecordPtr record = member.get_router().get_own_record();
    return record->has_positions() && !record->is_relayed();
  }
};

TEST_P(SubnetWitnessTest, NodeBehindNatThatRestartsBeforeItsFirstResultIsNeverDirect) {
  start_nodes(16);
  for (int index = 0; index < 4; ++index) {
    Member& member = start_neighbor(sim::Firewall::kStatefulNat);
    call_external_nodes(member);
    member.running.reset();
    member.host.disk.content = {};
    // A restart erases a witness's contact log, but not the NAT mapping to it.
    for (Member& other : list_external_nodes()) network.start_member(other);
    world.run_for(5s);
    network.start_member(member);
    ASSERT_FALSE(world.run_until([&] { return is_direct(member); }, 3min, 200ms)) << index;
    ASSERT_TRUE(network.has_final_states()) << index;
  }
}

TEST_P(SubnetWitnessTest, DirectNodeDetectsNatAfterItHasContactedAllExternalNodes) {
  world.get_config().parameters.section_depth = 1;
  start_nodes(90);
  Member& member = start_neighbor(sim::Firewall::kOpen);
  ASSERT_TRUE(world.run_until([&] { return is_direct(member); }, 15s, 200ms));
  member.host.firewall = sim::Firewall::kStatefulNat;
  for (int index = 0; index < 4; ++index) {
    call_external_nodes(member);
    world.run_for(30s);
  }
  EXPECT_FALSE(world.run_until([&] { return is_direct(member); }, 2min, 200ms));
}

TEST_P(SubnetWitnessTest, DialableNodeIsDirectAtOnceAndStaysSo) {
  start_nodes(16);
  const Member& member = start_neighbor(sim::Firewall::kOpen);
  ASSERT_TRUE(world.run_until([&] { return is_direct(member); }, 2s, 100ms));
  EXPECT_FALSE(
      world.run_until([&] { return !std::ranges::all_of(network.members, is_direct); }, 15min, 1s));
}

INSTANTIATE_TEST_SUITE_P(FewExternalNodes, SubnetWitnessTest, testing::Values(3, 5, 8));

}  // namespace
}  // namespace larkspur::membership_sim
