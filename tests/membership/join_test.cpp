#include <gmock/gmock.h>

#include <numeric>

#include "common/rpc/routing_rpc.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

using testing::HasSubstr;
using JoinTest = RouterFixture;

class InitialNodeTest : public testing::TestWithParam<size_t> {};

TEST_P(InitialNodeTest, NodesThatStartTogetherAreExactWithinSeconds) {
  spdlog::set_level(spdlog::level::err);
  // Of three initial nodes, the one that dials first has no uncontacted witness left and waits for
  // one.
  const Duration timeout = GetParam() == 3 ? 15s : 5s;
  for (uint64_t seed = 1; seed <= 250 / GetParam(); ++seed) {
    RouterNetwork network({.seed = seed});
    for (size_t index = 0; index < GetParam(); ++index) network.start_new_member();
    EXPECT_TRUE(network.wait_until_converged(timeout)) << "seed " << seed;
    EXPECT_EQ(network.measure_lookup_accuracy(network.add_client(), 50), 1) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, InitialNodeTest, testing::Values(3, 4, 5, 10, 50));

TEST_F(JoinTest, NodeWithoutAnyAnswerStaysProbingAndSaysWhy) {
  network.add_member();
  const Member& joiner = network.start_new_member();
  world.run_for(60s);
  EXPECT_EQ(joiner.get_router().get_reachability(), Reachability::kProbing);
  EXPECT_THAT(joiner.get_router().get_reachability_reason(), HasSubstr("bootstrap"));

  network.start_member(network.members.front());
  network.start_new_member();
  EXPECT_TRUE(network.wait_until_converged(30s));
}

TEST_F(JoinTest, InitialNodeStopsBlamingItsConnectionOnceANodeAnswers) {
  network.bootstrap_count = 2;
  Member& initial_node = network.add_member();
  Member& second_initial_node = network.add_member();
  network.start_member(initial_node);
  world.run_for(60s);
  network.start_member(second_initial_node);
  world.run_for(5s);
  EXPECT_THAT(initial_node.get_router().get_reachability_reason(), HasSubstr("asking other nodes"));
}

TEST_F(JoinTest, InitialNodesWithWildcardAddressesLearnTheirOwn) {
  for (int index = 0; index < 6; ++index) {
    Member& member = network.add_member();
    member.options.listen_endpoint.address = IpAddress::from_v4(0);
    network.start_member(member);
  }
  ASSERT_TRUE(network.wait_until_converged(10s));
  for (const Member& member : network.members) {
    EXPECT_EQ(member.get_router().get_own_record()->endpoint, sim::get_endpoint(member.host));
  }
}

TEST_F(JoinTest, UndialableInitialNodesAreNeverInATable) {
  constexpr std::array kFirewalls = {sim::Firewall::kOpen,        sim::Firewall::kOpen,
                                     sim::Firewall::kStatefulNat, sim::Firewall::kOpen,
                                     sim::Firewall::kDrop,        sim::Firewall::kReject};
  for (size_t index = 0; index < 30; ++index) {
    network.start_new_member(kFirewalls.at(index % kFirewalls.size()));
  }
  EXPECT_FALSE(world.run_until([&] { return network.count_invalid_entries() > 0; }, 15min, 500ms));
  EXPECT_TRUE(network.wait_until_converged(1s));
}

TEST_F(JoinTest, UnreachableNodeNamesTheCauseAndTheFix) {
  start_network(12);
  const Member& dropped = network.start_new_member(sim::Firewall::kDrop);
  const Member& rejected = network.start_new_member(sim::Firewall::kReject);
  const Member& translated = network.start_new_member(sim::Firewall::kStatefulNat);
  Member& misconfigured = network.add_member();
  misconfigured.options.advertised_endpoint = sim::get_endpoint(network.members[1].host);
  network.start_member(misconfigured);
  ASSERT_TRUE(network.wait_until_converged(15s));

  world.run_for(10s);
  const auto get_reason = [](const Member& member) {
    return member.get_router().get_reachability_reason();
  };
  EXPECT_THAT(get_reason(dropped), AllOf(HasSubstr("dropped"), HasSubstr("TCP port 7000")));
  EXPECT_THAT(get_reason(rejected), AllOf(HasSubstr("rejected"), HasSubstr("TCP port 7000")));
  EXPECT_THAT(get_reason(translated), AllOf(HasSubstr("stateful"), HasSubstr("forward port 7000")));
  EXPECT_THAT(get_reason(misconfigured),
              AllOf(HasSubstr(misconfigured.host.address.to_text()), HasSubstr("--advertise")));
}

TEST_F(JoinTest, TalkativeNodeBehindNatStaysUnreachable) {
  start_network(8);
  Member& talker = network.start_new_member(sim::Firewall::kStatefulNat);
  ASSERT_TRUE(network.wait_until_converged(15s));
  // The lookups open a NAT mapping to every node.
  for (int round = 0; round < 16; ++round) {
    for (int lookup = 0; lookup < 10; ++lookup) {
      EXPECT_TRUE(world.run_task(
          talker.get_router().find_nearest(world.get_random()(), 7, PositionSet::kActive)));
    }
    world.run_for(60s);
    ASSERT_EQ(talker.get_router().get_reachability(), Reachability::kUnreachable) << round;
  }
  EXPECT_EQ(network.count_holders(talker), 0);
}

TEST_F(JoinTest, NodeBehindNatStaysUnreachableAfterARestartWithinTheNatTimeout) {
  start_network(12);
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  for (const Duration uptime : {4s, 8s, 20s, 40s, 40s}) {
    EXPECT_FALSE(world.run_until([&] { return network.count_holders(member) > 0; }, uptime));
    for (int lookup = 0; uptime > 10s && lookup < 20; ++lookup) {
      std::ignore = world.run_task(
          member.get_router().find_nearest(world.get_random()(), 7, PositionSet::kActive));
    }
    network.start_member(member);
  }
  EXPECT_FALSE(world.run_until([&] { return network.count_holders(member) > 0; }, 15min, 1s));
  EXPECT_TRUE(network.has_final_states());
}

TEST_F(JoinTest, NodeJoinsOnceItsEndpointIsCorrectedOrItsFirewallOpens) {
  start_network(10);
  Member& blocked = network.start_new_member(sim::Firewall::kDrop);
  Member& mapped = network.add_member();
  mapped.options.advertised_endpoint = Endpoint{mapped.host.address, 9};
  network.start_member(mapped);
  ASSERT_TRUE(network.wait_until_converged(15s));
  world.run_for(10min);

  mapped.options.advertised_endpoint = sim::get_endpoint(mapped.host);
  mapped.get_router().set_advertised_endpoint(mapped.options.advertised_endpoint);
  EXPECT_TRUE(network.wait_until_converged(3s));
  blocked.host.firewall = sim::Firewall::kOpen;
  EXPECT_TRUE(network.wait_until_converged(90s));
}

TEST_F(JoinTest, NodeThatSkipsTheSelfCheckIsNotAdmitted) {
  start_network(10);
  sim::Host& host = world.add_host({}, sim::Firewall::kDrop);
  const NodeIdentity identity = world.issue_identity();
  sim::Process process(world, host, identity.key_pair.public_key);
  wire::PingRequest request;
  request.set_sender_record(
      sign_record(process.context.get_codec(), identity,
                  {sim::get_endpoint(host), NodeState::kActive, 0xffff, 0, 1}));
  for (int round = 0; round < 10; ++round) {
    for (const RecordPtr& record : network.list_true_records()) {
      ASSERT_TRUE(world.run_task(call_rpc(process.transport, get_destination(*record), request)));
    }
    world.run_for(3s);
    for (const Member& member : network.members) {
      ASSERT_EQ(member.get_router().find_peer(identity.id), nullptr);
    }
  }
}

TEST_F(JoinTest, ViewIsCompleteOnlyOnceItMatchesTheTrueGroups) {
  start_network(150);
  Member& member = network.members[7];
  member.host.disk.content = {};
  network.start_member(member);
  EXPECT_FALSE(member.get_router().has_complete_view());
  ASSERT_TRUE(world.run_until([&] { return member.get_router().has_complete_view(); }, 20s, 10ms));

  const auto true_records = network.list_true_records();
  for (const Position position :
       BandLayout(member.identity.id.get_prefix(), 0, 16).list_positions(0xffff)) {
    EXPECT_EQ(list_ids(member.get_router().rank_nearest(position, 16, PositionSet::kActive)),
              network.rank_truly(true_records, position, 16));
  }
}

TEST_F(JoinTest, ViewStaysCompleteUntilANodeWithoutBandsJoinsAgain) {
  start_network(10);
  Member& member = network.members[3];
  Router& router = member.get_router();
  router.publish_positions(NodeState::kActive, {0xff, 0x10000});
  EXPECT_TRUE(router.has_complete_view());
  router.publish_positions(NodeState::kLeaving, {});
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 2s));
  router.publish_positions(NodeState::kSyncing, {0, 0xffff});
  EXPECT_FALSE(router.has_complete_view());
  EXPECT_TRUE(network.wait_until_converged(2s));
}

class SharedAddressTest : public RouterFixture {
 protected:
  void start_machines(int machine_count, int nodes_per_machine) {
    for (int machine = 0; machine < machine_count; ++machine) {
      sim::Host& host = network.start_new_member().host;
      for (int index = 1; index < nodes_per_machine; ++index) {
        Member& member = network.members.emplace_back(host, world.issue_identity());
        member.options.listen_endpoint.port += index;
        network.start_member(member);
      }
    }
  }
};

TEST_F(SharedAddressTest, NodesOnOneAddressFoundANetwork) {
  start_machines(1, 6);
  EXPECT_TRUE(network.wait_until_converged(5s)) << network.describe_members();
}

TEST_F(SharedAddressTest, GroupsSkipNodesOfTheSameSubnet) {
  world.get_config().parameters = {.section_depth = 2, .failure_domain = FailureDomain::kSubnet};
  start_machines(25, 10);
  EXPECT_TRUE(network.wait_until_converged(30s)) << network.describe_members();
  EXPECT_EQ(network.measure_lookup_accuracy(network.add_client(), 500), 1);
}

TEST(GrowthTest, SyncingJoinersDoNotHideTheActiveNodes) {
  RouterNetwork network({.parameters = {.section_depth = 2}});
  for (int index = 0; index < 30; ++index) network.start_new_member();
  ASSERT_TRUE(network.wait_until_converged(10s));
  const auto is_in_lower_half = [](const Member& member) {
    return member.identity.id.get_prefix() >> 63 == 0;
  };
  ASSERT_NEAR(std::ranges::count_if(network.members, is_in_lower_half), 15, 8)
      << "with this seed, a half has too few active nodes for one set of holders";
  for (int index = 0; index < 300; ++index) {
    network.start_new_member().running->activates_positions = false;
  }
  network.world.run_for(90s);
  EXPECT_EQ(network.measure_view_accuracy(500), 1);
  EXPECT_EQ(network.measure_lookup_accuracy(network.add_client(), 200), 1);
}

// SharedCoreTest covers dials that are slow because of a queue.
TEST_F(JoinTest, LongPathDoesNotCountAsLoad) {
  start_network(80);
  for (int index = 0; index < 10; ++index)
    network.start_new_member(sim::Firewall::kOpen, {.latency = 750ms});
  EXPECT_TRUE(network.wait_until_converged(100s));
  world.run_for(2min);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(JoinTest, SlowSelfCheckCausesNoFurtherListing) {
  start_network(20);
  const auto count_listings = [&](Duration self_check_delay) {
    const TimePoint resume_time = world.get_time() + self_check_delay;
    const Member& joiner = network.start_new_member();
    int listing_count = 0;
    for (const Member& member : network.members) {
      member.running->interceptor = [&](const IncomingRequest& request) {
        const bool is_from_joiner = request.peer_key == joiner.identity.key_pair.public_key;
        listing_count += is_from_joiner && request.method == Rpc<wire::ListSectionRequest>::kMethod;
        return is_from_joiner && world.get_time() < resume_time
                   ? std::optional(answer_with(make_error(ErrorCode::kBusy, "overloaded")))
                   : std::nullopt;
      };
    }
    EXPECT_TRUE(
        world.run_until([&] { return joiner.get_router().has_complete_view(); }, 1min, 10ms));
    for (const Member& member : network.members) member.running->interceptor = nullptr;
    return listing_count;
  };
  const int prompt_count = count_listings(0s);
  world.run_for(10s);
  EXPECT_EQ(count_listings(35s), prompt_count);
}

// Each method has its own limit, so that frequent pings hide no burst of a rare and large request.
TEST_F(JoinTest, TimersOfNodesThatStartTogetherDoNotFireTogether) {
  constexpr int kSecondCount = 600;
  constexpr int kByteWindowSeconds = 10;
  // Release 0.3.0 had this test's limit at 204,000 bytes, three times its mean.
  constexpr uint64_t kMaxBytesPerSecond = 150'000;
  // Of 60 independent timers, at most this many more fire in one second by chance.
  constexpr uint64_t kChanceCount = 10;
  start_network(60);
  world.run_for(60s);
  int second = 0;
  using Counts = std::array<uint64_t, kSecondCount>;
  Counts request_counts{};
  std::map<MethodId, Counts> counts_by_method;
  for (const Member& member : network.members) {
    member.running->interceptor = [&](const IncomingRequest& request) {
      ++request_counts.at(second);
      ++counts_by_method[request.method].at(second);
      return std::nullopt;
    };
  }
  const auto count_sent_bytes = [&] {
    uint64_t byte_count = 0;
    for (const Member& member : network.members)
      byte_count += member.running->process.transport.get_statistics().sent_bytes;
    return byte_count;
  };
  std::array<uint64_t, kSecondCount / kByteWindowSeconds> byte_counts{};
  for (; second < kSecondCount; ++second) {
    const uint64_t old_byte_count = count_sent_bytes();
    world.run_for(1s);
    const uint64_t byte_count = count_sent_bytes() - old_byte_count;
    EXPECT_LT(byte_count, kMaxBytesPerSecond) << second;
    byte_counts.at(second / kByteWindowSeconds) += byte_count;
  }
  const auto multiply_mean = [](const auto& counts, uint64_t factor) {
    return factor * std::reduce(counts.begin(), counts.end()) / counts.size();
  };
  EXPECT_LT(std::ranges::max(request_counts), multiply_mean(request_counts, 3));
  EXPECT_LT(std::ranges::max(byte_counts), multiply_mean(byte_counts, 2));
  for (const auto& [method, counts] : counts_by_method)
    EXPECT_LE(std::ranges::max(counts), multiply_mean(counts, 3) + kChanceCount) << method;
}

}  // namespace
}  // namespace larkspur::membership_sim
