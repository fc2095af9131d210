// The self-check in networks so small that a member has contacted every possible witness.
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

// The parameter is the seed.
class SelfCheckTest : public testing::TestWithParam<uint64_t> {
 protected:
  SelfCheckTest() {
    spdlog::set_level(spdlog::level::err);
    world.get_config().parameters.allows_relayed_nodes = true;
    for (int index = 0; index < 7; ++index) network.start_new_member();
    EXPECT_TRUE(network.wait_until_converged(30s));
    world.run_for(10s);
  }

  static bool is_direct(const Member& member) {
    const Router& router = member.get_router();
    return router.get_reachability() == Reachability::kReachable &&
           !router.get_own_record()->is_relayed();
  }

  bool becomes_direct(const Member& member, Duration timeout) {
    return world.run_until([&] { return is_direct(member); }, timeout, 200ms);
  }

  void restart_without_state(Member& member) {
    member.running.reset();
    member.host.disk.content = {};
    member.identity = world.issue_identity();
    network.start_member(member);
  }

  // Drops the dials to `member` until its first round has failed, as a short outage does.
  void fail_first_round(Member& member) {
    member.host.firewall = sim::Firewall::kDrop;
    for (Member& server : network.members) {
      server.running->interceptor = [&member](IncomingRequest& request) {
        if (request.method == Rpc<wire::CheckReachabilityRequest>::kMethod &&
            request.peer_key == member.identity.key_pair.public_key &&
            parse_message<wire::CheckReachabilityRequest>(request.body)->witness_record().empty()) {
          member.host.firewall = sim::Firewall::kOpen;
        }
        return std::nullopt;
      };
    }
  }

  // Makes `member` call every other node, which leaves it no uncontacted witness.
  void call_all_nodes(const Member& member) {
    for (const Member& other : network.members) {
      std::ignore = world.run_task(call_rpc(member.get_router().get_context().transport,
                                            get_destination(*other.get_router().get_own_record()),
                                            wire::ListSectionRequest(), {.timeout = 1ms}));
    }
  }

  void fail_first_round_and_lose_witnesses(Member& member) {
    fail_first_round(member);
    ASSERT_TRUE(world.run_until([&] { return member.is_dialable(); }, 30s, 1ms));
    call_all_nodes(member);
  }

  RouterNetwork network{{.seed = GetParam()}};
  sim::World& world = network.world;
};

TEST_P(SelfCheckTest, PeersRememberTheNatOfANodeThatLosesItsState) {
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  for (int round = 0; round < 3; ++round) {
    ASSERT_FALSE(becomes_direct(member, 100s)) << round;
    ASSERT_TRUE(network.has_final_states()) << round;
    restart_without_state(member);
  }
  EXPECT_FALSE(becomes_direct(member, 12min));
}

TEST_P(SelfCheckTest, WitnessesThatLostTheirOwnStateDoNotPassANodeBehindNat) {
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  ASSERT_TRUE(network.wait_until_converged(1min));
  for (size_t index = 1; index <= 4; ++index) restart_without_state(network.members[index]);
  world.run_for(10s);
  restart_without_state(member);
  EXPECT_FALSE(becomes_direct(member, 2min));
}

TEST_P(SelfCheckTest, DialableNodeThatLosesItsStateIsDirectAtOnce) {
  restart_without_state(network.members[3]);
  EXPECT_TRUE(becomes_direct(network.members[3], 2s));
}

TEST_P(SelfCheckTest, JoinerBehindNatKeepsWitnessesThroughAnOutageAndARestart) {
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  for (Member& server : network.members) {
    server.running->interceptor = [&member](IncomingRequest& request) {
      if (request.method == Rpc<wire::CheckReachabilityRequest>::kMethod &&
          request.peer_key == member.identity.key_pair.public_key) {
        member.host.is_online = false;
      }
      return std::nullopt;
    };
  }
  world.run_for(100s);
  for (Member& server : network.members) server.running->interceptor = nullptr;
  member.host.is_online = true;
  if (GetParam() % 2 == 0) network.start_member(member);
  EXPECT_FALSE(becomes_direct(member, 4min));
  EXPECT_TRUE(network.has_final_states());
}

TEST_P(SelfCheckTest, JoinerWhoseFirstRoundFailsBecomesDirect) {
  Member& member = network.start_new_member(sim::Firewall::kOpen, {.latency = 100ms});
  fail_first_round(member);
  EXPECT_TRUE(becomes_direct(member, 20s));
}

TEST_P(SelfCheckTest, RestartedNodeWithoutAWitnessDoesNotTakeOneFailureForANat) {
  Member& member = network.members[3];
  network.start_member(member);
  fail_first_round_and_lose_witnesses(member);
  EXPECT_TRUE(becomes_direct(member, 2min));
}

TEST_P(SelfCheckTest, NodeWithoutItsStateOrAWitnessDoesNotTakeOneFailureForANat) {
  Member& member = network.members[3];
  restart_without_state(member);
  fail_first_round_and_lose_witnesses(member);
  EXPECT_TRUE(becomes_direct(member, 2min));
}

INSTANTIATE_TEST_SUITE_P(SmallNetwork, SelfCheckTest, testing::Range<uint64_t>(1, 5));

TEST(DeadWitnessTest, NewOneInEachRoundDoesNotHideAnOpenedPort) {
  spdlog::set_level(spdlog::level::err);
  RouterNetwork network;
  for (int index = 0; index < 5; ++index) network.start_new_member();
  ASSERT_TRUE(network.wait_until_converged(30s));
  Member& member = network.members[3];
  member.host.firewall = sim::Firewall::kReject;
  network.world.run_for(4min);
  for (int index = 0; index < 5; ++index) {
    Member& joiner = network.start_new_member();
    network.world.run_for(55ms);
    RouterNetwork::power_off(joiner);
    member.host.firewall = sim::Firewall::kOpen;
    network.world.run_for(36s);
  }
  EXPECT_EQ(member.get_router().get_reachability(), Reachability::kReachable);
}

TEST(RestartTest, RestartedWitnessesDoNotDelayTheDetectionOfAnOpenedPort) {
  spdlog::set_level(spdlog::level::err);
  RouterNetwork network;
  for (int index = 0; index < 30; ++index) network.start_new_member();
  Member& member = network.start_new_member(sim::Firewall::kReject);
  network.world.run_for(3min);
  for (int index = 0; index < 30; ++index) network.start_member(network.members[index]);
  network.world.run_for(10s);
  member.host.firewall = sim::Firewall::kOpen;
  EXPECT_TRUE(network.wait_until_converged(90s));
}

TEST(RestartTest, NodesWithWildcardAddressesThatRestartTogetherAwaitNoWitness) {
  spdlog::set_level(spdlog::level::err);
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    RouterNetwork network({.seed = seed});
    for (int index = 0; index < 5; ++index) {
      network.add_member(sim::Firewall::kOpen, {.latency = 100us}).options.listen_endpoint.address =
          IpAddress::from_v4(0);
    }
    for (const Duration timeout : {20s, 5s}) {
      for (Member& member : network.members) network.start_member(member);
      EXPECT_TRUE(network.wait_until_converged(timeout)) << "seed " << seed;
      network.world.run_for(10s);
    }
  }
}

}  // namespace
}  // namespace larkspur::membership_sim
