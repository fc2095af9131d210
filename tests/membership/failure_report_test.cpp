#include <ranges>

#include "common/rpc/relay_rpc.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

// Every third member is behind a firewall.
void start_mixed_network(RouterNetwork& network, size_t node_count) {
  network.world.get_config().parameters.allows_relayed_nodes = true;
  while (network.members.size() < node_count - node_count / 3) network.start_new_member();
  ASSERT_TRUE(network.wait_until_converged(1min));
  while (network.members.size() < node_count) network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(1min));
  network.world.run_for(30s);
}

class FailureReportTest : public RouterFixture {
 protected:
  // Counts the requests with `method` that `member` receives from now on.
  void count_requests(Member& member, MethodId method) {
    member.running->interceptor = [this, method](IncomingRequest& request) {
      if (request.method == method) ++request_count;
      return std::nullopt;
    };
  }

  void send_gossip(const Member& sender, const wire::GossipRequest& request) {
    const Destination receiver = get_destination(*network.members[1].get_router().get_own_record());
    ASSERT_TRUE(world.run_task(call_rpc(sender.running->process.transport, receiver, request)));
  }

  size_t request_count = 0;
};

TEST_F(FailureReportTest, ReplayedReportsCauseNoProbes) {
  start_network(30);
  Member& subject = network.members[5];
  Member& replayer = network.members[6];
  wire::GossipRequest replay;
  replayer.running->interceptor = [&](IncomingRequest& request) {
    if (request.method == Rpc<wire::GossipRequest>::kMethod) {
      replay.mutable_failure_reports()->MergeFrom(
          parse_message<wire::GossipRequest>(request.body)->failure_reports());
    }
    return std::nullopt;
  };
  subject.running.reset();
  world.run_for(30s);
  replayer.running->interceptor = nullptr;
  ASSERT_GE(replay.failure_reports_size(), 2);
  network.start_member(subject);
  world.run_for(6min);

  count_requests(subject, Rpc<wire::PingRequest>::kMethod);
  send_gossip(replayer, replay);
  world.run_for(10s);
  EXPECT_LT(request_count, 10) << "more nodes than its monitors probed the subject";
}

TEST_F(FailureReportTest, TwoColludersCauseABoundedNumberOfProbes) {
  start_network(24);
  const Transport& transport = network.members[1].running->process.transport;
  const uint64_t old_dial_count = transport.get_statistics().dial_count;
  for (const TimePoint end_time = world.get_time() + 50s; world.get_time() < end_time;) {
    for (size_t index = 4; index < network.members.size(); ++index) {
      for (const size_t reporter_index : {2, 3}) {
        send_false_report(world, network.members[reporter_index], network.members[index],
                          network.members[1]);
      }
    }
  }
  // 32 probes, and the dials of an idle node.
  EXPECT_LT(transport.get_statistics().dial_count - old_dial_count, 64);
}

TEST_F(FailureReportTest, NodeThatSomeTablesLackIsNotProbedAgainAndAgain) {
  start_network(32);
  Member& joiner = network.start_new_member();
  joiner.running->interceptor =
      [&](IncomingRequest& request) -> std::optional<Task<Result<Message>>> {
    if (request.method != Rpc<wire::PingRequest>::kMethod) return std::nullopt;
    if (request.peer_key.get_prefix() % 4 == 0) return stay_silent(joiner.host.loop);
    ++request_count;
    return std::nullopt;
  };
  world.run_for(3min);
  ASSERT_GT(network.count_holders(joiner), 16);
  ASSERT_LT(network.count_holders(joiner), 30);
  request_count = 0;
  world.run_for(3min);
  // Its monitors send 48 pings, and each other node at most one.
  EXPECT_LT(request_count, 90);
}

TEST_F(FailureReportTest, SecondDeathWithinAMinuteIsReportedAgain) {
  start_network(40);
  Member& member = network.members[5];
  member.running.reset();
  ASSERT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 20s));
  network.start_member(member);
  ASSERT_TRUE(world.run_until([&] { return network.count_holders(member) == 39; }, 20s));
  world.run_for(2s);
  RouterNetwork::power_off(member);
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 60s, 1s));
}

TEST_F(FailureReportTest, NodesThatMissedTheReportsGetThemAgain) {
  start_network(40);
  // The peer is so new that its omission from another table starts no probe.
  Member& member = network.members.back();
  for (const Member& other : network.members | std::views::take(8)) {
    other.running->interceptor = [](const IncomingRequest& request) {
      const bool is_gossip = request.method == Rpc<wire::GossipRequest>::kMethod;
      return is_gossip ? std::optional(answer_with(Message())) : std::nullopt;
    };
  }
  member.running.reset();
  world.run_for(18s);
  ASSERT_GT(network.count_holders(member), 0);
  for (const Member& other : network.members | std::views::take(8))
    other.running->interceptor = nullptr;
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 20s));
}

TEST_F(FailureReportTest, KilledRelayedNodeIsEvictedWithoutTheSectionCallingItsRelays) {
  start_mixed_network(network, 75);
  for (Member& member : network.members)
    count_requests(member, Rpc<wire::RequestDialBackRequest>::kMethod);
  network.members.back().running.reset();
  ASSERT_TRUE(
      world.run_until([&] { return network.count_holders(network.members.back()) < 74; }, 20s));
  request_count = 0;
  world.run_for(6s);
  EXPECT_EQ(network.count_invalid_entries(), 0);
  EXPECT_LT(request_count, 100) << "the 50 dialable nodes each asked 3 relays";
}

TEST_F(FailureReportTest, RelayedNodeRefutesTheFalseReportsOfItsRelays) {
  start_mixed_network(network, 24);
  const Member& subject = network.members.back();
  const RecordPtr record = subject.get_router().get_own_record();
  for (const Member& relay : network.members) {
    if (std::ranges::count(record->route.relays, relay.identity.key_pair.public_key,
                           &RelayAddress::key) > 0) {
      send_false_report(world, relay, subject, network.members[20], record->sequence);
    }
  }
  world.run_for(30s);
  EXPECT_EQ(count_evictions(), 0);
  EXPECT_GT(subject.get_router().get_own_record()->sequence, record->sequence);
}

TEST_F(FailureReportTest, NodeWhoseHandshakesStallDisputesFalseReports) {
  start_network(30);
  // The connections of the start have closed by then.
  world.run_for(5min);
  const Member& subject = network.members[5];
  const uint64_t sequence = subject.get_router().get_own_record()->sequence;
  subject.host.firewall = sim::Firewall::kStall;
  for (const size_t index : {2, 3})
    send_false_report(world, network.members[index], subject, network.members[1], sequence);
  world.run_for(1min);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(FailureReportTest, DisputedReportDoesNotDelayTheEvictionOfANodeThatThenStops) {
  start_network(40);
  const Member& subject = network.members[5];
  send_false_report(world, network.members[2], subject, network.members[1],
                    subject.get_router().get_own_record()->sequence);
  world.run_for(2s);
  subject.host.loop.set_paused(true);
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(subject) == 0; }, 60s, 1s));
}

TEST_F(FailureReportTest, ReportsOfAPartitionDoNotReachTheOtherSideAfterItHeals) {
  start_network(60);
  const auto is_in_minority = [](const sim::Host& host) { return host.index % 4 == 1; };
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return is_in_minority(source) != is_in_minority(target);
  });
  world.run_for(70s);
  std::set<uint64_t> reported_ids;
  for (Member& member : network.members) {
    member.running->interceptor = [&](const IncomingRequest& request) {
      if (request.method != Rpc<wire::GossipRequest>::kMethod) return std::nullopt;
      const auto gossip = parse_message<wire::GossipRequest>(request.body);
      const uint64_t id_prefix = member.identity.id.get_prefix();
      for (const wire::Signed& report : gossip->failure_reports()) {
        if (parse_message<wire::FailureReport>(report.body())->subject_id_prefix() == id_prefix)
          reported_ids.insert(id_prefix);
      }
      return std::nullopt;
    };
  }
  world.get_network().set_partition({});
  ASSERT_TRUE(network.wait_until_converged(1min));
  world.run_for(30s);
  EXPECT_EQ(reported_ids.size(), 0);
}

TEST_F(FailureReportTest, RelayedNodeDialsAgainIfTheCallerIsClosingTheReusedConnection) {
  world.get_config().parameters.allows_relayed_nodes = true;
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  for (Member& caller : network.members | std::views::take(14)) {
    caller.running->interceptor = [&](IncomingRequest& request) {
      if (request.method == Rpc<wire::CompleteDialBackRequest>::kMethod &&
          parse_message<wire::CompleteDialBackRequest>(request.body)->is_reused()) {
        ++request_count;
        caller.running->process.transport.release_connection(request.peer_key);
      }
      return std::nullopt;
    };
    EXPECT_TRUE(
        world.run_task(call_rpc(caller.get_router().get_context().transport,
                                get_destination(*member.get_router().get_own_record()),
                                wire::ListSectionRequest(), {.use_fresh_connection = true})));
  }
  EXPECT_GT(request_count, 0);
}

class MassFailureTest : public testing::TestWithParam<uint64_t> {};

// Most monitors and relays of a failed node have failed too.
TEST_P(MassFailureTest, SeventyPercentOfTheNodesAreOutWithinOneMinute) {
  spdlog::set_level(spdlog::level::err);
  RouterNetwork network({.seed = GetParam()});
  start_mixed_network(network, 120);
  for (Member& member : network.members) {
    const double fraction = network.world.get_random().generate_fraction();
    if (fraction >= 0.7) continue;
    member.host.is_online = fraction < 0.25;
    member.running.reset();
  }
  network.world.run_for(60s);
  EXPECT_EQ(network.count_invalid_entries(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MassFailureTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace larkspur::membership_sim
