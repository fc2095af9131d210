// Nodes for which no uncontacted witness tells a stateful NAT from an open port or a filter.
#include "testing/support/known_bug.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class UnprovenNodeTest : public RouterFixture {
 protected:
  UnprovenNodeTest() { world.get_config().parameters.allows_relayed_nodes = true; }

  static bool is_relayed(const Member& member) {
    return member.get_router().get_own_record()->is_relayed();
  }

  // Starts a member behind a NAT that admits all nodes, because another program has called them.
  Member& start_member_without_witnesses(Duration nat_timeout) {
    Member& member = network.add_member(sim::Firewall::kStatefulNat);
    member.host.nat_timeout = nat_timeout;
    for (const RecordPtr& record : network.members.front().get_router().list_peers()) {
      sim::Process client(world, member.host, world.generate_key_pair().public_key, std::nullopt);
      EXPECT_TRUE(world.run_task(
          call_rpc(client.transport, get_destination(*record), wire::ListSectionRequest())));
    }
    network.start_member(member);
    world.run_for(1min);
    EXPECT_EQ(network.count_holders(member), network.members.size() - 1);
    EXPECT_FALSE(is_relayed(member));
    return member;
  }

  size_t count_relayed_members() const {
    return std::ranges::count_if(network.members, is_relayed);
  }
};

TEST_F(UnprovenNodeTest, StatefulNatIsFoundOnceItsMappingsHaveExpired) {
  start_network(20);
  const Member& member = start_member_without_witnesses(10min);
  EXPECT_TRUE(world.run_until([&] { return is_relayed(member); }, 15min, 1s));
  EXPECT_EQ(count_relayed_members(), 1);
}

TEST_F(UnprovenNodeTest, RestartDoesNotCountAsAProof) {
  start_network(20);
  Member& member = start_member_without_witnesses(10min);
  network.start_member(member);
  world.run_for(1min);
  EXPECT_TRUE(world.run_until([&] { return is_relayed(member); }, 15min, 1s));
}

TEST_F(UnprovenNodeTest, ThreeNewcomersRevealAStatefulNat) {
  start_network(5);
  const Member& member = start_member_without_witnesses(10min);
  for (int index = 0; index < 3; ++index) {
    network.start_new_member();
    world.run_for(100s);
  }
  EXPECT_TRUE(is_relayed(member));
  EXPECT_EQ(count_relayed_members(), 1);
}

TEST_F(UnprovenNodeTest, NewStatefulNatIsNoticedWithinThreeMinutesInASmallNetwork) {
  start_network(15);
  for (size_t index = 11; index < 15; ++index) {
    network.members[index].host.firewall = sim::Firewall::kStatefulNat;
    network.members[index].host.nat_timeout = 60s;
  }
  EXPECT_KNOWN_BUG(world.run_until([&] { return count_relayed_members() == 4; }, 3min, 1s));
}

TEST_F(UnprovenNodeTest, PortThatIsOpenedInAStatefulNatIsNoticedInATinyNetwork) {
  start_network(5);
  const Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  world.run_for(5min);
  ASSERT_TRUE(is_relayed(member));
  member.host.firewall = sim::Firewall::kOpen;
  EXPECT_KNOWN_BUG(world.run_until([&] { return !is_relayed(member); }, 15min, 1s));
}

TEST_F(UnprovenNodeTest, JoinerDoesNotTakeAFilterOfMostNodesForAStatefulNat) {
  start_network(12);
  const Member& member = network.start_new_member();
  // The filter admits only the servers of the first rounds, as a NAT would.
  std::set<const sim::Host*> servers;
  for (Member& server : network.members) {
    server.running->interceptor = [&](const IncomingRequest& request) {
      if (request.method == Rpc<wire::CheckReachabilityRequest>::kMethod &&
          request.peer_key == member.identity.key_pair.public_key &&
          member.get_router().get_reachability() == Reachability::kProbing)
        servers.insert(&server.host);
      return std::nullopt;
    };
  }
  world.get_network().set_dial_filter([&](const sim::Host& source, const sim::Host& target) {
    return &target == &member.host && !servers.contains(&source);
  });
  ASSERT_TRUE(world.run_until([&] { return is_relayed(member); }, 2min, 1s));
  world.run_for(1min);
  world.get_network().set_dial_filter({});
  EXPECT_TRUE(world.run_until([&] { return !is_relayed(member); }, 2min, 1s));
}

TEST_F(UnprovenNodeTest, JoinerDoesNotTakeOneFilteredWitnessForAStatefulNat) {
  start_network(7);
  for (int index = 0; index < 12; ++index) {
    Member& member = network.start_new_member();
    world.get_network().set_dial_filter([&](const sim::Host& source, const sim::Host& target) {
      return &target == &member.host && &source == &network.members[6].host;
    });
    world.run_for(40s);
    world.get_network().set_dial_filter({});
    ASSERT_TRUE(world.run_until([&] { return !is_relayed(member); }, 2min, 1s)) << index;
    member.running.reset();
  }
}

// The parameter is the filter's duration in seconds.
class ShortFilterTest : public UnprovenNodeTest, public testing::WithParamInterface<int> {};

TEST_P(ShortFilterTest, JoinerDoesNotTakeAFilterThatEndsDuringItsCheckForAStatefulNat) {
  network.bootstrap_count = 3;
  start_network(7);
  const Member& member = network.start_new_member();
  world.get_network().set_dial_filter([&](const sim::Host& source, const sim::Host& target) {
    return &target == &member.host && source.index >= network.members[3].host.index;
  });
  world.run_for(GetParam() * 1s);
  world.get_network().set_dial_filter({});
  world.run_for(30s);
  EXPECT_TRUE(world.run_until([&] { return !is_relayed(member); }, 2min, 1s));
}

INSTANTIATE_TEST_SUITE_P(Durations, ShortFilterTest, testing::Range(2, 16, 2));

}  // namespace
}  // namespace larkspur::membership_sim
