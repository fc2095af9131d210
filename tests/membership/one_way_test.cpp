// Firewalls that drop only some of a node's new connections.
#include <ranges>

#include "common/rpc/relay_rpc.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

// The parameter is the seed.
class OneWayTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 16;

  OneWayTest() {
    spdlog::set_level(spdlog::level::err);
    world.get_config().parameters.allows_relayed_nodes = true;
    for (size_t index = 0; index < kNodeCount; ++index) network.start_new_member();
    EXPECT_TRUE(network.wait_until_converged(30s));
    world.run_for(10s);
  }

  // Only the first `permitted_count` members can dial `member`, or with `is_outbound` be dialled by
  // it.
  void filter_dials(const Member& member, size_t permitted_count, bool is_outbound) {
    world.get_network().set_dial_filter(
        [=, &member](const sim::Host& source, const sim::Host& target) {
          return &(is_outbound ? source : target) == &member.host &&
                 (is_outbound ? target : source).index >= permitted_count;
        });
  }

  static bool is_relayed(const Member& member) {
    return member.get_router().get_own_record()->is_relayed();
  }
  static bool is_admitted(const Member& member) {
    return member.get_router().check_mutual_admission().has_value();
  }

  bool is_other_member_affected(const Member& member) const {
    return std::ranges::any_of(network.members, [&](const Member& other) {
      return &other != &member && (is_relayed(other) || !is_admitted(other));
    });
  }

  void expect_relayed_while_filtered(const Member& member) {
    ASSERT_TRUE(world.run_until([&] { return is_relayed(member); }, 5min, 1s));
    EXPECT_FALSE(world.run_until(
        [&] { return !is_relayed(member) || is_other_member_affected(member); }, 20min, 1s));
    EXPECT_EQ(network.count_holders(member), network.members.size() - 1);
    EXPECT_TRUE(is_admitted(member));
    world.get_network().set_dial_filter({});
    EXPECT_TRUE(world.run_until([&] { return !is_relayed(member); }, 2min, 1s));
  }

  // Restarts a member that, like its last 4 siblings, can dial every node but the other side.
  void expect_no_wrong_rank_after_restart() {
    Member& member = network.members[5];
    const auto is_separated = [&member, first_index = network.members.size() - 4](
                                  const sim::Host& first, const sim::Host& second) {
      return &first == &member.host && second.index >= first_index;
    };
    member.running.reset();
    world.get_network().set_dial_filter([=](const sim::Host& source, const sim::Host& target) {
      return is_separated(source, target) || is_separated(target, source);
    });
    network.start_member(member);
    ASSERT_TRUE(world.run_until([&] { return member.get_router().has_complete_view(); }, 1min, 1s));
    EXPECT_FALSE(world.run_until([&] { return has_wrong_rank(member); }, 5min, 1s));
    EXPECT_EQ(member.get_router().list_peers().size(), network.members.size() - 1);
  }

  // Returns whether `member` would sign for an address outside its true groups.
  bool has_wrong_rank(const Member& member) {
    const Router& router = member.get_router();
    const std::vector<RecordPtr> true_records = network.list_true_records();
    const auto has_member = [&](const std::vector<NodeId>& ids) {
      return std::ranges::count(ids, member.identity.id) > 0;
    };
    return std::ranges::any_of(std::views::iota(Position{0}, Position{128}), [&](Position index) {
      const Position target = index << 57;
      return has_member(list_ids(router.rank_nearest(target, 5, PositionSet::kActive))) &&
             !router.may_be_outranked(target) &&
             !has_member(network.rank_truly(true_records, target, 5));
    });
  }

  RouterNetwork network{{.seed = GetParam()}};
  sim::World& world = network.world;
};

TEST_P(OneWayTest, MemberThatOnlyHalfOfItsSiblingsCanDialBecomesRelayed) {
  filter_dials(network.members.back(), kNodeCount / 2, false);
  expect_relayed_while_filtered(network.members.back());
}

TEST_P(OneWayTest, JoinerThatOnlyHalfOfItsSiblingsCanDialBecomesRelayed) {
  const Member& joiner = network.start_new_member();
  filter_dials(joiner, kNodeCount / 2, false);
  ASSERT_TRUE(world.run_until([&] { return is_relayed(joiner); }, 5min, 1s));
  // A single failed witness does not outweigh a later pass, so the node may go direct once more.
  world.run_until([&] { return !is_relayed(joiner); }, 1h, 1s);
  expect_relayed_while_filtered(joiner);
}

TEST_P(OneWayTest, MemberThatCannotDialKnowsItUntilItCan) {
  const Member& member = network.members.back();
  for (const size_t permitted_count : {0, 1}) {
    filter_dials(member, permitted_count, true);
    ASSERT_TRUE(world.run_until([&] { return !is_admitted(member); }, 5min, 1s));
    EXPECT_FALSE(member.get_router().has_complete_view());
    EXPECT_FALSE(world.run_until(
        [&] { return is_admitted(member) || is_other_member_affected(member); }, 10min, 1s));
    world.get_network().set_dial_filter({});
    // Returning peers rank before their dials end, so convergence can precede the admission.
    const TimePoint deadline = world.get_time() + 90s;
    EXPECT_TRUE(world.run_until([&] { return is_admitted(member); }, 90s));
    EXPECT_TRUE(network.wait_until_converged(deadline - world.get_time()));
    EXPECT_TRUE(is_admitted(member));
  }
}

TEST_P(OneWayTest, MemberThatCanDialOnlySomeSiblingsHasThemAllOrIsInactive) {
  const Member& member = network.members.back();
  for (const size_t permitted_count : {9, 7, 5, 3}) {
    filter_dials(member, permitted_count, true);
    for (const RecordPtr& peer : member.get_router().list_peers())
      member.get_router().report_failure(peer->id);
    world.run_for(6min);
    EXPECT_TRUE(!is_admitted(member) || member.get_router().list_peers().size() == kNodeCount - 1)
        << permitted_count;
  }
}

TEST_P(OneWayTest, UndialablePeersOfAnOldReleaseDoNotImplyAnOutboundBlock) {
  const Member& member = network.members.back();
  member.running->interceptor = [](IncomingRequest& request) {
    if (request.method == Rpc<wire::PingRequest>::kMethod) {
      auto ping = parse_message<wire::PingRequest>(request.body).value();
      ping.mutable_condition()->clear_is_self_check_stale();
      request.body = ping.SerializeAsString();
    }
    return std::nullopt;
  };
  filter_dials(member, 1, true);
  EXPECT_FALSE(world.run_until([&] { return !is_admitted(member); }, 6min, 1s));
}

TEST_P(OneWayTest, MemberThatFewSiblingsCannotDialIsInAllTables) {
  const Member& member = network.members.back();
  filter_dials(member, kNodeCount - 3, false);
  for (const Member& sibling : network.members)
    sibling.get_router().report_failure(member.identity.id);
  world.run_for(10min);
  EXPECT_FALSE(
      world.run_until([&] { return network.count_holders(member) != kNodeCount - 1; }, 10min, 1s));
}

TEST_P(OneWayTest, MemberThatFewSiblingsCannotDialLeavesNoTable) {
  const Member& member = network.members.back();
  filter_dials(member, kNodeCount - 3, false);
  for (const Member& sibling : network.members)
    sibling.get_router().report_failure(member.identity.id);
  EXPECT_FALSE(
      world.run_until([&] { return network.count_holders(member) != kNodeCount - 1; }, 5min, 1s));
}

TEST_P(OneWayTest, JoinerThatFewSiblingsCannotDialIsInAllTablesWithinOneMinute) {
  const Member& joiner = network.start_new_member();
  filter_dials(joiner, kNodeCount - 3, false);
  const auto is_in_all_tables = [&] { return network.count_holders(joiner) == kNodeCount; };
  EXPECT_TRUE(world.run_until(is_in_all_tables, 1min, 1s));
}

TEST_P(OneWayTest, JoinerAndFewSiblingsAdmitEachOtherAlthoughHandshakesStallBothWays) {
  const Member& joiner = network.start_new_member();
  world.get_network().set_handshake_filter([&](const sim::Host& source, const sim::Host& target) {
    return (&target == &joiner.host && source.index >= kNodeCount - 3) ||
           (&source == &joiner.host && target.index >= kNodeCount - 3);
  });
  const auto are_tables_complete = [&] {
    return network.count_holders(joiner) == kNodeCount &&
           joiner.get_router().list_peers().size() == kNodeCount;
  };
  EXPECT_TRUE(world.run_until(are_tables_complete, 3min, 1s));
  EXPECT_FALSE(world.run_until([&] { return !are_tables_complete(); }, 10min, 1s));
}

TEST_P(OneWayTest, RestartedMemberTakesNoRankOfSiblingsThatOnlyItCannotDial) {
  expect_no_wrong_rank_after_restart();
}

TEST_P(OneWayTest, RestartedMemberTakesNoRankOfRelayedSiblingsThatCannotDialIt) {
  for (int count = 0; count < 4; ++count) network.start_new_member(sim::Firewall::kDrop);
  ASSERT_TRUE(network.wait_until_converged(2min));
  expect_no_wrong_rank_after_restart();
}

TEST_P(OneWayTest, RestartedMemberTakesNoRankOfRelayedSiblingsWhoseDialsItRefuses) {
  for (int count = 0; count < 4; ++count) network.start_new_member(sim::Firewall::kDrop);
  ASSERT_TRUE(network.wait_until_converged(2min));
  const std::string key = network.members[5].get_router().get_own_record()->key.to_bytes();
  for (const Member& sibling : network.members | std::views::drop(kNodeCount)) {
    sibling.running->interceptor = [key](const IncomingRequest& request) {
      const bool is_refused =
          request.method == Rpc<wire::DialBackRequest>::kMethod && request.body.contains(key);
      const Error error{.code = ErrorCode::kUnavailable};
      return is_refused ? std::optional(answer_with(std::unexpected(error))) : std::nullopt;
    };
  }
  expect_no_wrong_rank_after_restart();
}

TEST_P(OneWayTest, MemberTakesNoRankOfAnEvictedSiblingWhoseRelaysOnlyItCannotReach) {
  const Member& sibling = network.start_new_member(sim::Firewall::kDrop);
  ASSERT_TRUE(network.wait_until_converged(2min));
  const Member& member = network.start_new_member();
  ASSERT_TRUE(network.wait_until_converged(2min));
  const auto is_separated = [&](const sim::Host& first, const sim::Host& second) {
    const RecordPtr record = sibling.get_router().get_own_record();
    const auto is_second = [&](const RelayAddress& relay) {
      return relay.endpoint.address == second.address;
    };
    return &first == &member.host &&
           (&second == &sibling.host || std::ranges::any_of(record->route.relays, is_second));
  };
  world.get_network().set_partition([=](const sim::Host& source, const sim::Host& target) {
    return is_separated(source, target) || is_separated(target, source);
  });
  world.run_for(3min);
  EXPECT_FALSE(world.run_until([&] { return has_wrong_rank(member); }, 10min, 1s));
}

TEST_P(OneWayTest, SiblingsWithoutAnOpenConnectionTakeADetourUntilTheirDialsSucceed) {
  const Member& member = network.members.back();
  world.run_for(5min);
  filter_dials(member, kNodeCount - 3, false);
  for (const Member& sibling : network.members)
    sibling.get_router().report_failure(member.identity.id);
  EXPECT_FALSE(
      world.run_until([&] { return network.count_holders(member) != kNodeCount - 1; }, 5min, 1s));
  world.get_network().set_dial_filter({});
  world.run_for(2min);
  for (const Member& sibling : network.members | std::views::take(kNodeCount - 1)) {
    wire::PingRequest ping;
    ping.set_sender_record(member.get_router().get_own_record()->encoded);
    const auto reply =
        world.run_task(call_rpc(member.get_router().get_context().transport,
                                get_destination(*sibling.get_router().get_own_record()), ping));
    EXPECT_TRUE(reply.value().body.is_sender_admitted());
  }
}

TEST_P(OneWayTest, DetourCarriesCallsButKeepsNoClosedPortInATable) {
  const Member& member = network.members.back();
  const Member& caller = network.members[kNodeCount - 2];
  filter_dials(member, kNodeCount - 3, false);
  caller.get_router().report_failure(member.identity.id);
  world.run_for(10min);
  const RecordPtr record = caller.get_router().find_peer(member.identity.id);
  ASSERT_TRUE(record && !record->is_relayed());
  Transport& transport = caller.get_router().get_context().transport;
  transport.disconnect(record->key);
  EXPECT_TRUE(
      world.run_task(call_rpc(transport, get_destination(*record), wire::ListSectionRequest())));

  // Without its self-check, the member does not withdraw.
  for (const Member& server : network.members) {
    server.running->interceptor = [&server](const IncomingRequest& request) {
      const bool is_self_check = request.method == Rpc<wire::CheckReachabilityRequest>::kMethod;
      return is_self_check ? std::optional(stay_silent(server.host.loop)) : std::nullopt;
    };
  }
  member.host.firewall = sim::Firewall::kDrop;
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 60s, 1s));
}

// Each of 6 members gets the same answers as the member of the previous test.
TEST_P(OneWayTest, OutboundFiltersOfFewSiblingsMakeNoMemberRelayed) {
  world.get_network().set_dial_filter([this](const sim::Host& source, const sim::Host& target) {
    return source.index >= network.members[kNodeCount - 3].host.index &&
           target.index >= network.members[4].host.index &&
           target.index < network.members[10].host.index;
  });
  world.run_for(10min);
  EXPECT_EQ(std::ranges::count_if(network.members, is_relayed), 0);
}

TEST_P(OneWayTest, RelayedNodeThatManySiblingsCannotAdmitKnowsIt) {
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  for (size_t index = 0; index < kNodeCount; index += 2) {
    network.members[index].running->interceptor = [](const IncomingRequest& request) {
      const bool is_dial_back = request.method == Rpc<wire::CompleteDialBackRequest>::kMethod;
      return is_dial_back ? std::optional(answer_with(Message())) : std::nullopt;
    };
  }
  ASSERT_TRUE(world.run_until([&] { return !is_admitted(member); }, 10min, 1s));
  EXPECT_FALSE(world.run_until(
      [&] { return is_admitted(member) || is_other_member_affected(member); }, 10min, 1s));
  for (const Member& other : network.members) other.running->interceptor = nullptr;
  EXPECT_TRUE(world.run_until([&] { return is_admitted(member); }, 1min, 1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OneWayTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace larkspur::membership_sim
