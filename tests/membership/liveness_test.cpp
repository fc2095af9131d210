#include "common/rpc/routing_rpc.hpp"
#include "tests/membership/fixture.hpp"
#include "tests/membership/revoking_ledger.hpp"

namespace larkspur::membership_sim {
namespace {

class LivenessTest : public RouterFixture {
 protected:
  bool wait_until_evicted(const Member& member, Duration timeout) {
    return world.run_until([&] { return network.count_holders(member) == 0; }, timeout, 1s);
  }

  // Returns whether every other running member has the current record of `member`.
  bool is_known_to_all(const Member& member) const {
    const RecordPtr record = member.get_router().get_own_record();
    return std::ranges::all_of(network.members, [&](const Member& other) {
      return &other == &member || !other.running ||
             other.get_router().find_peer(record->id) == record;
    });
  }

  void partition_by_parity() {
    world.get_network().set_partition([](const sim::Host& source, const sim::Host& target) {
      return source.index % 2 != target.index % 2;
    });
  }
};

TEST_F(LivenessTest, DeadCoHolderIsOutWithinOneMinute) {
  start_network(20);
  for (size_t index = 1; index < 8; ++index) {
    RouterNetwork::power_off(network.members[index]);
    EXPECT_TRUE(wait_until_evicted(network.members[index], 60s)) << index;
  }
  EXPECT_TRUE(network.wait_until_converged(1s));
}

TEST_F(LivenessTest, PeerThatAcceptsConnectionsAndStaysSilentIsEvicted) {
  start_network(12);
  Member& silent = network.members[4];
  silent.running->interceptor = [&](IncomingRequest&) { return stay_silent(silent.host.loop); };
  EXPECT_TRUE(wait_until_evicted(silent, 60s));
}

TEST_F(LivenessTest, UnverifiedReportDoesNotRefreshOrReadmitADeadPeer) {
  start_network(12);
  Member& dead = network.members[4];
  const RecordPtr record = dead.get_router().get_own_record();
  RouterNetwork::power_off(dead);
  for (int second = 1; second <= 200; ++second) {
    for (const Member& member : network.members) {
      if (member.running) member.get_router().nominate_candidate(record);
    }
    world.run_for(1s);
    if (second >= 60) ASSERT_EQ(network.count_holders(dead), 0) << second;
  }
}

TEST_F(LivenessTest, NodeThatBecomesUndialableWithdrawsAndLaterReturns) {
  start_network(40);
  Member& member = network.members[5];
  member.host.firewall = sim::Firewall::kDrop;
  EXPECT_TRUE(network.wait_until_converged(90s));
  member.host.firewall = sim::Firewall::kOpen;
  EXPECT_TRUE(network.wait_until_converged(90s));
}

TEST_F(LivenessTest, UndialableNodeThatNeverWithdrawsIsEvictedDespiteItsPings) {
  start_network(12);
  Member& member = network.members[5];
  for (Member& other : network.members) {
    other.running->interceptor = [&](IncomingRequest& request) {
      const bool is_self_check = request.method == Rpc<wire::CheckReachabilityRequest>::kMethod;
      return is_self_check ? std::optional(stay_silent(other.host.loop)) : std::nullopt;
    };
  }
  member.host.firewall = sim::Firewall::kDrop;
  ASSERT_TRUE(wait_until_evicted(member, 60s));
  EXPECT_FALSE(world.run_until([&] { return network.count_holders(member) > 0; }, 5min, 1s));
  EXPECT_EQ(member.get_router().get_own_record()->state, NodeState::kActive);
}

TEST_F(LivenessTest, BusyOrBrieflyPausedNodesAreNotEvicted) {
  start_network(15);
  network.members[3].running->interceptor = [](IncomingRequest&) {
    return answer_with(make_error(ErrorCode::kBusy, "overloaded"));
  };
  for (int round = 0; round < 10; ++round) {
    network.members[4].host.loop.set_paused(true);
    world.run_for(15s);
    network.members[4].host.loop.set_paused(false);
    world.run_for(25s);
  }
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(LivenessTest, NodeThatSupportsNoMethodIsNotEvicted) {
  start_network(10);
  network.members[3].running->interceptor = [](IncomingRequest&) {
    return answer_with(make_error(ErrorCode::kUnsupportedVersion, "the method is not served here"));
  };
  world.run_for(3min);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(LivenessTest, NodeEvictsNobodyBecauseOfItsOwnShortOutage) {
  start_network(20);
  Member& member = network.members[4];
  for (const Duration outage : {15s, 20s, 25s, 30s}) {
    member.host.is_online = false;
    world.run_for(outage);
    member.host.is_online = true;
    world.run_for(60s);
  }
  EXPECT_EQ(member.get_router().get_statistics().eviction_count, 0);
  EXPECT_TRUE(network.wait_until_converged(0s));
}

TEST_F(LivenessTest, SlowLinksLengthenTimeoutsInsteadOfCausingEvictions) {
  start_network(15);
  for (const Duration latency : {200ms, 400ms, 800ms, 1200ms}) {
    for (Member& member : network.members) member.host.link.latency = latency;
    world.run_for(2min);
  }
  EXPECT_EQ(count_evictions(), 0);
  EXPECT_TRUE(network.has_final_states());
}

// The simulated transport never retransmits these packets, so about a quarter of all calls stall.
bool drop_random_packet(const sim::Host& source, const sim::Host& target) {
  const auto time = source.loop.get_time().time_since_epoch().count();
  return SeededRandom(time + target.index).generate_fraction() < 0.15;
}

TEST_F(LivenessTest, HandshakesThatStallOnLossyLinksCauseNoEvictions) {
  start_network(15);
  world.get_network().set_partition(drop_random_packet);
  world.run_for(5min);
  EXPECT_EQ(count_evictions(), 0);
}

// One seed can pass by chance. Without the hedges after a stalled heartbeat, 20 have about 10
// evictions.
TEST(LossyLinkTest, EvictionsAreRareOverManySeeds) {
  spdlog::set_level(spdlog::level::err);
  uint64_t eviction_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    RouterNetwork network({.seed = seed});
    for (int index = 0; index < 15; ++index) network.start_new_member();
    ASSERT_TRUE(network.wait_until_converged(30s));
    network.world.get_network().set_partition(drop_random_packet);
    network.world.run_for(5min);
    for (const Member& member : network.members) {
      eviction_count += member.get_router().get_statistics().eviction_count;
    }
  }
  EXPECT_LE(eviction_count, 2);
}

TEST_F(LivenessTest, LiarCannotGetAnHonestNodeEvictedOrWithdrawn) {
  start_network(10);
  wire::CheckReachabilityResponse report;
  report.set_outcome(wire::DIAL_OUTCOME_DROPPED);
  report.set_observed_address(IpAddress::from_v4(1).to_bytes());
  network.members[2].running->interceptor = [&](IncomingRequest& request) {
    const bool is_witness = request.method == Rpc<wire::CheckReachabilityRequest>::kMethod ||
                            request.method == Rpc<wire::DialNodeRequest>::kMethod;
    return is_witness ? std::optional(answer_with(Message{report.SerializeAsString(), {}}))
                      : std::nullopt;
  };
  for (int round = 0; round < 40; ++round) {
    for (const Member& member : network.members)
      send_false_report(world, network.members[2], member, network.members[3]);
    ASSERT_FALSE(world.run_until([&] { return !network.has_final_states(); }, 30s, 1s));
  }
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(LivenessTest, ChangedAddressReachesAllPeers) {
  start_network(20);
  Member& member = network.members[5];
  world.get_network().assign_new_address(member.host);
  EXPECT_TRUE(world.run_until(
      [&] {
        return member.get_router().get_own_record()->endpoint == sim::get_endpoint(member.host) &&
               is_known_to_all(member);
      },
      40s));
}

TEST_F(LivenessTest, SequenceIncreasesAfterAWipedOrRestoredDiskWithAnEarlierClock) {
  start_network(10);
  Member& member = network.members[5];
  const sim::DiskContent backup = member.host.disk.content;
  Duration clock_offset = 5h;
  for (const sim::DiskContent& content : {backup, sim::DiskContent(), backup}) {
    const uint64_t old_sequence = member.get_router().get_own_record()->sequence;
    member.running.reset();
    member.host.disk.content = content;
    member.host.loop.set_clock_offset(clock_offset);
    clock_offset -= 5h;
    network.start_member(member);
    EXPECT_TRUE(world.run_until(
        [&] { return network.has_final_states() && is_known_to_all(member); }, 10s));
    EXPECT_GT(member.get_router().get_own_record()->sequence, old_sequence);
  }
}

TEST_F(LivenessTest, NodeRejoinsAfterALongPauseOrOutage) {
  start_network(30);
  network.members[5].host.loop.set_paused(true);
  network.members[6].host.is_online = false;
  world.run_for(10min);
  EXPECT_EQ(network.count_holders(network.members[7]), 28);
  EXPECT_FALSE(network.members[6].get_router().has_complete_view());

  network.members[5].host.loop.set_paused(false);
  EXPECT_FALSE(network.members[5].get_router().has_complete_view());
  network.members[6].host.is_online = true;
  EXPECT_TRUE(network.wait_until_converged(30s));
}

// The monotonic clock stops while a machine is suspended, so only the wall clock advances.
TEST_F(LivenessTest, ViewIsIncompleteAfterASuspensionOfTheMachine) {
  start_network(12);
  const Member& member = network.members[5];
  member.host.loop.set_clock_offset(10min);
  EXPECT_FALSE(member.get_router().has_complete_view());
  EXPECT_TRUE(world.run_until([&] { return member.get_router().has_complete_view(); }, 20s));
}

TEST_F(LivenessTest, PauseDuringAPingDoesNotDelayLaterEvictions) {
  start_network(12);
  Member& paused = network.members[5];
  Member& dead = network.members[6];
  const PublicKey paused_key = paused.get_router().get_own_record()->key;
  for (Member& member : network.members) {
    member.running->interceptor = [&](IncomingRequest& request) {
      if (request.method == Rpc<wire::PingRequest>::kMethod && request.peer_key == paused_key) {
        paused.host.loop.set_paused(true);
      }
      return std::nullopt;
    };
  }
  ASSERT_TRUE(world.run_until([&] { return paused.host.loop.is_paused(); }, 2min));
  for (Member& member : network.members) member.running->interceptor = nullptr;
  RouterNetwork::power_off(dead);
  world.run_for(10min);

  ASSERT_EQ(network.count_holders(dead), 1);
  paused.host.loop.set_paused(false);
  EXPECT_TRUE(wait_until_evicted(dead, 60s));
}

TEST_F(LivenessTest, PauseDuringACheckDoesNotEvictAPeerThatHasRecovered) {
  start_network(12);
  Member& observer = network.members[5];
  Member& peer = network.members[6];
  for (Duration delay = 15s; delay < 55s; delay += 3s) {
    peer.host.is_online = false;
    world.run_for(delay);
    observer.host.loop.set_paused(true);
    const uint64_t eviction_count = observer.get_router().get_statistics().eviction_count;
    peer.host.is_online = true;
    world.run_for(2min);
    observer.host.loop.set_paused(false);
    world.run_for(1min);
    EXPECT_EQ(observer.get_router().get_statistics().eviction_count, eviction_count);
    ASSERT_TRUE(network.wait_until_converged(5min));
  }
}

TEST_F(LivenessTest, PartitionHealsWithoutABootstrapNode) {
  start_network(24);
  RouterNetwork::power_off(network.members.front());
  partition_by_parity();
  world.run_for(3h);
  EXPECT_EQ(network.count_holders(network.members[1]), 11);
  world.get_network().set_partition({});
  EXPECT_TRUE(network.wait_until_converged(45s));
}

// Retrying one evicted peer at a time, until one fails, leaves most groups inexact.
TEST_F(LivenessTest, NodesThatDiedDuringAPartitionHardlyDelayItsHealing) {
  for (int index = 0; index < 120; ++index) network.start_new_member();
  world.run_for(40s);
  world.get_network().set_partition([](const sim::Host& source, const sim::Host& target) {
    return (source.index % 4 == 0) != (target.index % 4 == 0);
  });
  for (size_t index = 21; index < 100; index += 8) RouterNetwork::power_off(network.members[index]);
  world.run_for(70s);
  world.get_network().set_partition({});
  world.run_for(20s);
  EXPECT_GT(network.measure_view_accuracy(500), 0.8);
}

TEST_F(LivenessTest, PartitionHealsAfterBothSidesHaveRestarted) {
  start_network(16);
  partition_by_parity();
  world.run_for(30min);
  for (Member& member : network.members) network.start_member(member);
  world.run_for(5min);
  world.get_network().set_partition({});
  EXPECT_TRUE(network.wait_until_converged(120s));
}

TEST_F(LivenessTest, PartitionHealsAfterRestartsWithoutABootstrapNode) {
  start_network(9);
  RouterNetwork::power_off(network.members.front());
  partition_by_parity();
  for (int round = 0; round < 2; ++round) {
    world.run_for(30min);
    for (size_t index = 1; index < network.members.size(); ++index) {
      network.start_member(network.members[index]);
      world.run_for(1min);
    }
  }
  world.run_for(30min);
  world.get_network().set_partition({});
  EXPECT_TRUE(network.wait_until_converged(60s));
}

TEST_F(LivenessTest, AllNodesRestartAfterTheBootstrapNodeHasDied) {
  start_network(30);
  for (Member& member : network.members) RouterNetwork::power_off(member);
  world.run_for(1h);
  for (size_t index = 1; index < network.members.size(); ++index) {
    network.start_member(network.members[index]);
    world.run_for(1s);
  }
  EXPECT_TRUE(network.wait_until_converged(30s));
}

TEST_F(LivenessTest, OnlyBootstrapNodeRejoinsWithAnEmptyDisk) {
  start_network(8);
  Member& bootstrap = network.members.front();
  RouterNetwork::power_off(bootstrap);
  world.run_for(5min);
  // A restart clears the records of evicted peers.
  for (size_t index = 1; index < network.members.size(); ++index)
    network.start_member(network.members[index]);
  world.run_for(1min);
  bootstrap.host.disk.content = {};
  network.start_member(bootstrap);
  EXPECT_TRUE(network.wait_until_converged(90s)) << network.describe_members();
}

TEST_F(LivenessTest, DamagedOrStalledStoreDoesNotPreventAJoin) {
  start_network(8);
  network.members[3].host.disk.content.values.at("routing") = "\xff damaged";
  network.members[4].host.disk.is_stalled = true;
  network.start_member(network.members[3]);
  network.start_member(network.members[4]);
  EXPECT_TRUE(network.wait_until_converged(10s));
}

TEST_F(LivenessTest, RevocationSpreadsByGossipAndSurvivesARestart) {
  RevokingLedger ledger(world);
  start_network(30);
  Client& client = network.add_client();
  ASSERT_EQ(network.measure_lookup_accuracy(client, 100), 1);

  const Member& revoked = network.members[9];
  ledger.revoke_node(revoked.identity.id);
  ASSERT_TRUE(wait_until_evicted(revoked, 120s));
  network.start_member(network.members[10]);
  EXPECT_FALSE(world.run_until([&] { return network.count_holders(revoked) > 0; }, 3min, 1s));

  EXPECT_NE(revoked.get_router().get_reachability_reason().find("revoked"), std::string::npos);
  for (const Position position :
       BandLayout(revoked.identity.id.get_prefix(), 0, 16).list_positions(0xffff)) {
    const auto group = world.run_task(client.finder.find_nearest(position, 7));
    ASSERT_TRUE(group);
    EXPECT_NE(group->front()->id, revoked.identity.id);
  }
}

// With four sections, 300 nodes have partial tables as a large network does.
class LargeNetworkTest : public testing::Test {
 protected:
  LargeNetworkTest() {
    for (int index = 0; index < 300; ++index) {
      network.start_new_member();
      network.world.run_for(20ms);
    }
    network.world.run_for(30s);
  }

  RouterNetwork network{{.parameters = {.section_depth = 2}}};
};

TEST_F(LargeNetworkTest, TablesRefillAfterHalfOfTheNodesDie) {
  ASSERT_TRUE(network.wait_until_converged(1s));
  EXPECT_LT(network.members.back().get_router().list_peers().size(), 100);
  for (size_t index = 0; index < network.members.size(); index += 2) {
    RouterNetwork::power_off(network.members[index]);
  }
  EXPECT_TRUE(network.wait_until_converged(120s));
}

TEST_F(LargeNetworkTest, PartitionHealsWithinAMinute) {
  network.world.get_network().set_partition([](const sim::Host& source, const sim::Host& target) {
    return source.index % 2 != target.index % 2;
  });
  network.world.run_for(6min);
  network.world.get_network().set_partition({});
  EXPECT_TRUE(network.wait_until_converged(60s));
}

}  // namespace
}  // namespace larkspur::membership_sim
