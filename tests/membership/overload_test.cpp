#include <gmock/gmock.h>

#include <ranges>

#include "common/rpc/routing_rpc.hpp"
#include "testing/support/known_bug.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

Task<Result<Message>> report_dropped_dial(EventLoop& loop, Duration delay) {
  co_await sleep_for(loop, delay);
  wire::CheckReachabilityResponse report;
  report.set_outcome(wire::DIAL_OUTCOME_DROPPED);
  report.set_observed_address(IpAddress::from_v4(1).to_bytes());
  co_return Message{report.SerializeAsString(), {}};
}

// Nodes that are dialable, but answer new connections too late.
class OverloadTest : public RouterFixture {
 protected:
  bool wait_until_unreachable(const Member& member, Duration timeout) {
    return world.run_until(
        [&] { return member.get_router().get_reachability() == Reachability::kUnreachable; },
        timeout, 500ms);
  }

  // Stops the last member, while the first `overloaded_count` keep announcing overload to all.
  bool is_stopped_peer_evicted_in_time(size_t overloaded_count) {
    const Member& stopped = network.members.back();
    stopped.host.loop.set_paused(true);
    for (int round = 0; round < 240; ++round) {
      std::vector<Task<Result<Reply<wire::PingResponse>>>> pings;
      for (const Member& sender : network.members | std::views::take(overloaded_count)) {
        wire::PingRequest request;
        request.set_sender_record(sender.get_router().get_own_record()->encoded);
        request.mutable_condition()->set_is_overloaded(true);
        request.mutable_condition()->set_is_starved(true);
        for (const RecordPtr& peer : sender.get_router().list_peers()) {
          pings.push_back(
              call_rpc(sender.running->process.transport, get_destination(*peer), request));
          pings.back().start();
        }
      }
      world.run_for(250ms);
    }
    return network.count_holders(stopped) == 0;
  }

  // Replaces the answer of each member as a dial-back server by that of `answer`.
  void intercept_self_checks(std::function<Task<Result<Message>>(Member&)> answer) {
    for (Member& member : network.members) {
      member.running->interceptor = [&member, answer](IncomingRequest& request) {
        const bool is_self_check = request.method == Rpc<wire::CheckReachabilityRequest>::kMethod;
        return is_self_check ? std::optional(answer(member)) : std::nullopt;
      };
    }
  }
};

TEST_F(OverloadTest, NodeWhoseHandshakesStallNeitherWithdrawsNorIsEvicted) {
  start_network(20);
  Member& member = network.members[5];
  member.host.firewall = sim::Firewall::kStall;
  EXPECT_FALSE(wait_until_unreachable(member, 170s));
  member.host.firewall = sim::Firewall::kOpen;
  EXPECT_FALSE(wait_until_unreachable(member, 60s));
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(OverloadTest, JoinerWhoseHandshakesStallKeepsProbing) {
  start_network(20);
  Member& joiner = network.start_new_member(sim::Firewall::kStall);
  EXPECT_FALSE(wait_until_unreachable(joiner, 2min));
  EXPECT_EQ(network.count_holders(joiner), 0);
  joiner.host.firewall = sim::Firewall::kOpen;
  EXPECT_TRUE(network.wait_until_converged(30s));
}

TEST_F(OverloadTest, NodeWhoseHandshakesStallForGoodWithdrawsAndNamesTheCause) {
  start_network(20);
  Member& member = network.members[5];
  member.host.firewall = sim::Firewall::kStall;
  ASSERT_TRUE(network.wait_until_converged(5min));
  EXPECT_THAT(member.get_router().get_reachability_reason(), testing::HasSubstr("no answer"));
}

TEST_F(OverloadTest, NodeThatCompletesHandshakesButAnswersNothingWithdrawsPromptly) {
  start_network(20);
  Member& member = network.members[5];
  member.running->interceptor = [&](IncomingRequest&) { return stay_silent(member.host.loop); };
  EXPECT_TRUE(wait_until_unreachable(member, 70s));
}

TEST_F(OverloadTest, JoinerDefersOneReportAmongBusyWitnesses) {
  start_network(14);
  // A round has six requests.
  intercept_self_checks([request_count = std::make_shared<int>()](Member& member) {
    return ++*request_count % 6 == 0 ? report_dropped_dial(member.host.loop, 5s)
                                     : answer_with(make_error(ErrorCode::kBusy, "overloaded"));
  });
  const Member& joiner = network.start_new_member();
  EXPECT_FALSE(wait_until_unreachable(joiner, 40s));
  EXPECT_TRUE(wait_until_unreachable(joiner, 60s));
}

TEST_F(OverloadTest, JoinerDefersReportsThatArriveLate) {
  start_network(14);
  intercept_self_checks([](Member& member) { return report_dropped_dial(member.host.loop, 9s); });
  const Member& joiner = network.start_new_member();
  EXPECT_FALSE(wait_until_unreachable(joiner, 40s));
  EXPECT_TRUE(wait_until_unreachable(joiner, 60s));
}

TEST_F(OverloadTest, NodeWithSlowDialsEvictsSeveralDeadCoHoldersWithinOneMinute) {
  start_network(30);
  network.members[20].host.link.latency = 170ms;
  world.run_for(5min);
  for (size_t index = 1; index <= 6; ++index) RouterNetwork::power_off(network.members[index]);
  EXPECT_TRUE(world.run_until([&] { return network.count_invalid_entries() == 0; }, 60s, 1s));
}

TEST_F(OverloadTest, NodeThatRarelyRunsIsNotEvicted) {
  start_network(12);
  Member& member = network.members[5];
  member.host.firewall = sim::Firewall::kStall;
  // The node runs for one second in every 20.
  for (int round = 0; round < 7; ++round) {
    member.host.loop.set_paused(true);
    world.run_for(19s);
    member.host.loop.set_paused(false);
    world.run_for(1s);
  }
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(OverloadTest, StoppedCoHolderIsOutWithinOneMinute) {
  start_network(20);
  for (size_t index = 1; index < 8; ++index) {
    Member& stopped = network.members[index];
    stopped.host.loop.set_paused(true);
    EXPECT_TRUE(world.run_until([&] { return network.count_holders(stopped) == 0; }, 60s, 1s))
        << index;
    RouterNetwork::power_off(stopped);
  }
}

TEST_F(OverloadTest, StoppedPeerThatAnnouncedItsOverloadIsOutWithinOneMinute) {
  start_network(12);
  Member& member = network.members[5];
  member.host.link.latency = 600ms;
  world.run_for(3min);
  EXPECT_EQ(count_evictions(), 0);
  member.host.loop.set_paused(true);
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 60s, 1s));
}

TEST_F(OverloadTest, FalseOverloadOfOnePeerDelaysNoEviction) {
  start_network(12);
  EXPECT_TRUE(is_stopped_peer_evicted_in_time(1));
}

TEST_F(OverloadTest, OverloadOfMostPeersDelaysNoEviction) {
  start_network(12);
  EXPECT_TRUE(is_stopped_peer_evicted_in_time(11));
}

TEST_F(OverloadTest, NodeOnALongPathWithdrawsWithinTwoMinutesOnceItIsUndialable) {
  start_network(40);
  const Member& member = network.start_new_member(sim::Firewall::kOpen, {.latency = 750ms});
  ASSERT_TRUE(world.run_until([&] { return network.count_holders(member) > 0; }, 5min, 1s));
  member.host.firewall = sim::Firewall::kDrop;
  EXPECT_TRUE(wait_until_unreachable(member, 2min));
}

TEST_F(OverloadTest, NodeThatStaysSlowIsEvictedOnceItIsUndialable) {
  start_network(12);
  Member& member = network.members[5];
  member.host.link.latency = 500ms;
  world.run_for(3min);
  intercept_self_checks([](Member& server) { return stay_silent(server.host.loop); });
  member.host.firewall = sim::Firewall::kDrop;
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 5min, 1s));
}

TEST_F(OverloadTest, PeerThatResumesAfterItsEvictionReturnsToAllTables) {
  start_network(60);
  Member& member = network.members[5];
  member.host.loop.set_paused(true);
  world.run_for(100s);
  EXPECT_EQ(network.count_holders(member), 0);
  member.host.loop.set_paused(false);
  EXPECT_TRUE(world.run_until([&] { return network.count_holders(member) == 59; }, 20s));
}

TEST_F(OverloadTest, OneFalseReportMakesOnlyTheMonitorsDialAStalledPeer) {
  start_network(60);
  world.run_for(11min);
  Member& accused = network.members[5];
  const auto count_diallers = [&](TimePoint start_time) {
    return std::ranges::count_if(network.members, [&](const Member& member) {
      return member.running->process.transport.get_last_contact_time(accused.host.address) >
             start_time;
    });
  };
  accused.host.firewall = sim::Firewall::kStall;
  const TimePoint start_time = world.get_time();
  for (size_t index = 11; index < 40; ++index)
    send_false_report(world, network.members[10], accused, network.members[index]);
  world.run_for(5s);
  EXPECT_LT(count_diallers(start_time), 20);
  world.run_for(50s);
  EXPECT_EQ(count_evictions(), 0);
}

// All nodes lack CPU time, so all announce overload and answer late. Every third is relayed.
class LateAnswerTest : public RouterFixture {
 protected:
  void start_overloaded_network(Duration max_pause, size_t overloaded_count = kNodeCount) {
    max_pause_ = max_pause;
    overloaded_count_ = overloaded_count;
    world.get_config().parameters.allows_relayed_nodes = true;
    for (size_t index = 0; index < kNodeCount; ++index)
      network.start_new_member(index % 3 == 2 ? sim::Firewall::kReject : sim::Firewall::kOpen);
    ASSERT_TRUE(network.wait_until_converged(1min));
    run_with_pauses(90s);
  }

  // Between two time slices of 50 ms, each overloaded host is paused for up to `max_pause_`.
  void run_with_pauses(Duration duration) {
    for (const TimePoint end_time = world.get_time() + duration; world.get_time() < end_time;) {
      for (size_t index = 0; index < kNodeCount; ++index) {
        const bool is_paused = world.get_time() < resume_times_.at(index);
        network.members[index].host.loop.set_paused(is_paused);
        if (is_paused || index >= overloaded_count_) continue;
        const double fraction = world.get_random().generate_fraction();
        resume_times_.at(index) =
            world.get_time() + from_seconds(fraction * to_seconds(max_pause_));
      }
      world.run_for(50ms);
    }
  }

  // Returns the number of tables that list the member `duration` later.
  size_t stop_member(size_t index, Duration duration) {
    resume_times_.at(index) = TimePoint::max();
    run_with_pauses(duration);
    return network.count_holders(network.members[index]);
  }

  static constexpr size_t kNodeCount = 30;

 private:
  Duration max_pause_{};
  size_t overloaded_count_ = 0;
  std::array<TimePoint, kNodeCount> resume_times_{};
};

TEST_F(LateAnswerTest, StoppedPeersAreOutWithinOneMinute) {
  start_overloaded_network(1s);
  size_t running_count = kNodeCount;
  for (const size_t index : {4, 5, 6, 8}) {
    const uint64_t old_eviction_count = count_evictions();
    EXPECT_EQ(stop_member(index, 60s), 0) << index;
    EXPECT_EQ(count_evictions() - old_eviction_count, --running_count) << index;
    RouterNetwork::power_off(network.members[index]);
  }
}

TEST_F(LateAnswerTest, StoppedPeerIsOutWithinOneMinuteWhileDialsOfLivePeersTimeOut) {
  start_overloaded_network(6s);
  run_with_pauses(3min);
  EXPECT_EQ(count_evictions(), 0);
  const size_t holder_count = stop_member(4, 60s);
  EXPECT_EQ(holder_count, 0);
}

TEST_F(LateAnswerTest, StarvationOfThreePeersDelaysNoEvictionOfOthers) {
  start_overloaded_network(12s, 3);
  // A node whose own subjects are starved can announce overload, and then has the grace period.
  const auto announces_overload = [&](const Member& member) {
    const Member& caller = network.members[3];
    wire::PingRequest ping;
    ping.set_sender_record(caller.get_router().get_own_record()->encoded);
    const auto reply =
        world.run_task(call_rpc(caller.get_router().get_context().transport,
                                get_destination(*member.get_router().get_own_record()), ping));
    return !reply || reply->body.condition().is_overloaded();
  };
  for (size_t index = 4, prompt_eviction_count = 0; prompt_eviction_count < 3; ++index) {
    Member& stopped = network.members.at(index);
    const bool has_grace_period = announces_overload(stopped);
    stop_member(index, 60s);
    if (!has_grace_period) {
      ++prompt_eviction_count;
      for (const Member& member : network.members | std::views::drop(3))
        EXPECT_FALSE(member.running && member.get_router().find_peer(stopped.identity.id)) << index;
    }
    EXPECT_EQ(stop_member(index, 4min), 0) << index;
    RouterNetwork::power_off(stopped);
  }
}

TEST_F(LateAnswerTest, SiblingsDoNotRepeatTheGracePeriodOfStarvedMonitors) {
  start_overloaded_network(10s);
  run_with_pauses(3min);
  // A few nodes are paused whenever the reports reach them.
  EXPECT_LE(stop_member(4, 270s), kNodeCount / 5);
}

TEST_F(LateAnswerTest, StalledDialsOfOtherSiblingsReportNoPeerThatItsMonitorsHear) {
  start_overloaded_network(10s);
  run_with_pauses(3min);
  const Member& subject = network.members[4];
  world.get_network().set_handshake_filter([&](const sim::Host& source, const sim::Host& target) {
    return &target == &subject.host && source.index % 6 == 0;
  });
  for (const Member& member : network.members) {
    if (member.host.index % 6 == 0) member.get_router().report_failure(subject.identity.id);
  }
  // The subject disputes each report with a new record.
  const uint64_t sequence = subject.get_router().get_own_record()->sequence;
  run_with_pauses(5min);
  EXPECT_EQ(subject.get_router().get_own_record()->sequence, sequence);
}

TEST_F(LateAnswerTest, StoppedPeerIsOutWithinOneMinuteWhileAllNodesAreStarved) {
  start_overloaded_network(10s);
  run_with_pauses(3min);
  ASSERT_GT(network.count_holders(network.members[4]), kNodeCount / 2);
  EXPECT_KNOWN_BUG(stop_member(4, 60s) == 0);
}

}  // namespace
}  // namespace larkspur::membership_sim
