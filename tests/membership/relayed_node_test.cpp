#include <gmock/gmock.h>

#include "common/rpc/peer_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "tests/membership/fixture.hpp"
#include "tests/membership/revoking_ledger.hpp"

namespace larkspur::membership_sim {
namespace {

// A third of the members are behind a firewall or NAT.
class RelayedNodeTest : public RouterFixture {
 protected:
  RelayedNodeTest() {
    parameters.allows_relayed_nodes = true;
    parameters.failure_domain = FailureDomain::kSubnet;
  }

  void start_mixed_network(size_t node_count) {
    constexpr std::array kFirewalls = {sim::Firewall::kStatefulNat, sim::Firewall::kReject,
                                       sim::Firewall::kDrop};
    start_network(node_count - node_count / 3);
    while (network.members.size() < node_count) {
      network.start_new_member(kFirewalls.at(network.members.size() % kFirewalls.size()));
    }
    ASSERT_TRUE(network.wait_until_converged(1min)) << network.describe_members();
    world.run_for(10s);
  }

  static RecordPtr get_record(const Member& member) { return member.get_router().get_own_record(); }

  std::vector<Member*> list_relays(const Member& member) {
    std::vector<Member*> relays;
    const RecordPtr record = get_record(member);
    for (Member& other : network.members) {
      const PublicKey& key = other.identity.key_pair.public_key;
      if (std::ranges::count(record->route.relays, key, &RelayAddress::key) > 0)
        relays.push_back(&other);
    }
    return relays;
  }

  static void drop_relayed_calls(Member& relay) {
    relay.running->interceptor = [&relay](IncomingRequest& request) {
      const bool is_relayed = request.method == Rpc<wire::RelayRequest>::kMethod ||
                              request.method == Rpc<wire::RequestDialBackRequest>::kMethod;
      return is_relayed ? std::optional(stay_silent(relay.host.loop)) : std::nullopt;
    };
  }

  testing::AssertionResult call_member(Transport& transport, const Member& member) {
    const auto reply = world.run_task(
        call_rpc(transport, get_destination(*get_record(member)), wire::ListSectionRequest()));
    return reply ? testing::AssertionSuccess()
                 : testing::AssertionFailure() << reply.error().message;
  }

  NetworkParameters& parameters = world.get_config().parameters;
};

TEST_F(RelayedNodeTest, AreSiblingsButNeverInABucketNorALookupHop) {
  parameters.section_depth = 1;
  start_mixed_network(120);
  size_t hop_count = 0;
  for (Member& member : network.members) {
    EXPECT_EQ(get_record(member)->route.relays.size(), member.is_dialable() ? 0 : kMaxRelayCount);
    const AddressRange section = member.get_router().get_known_range();
    EXPECT_EQ(section.prefix_length, 1);
    for (const RecordPtr& peer : member.get_router().list_peers()) {
      EXPECT_TRUE(!peer->is_relayed() || section.contains(peer->id.get_prefix()));
    }
    member.running->interceptor = [&](IncomingRequest& request) {
      hop_count += !member.is_dialable() && request.method == Rpc<wire::FindNodesRequest>::kMethod;
      return std::nullopt;
    };
  }
  EXPECT_EQ(network.measure_lookup_accuracy(network.add_client(), 300), 1);
  world.run_for(2min);
  EXPECT_EQ(hop_count, 0);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(RelayedNodeTest, AnswerEveryNodeAndAClientBehindNat) {
  start_mixed_network(18);
  for (const Member& caller : network.members) {
    EXPECT_TRUE(call_member(caller.get_router().get_context().transport, network.members.back()));
  }
  PeerTransport client_transport(network.add_client().process.context);
  EXPECT_TRUE(call_member(client_transport, network.members.back()));
}

TEST_F(RelayedNodeTest, DeadOrStoppedOneIsOutWithinOneMinute) {
  start_mixed_network(30);
  RouterNetwork::power_off(network.members[27]);
  network.members[28].running.reset();
  network.members[29].host.loop.set_paused(true);
  world.run_for(60s);
  RouterNetwork::power_off(network.members[29]);
  EXPECT_EQ(network.count_invalid_entries(), 0);
}

TEST_F(RelayedNodeTest, OneWorkingRelayPreventsEvictionAndTheOthersAreReplaced) {
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kDrop);
  ASSERT_TRUE(network.wait_until_converged(30s));
  const std::vector<Member*> relays = list_relays(member);
  RouterNetwork::power_off(*relays.at(0));
  drop_relayed_calls(*relays.at(1));
  EXPECT_FALSE(world.run_until([&] { return network.count_holders(member) < 13; }, 3min, 1s));
  EXPECT_THAT(list_relays(member),
              testing::AllOf(testing::SizeIs(3),
                             testing::Each(testing::Not(testing::AnyOf(relays[0], relays[1])))));
}

// The section's probes of a reported node can occupy all call slots of its last relay.
TEST_F(RelayedNodeTest, NodeWhoseOnlyWorkingRelayIsBusyIsNotEvicted) {
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kDrop);
  ASSERT_TRUE(network.wait_until_converged(30s));
  const std::vector<Member*> relays = list_relays(member);
  for (Member* relay : relays) {
    const ErrorCode code = relay == relays.back() ? ErrorCode::kBusy : ErrorCode::kUnavailable;
    relay->running->interceptor = [code](const IncomingRequest& request) {
      return request.method == Rpc<wire::RequestDialBackRequest>::kMethod
                 ? std::optional(answer_with(make_error(code, "no dial-back")))
                 : std::nullopt;
    };
  }
  for (const size_t index : {0, 1})
    send_false_report(world, *relays.at(index), member, *relays.back(),
                      get_record(member)->sequence);
  world.run_for(15s);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(RelayedNodeTest, WithoutAWorkingRelayItIsUnreachableAndInNoTable) {
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kDrop);
  ASSERT_TRUE(network.wait_until_converged(30s));
  for (Member& relay : network.members) drop_relayed_calls(relay);
  world.run_for(60s);
  EXPECT_FALSE(world.run_until([&] { return network.count_holders(member) > 0; }, 60s, 1s));
  EXPECT_EQ(get_record(member)->state, NodeState::kUnreachable);
  EXPECT_THAT(member.get_router().get_reachability_reason(), testing::HasSubstr("no relay"));
  for (Member& relay : network.members) relay.running->interceptor = nullptr;
  EXPECT_TRUE(network.wait_until_converged(2min));
}

TEST_F(RelayedNodeTest, RouteFollowsThePortAsItClosesAndOpens) {
  start_mixed_network(24);
  Member& member = network.members[5];
  for (const sim::Firewall firewall : {sim::Firewall::kDrop, sim::Firewall::kOpen}) {
    member.host.firewall = firewall;
    world.run_for(2min);
    EXPECT_EQ(get_record(member)->is_relayed(), firewall != sim::Firewall::kOpen);
    EXPECT_EQ(network.members[6].get_router().find_peer(member.identity.id), get_record(member));
    EXPECT_TRUE(network.wait_until_converged(0s));
  }
}

TEST_F(RelayedNodeTest, OpenedPortIsNoticedWithinTwoMinutesAlthoughTheLastWitnessKeepsFailing) {
  parameters.section_depth = 1;
  start_network(90);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  const sim::Host* witness = nullptr;
  world.get_network().set_dial_filter([&](const sim::Host& source, const sim::Host& target) {
    if (&target != &member.host) return false;
    if (member.host.firewall != sim::Firewall::kOpen) witness = &source;
    return member.host.firewall == sim::Firewall::kOpen && &source == witness;
  });
  world.run_for(5min);
  ASSERT_NE(witness, nullptr);
  member.host.firewall = sim::Firewall::kOpen;
  EXPECT_TRUE(world.run_until([&] { return !get_record(member)->is_relayed(); }, 2min, 1s));
  world.get_network().set_dial_filter({});
}

TEST_F(RelayedNodeTest, ClosedPortIsInNoTableAfterOneMinute) {
  start_network(24);
  for (size_t index = 1; index < 9; ++index) {
    const Member& member = network.members[index];
    member.host.firewall = sim::Firewall::kDrop;
    world.run_for(60s);
    EXPECT_EQ(network.count_invalid_entries(), 0) << index;
    EXPECT_TRUE(get_record(member)->is_relayed() || !get_record(member)->has_positions()) << index;
  }
}

TEST_F(RelayedNodeTest, NodeWhoseInboundHandshakesAreBlockedBecomesRelayed) {
  start_network(14);
  const Member& member = network.members[5];
  world.get_network().set_handshake_filter(
      [&](const sim::Host&, const sim::Host& target) { return &target == &member.host; });
  EXPECT_TRUE(world.run_until([&] { return get_record(member)->is_relayed(); }, 90s));
}

TEST_F(RelayedNodeTest, RelayedNodeWhoseHandshakesAreBlockedWithdrawsUntilTheyWork) {
  start_mixed_network(15);
  const Member& member = network.members.back();
  world.get_network().set_handshake_filter(
      [&](const sim::Host& source, const sim::Host&) { return &source == &member.host; });
  ASSERT_TRUE(world.run_until([&] { return network.count_holders(member) == 0; }, 90s));
  EXPECT_FALSE(world.run_until([&] { return network.count_holders(member) > 0; }, 5min));
  world.get_network().set_handshake_filter({});
  EXPECT_TRUE(network.wait_until_converged(2min));
}

TEST_F(RelayedNodeTest, NodeBehindStatefulNatStaysRelayedAcrossARestart) {
  start_network(12);
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  ASSERT_TRUE(network.wait_until_converged(1min));
  network.start_member(member);
  EXPECT_TRUE(network.wait_until_converged(10s));
  EXPECT_FALSE(world.run_until([&] { return !get_record(member)->is_relayed(); }, 20min, 1s));
}

TEST_F(RelayedNodeTest, NodeBehindStatefulNatStaysRelayedAfterItLosesItsState) {
  parameters.section_depth = 2;
  start_network(180);
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  for (int round = 0; round < 4; ++round) {
    const auto is_direct = [&] {
      return get_record(member)->has_positions() && !get_record(member)->is_relayed();
    };
    ASSERT_FALSE(world.run_until(is_direct, 100s, 1s)) << round;
    ASSERT_TRUE(get_record(member)->is_relayed()) << round;
    member.running.reset();
    member.host.disk.content = {};
    member.identity = world.issue_identity();
    network.start_member(member);
  }
}

TEST_F(RelayedNodeTest, NodeBehindStatefulNatStaysRelayedAfterANewAddressAndALostState) {
  start_network(34);
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  const auto is_direct = [&] {
    return get_record(member)->has_positions() && !get_record(member)->is_relayed();
  };
  ASSERT_FALSE(world.run_until(is_direct, 100s, 1s));
  // The node has contacted every peer from its new address, but none has its new record.
  member.running.reset();
  const auto mapping_times = member.host.nat_mapping_times;
  world.get_network().assign_new_address(member.host);
  member.host.nat_mapping_times = mapping_times;
  member.host.disk.content = {};
  network.start_member(member);
  EXPECT_FALSE(world.run_until(is_direct, 100s, 1s));
  EXPECT_TRUE(get_record(member)->is_relayed());
}

// While the NAT admits every node, all packets equal those of an open port.
TEST_F(RelayedNodeTest, NewcomersRevealAStatefulNatAfterANewAddressAndANewIdentity) {
  start_network(7);
  Member& member = network.start_new_member(sim::Firewall::kStatefulNat);
  ASSERT_TRUE(network.wait_until_converged(1min));
  member.running.reset();
  const auto mapping_times = member.host.nat_mapping_times;
  world.get_network().assign_new_address(member.host);
  member.host.nat_mapping_times = mapping_times;
  member.host.disk.content = {};
  member.identity = world.issue_identity();
  network.start_member(member);
  world.run_for(100s);
  ASSERT_EQ(network.count_holders(member), 7);
  // A newcomer that takes the member as its own witness opens the NAT, and so reveals nothing.
  for (int blocked_count = 0; blocked_count < 3;) {
    ASSERT_LT(network.members.size(), 24);
    bool has_opened_nat = false;
    const Member& newcomer = network.start_new_member();
    newcomer.running->interceptor = [&](const IncomingRequest& request) {
      has_opened_nat |= request.method == Rpc<wire::DeliverNonceRequest>::kMethod &&
                        request.peer_key == member.identity.key_pair.public_key &&
                        newcomer.get_router().get_reachability() == Reachability::kProbing;
      return std::nullopt;
    };
    world.run_for(100s);
    newcomer.running->interceptor = nullptr;
    blocked_count += has_opened_nat ? 0 : 1;
    ASSERT_EQ(network.count_holders(member), network.members.size() - 1);
  }
  for (const Member& node : network.members)
    EXPECT_EQ(get_record(node)->is_relayed(), &node == &member);
}

TEST_F(RelayedNodeTest, NodeThatInheritsOpenNatMappingsBecomesRelayedOnceTheyExpire) {
  start_network(34);
  Member& member = network.add_member(sim::Firewall::kStatefulNat);
  for (const Member& other : network.members)
    member.host.nat_mapping_times[sim::get_v4_bits(other.host.address)] = world.get_time();
  network.start_member(member);
  EXPECT_TRUE(world.run_until([&] { return get_record(member)->is_relayed(); }, 4min, 1s));
}

TEST_F(RelayedNodeTest, RevokedRelaysAreReplacedAndNoLongerCalled) {
  RevokingLedger ledger(world);
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  const std::vector<Member*> revoked = list_relays(member);
  for (const Member* relay : revoked) ledger.revoke_node(relay->identity.id);
  world.run_for(3min);
  EXPECT_THAT(list_relays(member),
              testing::AllOf(testing::SizeIs(3),
                             testing::Each(testing::Not(testing::AnyOfArray(revoked)))));

  size_t request_count = 0;
  const Member& target = *revoked.back();  // It is not the bootstrap node.
  for (Member* relay : revoked) {
    if (relay != &target) relay->running.reset();
  }
  const RecordPtr record = get_record(target);
  target.running->interceptor = [&](const IncomingRequest&) {
    ++request_count;
    return std::nullopt;
  };
  wire::CheckReachabilityRequest check;
  check.set_sender_record(get_record(member)->encoded);
  check.set_port(sim::kListenPort);
  check.set_witness_record(record->encoded);
  EXPECT_FALSE(
      world.run_task(call_rpc(member.running->process.transport,
                              get_destination(*get_record(*list_relays(member).at(0))), check)));
  world.run_for(12min);
  EXPECT_EQ(request_count, 0);
}

TEST_F(RelayedNodeTest, RevokedRelayOfAnOldRecordIsNotCalled) {
  RevokingLedger ledger(world);
  start_network(14);
  Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  const RecordPtr old_record = get_record(member);
  const std::vector<Member*> revoked = list_relays(member);
  for (const Member* relay : revoked) ledger.revoke_node(relay->identity.id);
  world.run_for(3min);
  const Member& caller = *list_relays(member).at(0);
  size_t request_count = 0;
  for (const Member* relay : revoked) {
    ASSERT_NE(relay, &caller);
    ASSERT_EQ(
        std::ranges::count(caller.get_router().list_peers(), relay->identity.id, &NodeRecord::id),
        0);
    relay->running->interceptor = [&, relay](const IncomingRequest& request) {
      // The network file still names the bootstrap node's endpoint, without a key.
      const bool is_visit = relay == &network.members.front() &&
                            request.method != Rpc<wire::RequestDialBackRequest>::kMethod &&
                            request.method != Rpc<wire::RelayRequest>::kMethod;
      if (request.peer_key == caller.identity.key_pair.public_key && !is_visit) ++request_count;
      return std::nullopt;
    };
  }
  // Otherwise `caller`, a current relay of `member`, would use its direct connection.
  member.running.reset();
  world.run_for(1min);
  ASSERT_EQ(request_count, 0);
  std::ignore = world.run_task(call_rpc(caller.get_router().get_context().transport,
                                        get_destination(*old_record), wire::ListSectionRequest()));
  EXPECT_EQ(request_count, 0);
}

TEST_F(RelayedNodeTest, RestartOfAllRelaysDoesNotEvictTheNode) {
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  for (int round = 0; round < 8; ++round) {
    ASSERT_TRUE(network.wait_until_converged(30s));
    for (Member* relay : list_relays(member)) network.start_member(*relay);
    ASSERT_FALSE(world.run_until([&] { return network.count_holders(member) < 11; }, 1min))
        << round;
  }
}

TEST_F(RelayedNodeTest, DirectNodeAdmitsARelayedSiblingThatCannotDialIt) {
  start_network(10);
  const Member& direct = network.members[7];
  Member& relayed = network.add_member(sim::Firewall::kReject);
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return (&source == &direct.host && &target == &relayed.host) ||
           (&source == &relayed.host && &target == &direct.host);
  });
  network.start_member(relayed);
  const auto is_admitted = [&] {
    return direct.get_router().find_peer(relayed.identity.id) != nullptr;
  };
  EXPECT_TRUE(world.run_until(is_admitted, 3min, 1s));
  EXPECT_FALSE(world.run_until(std::not_fn(is_admitted), 10min, 1s));
  RouterNetwork::power_off(relayed);
  EXPECT_TRUE(world.run_until(std::not_fn(is_admitted), 1min, 1s));
  world.get_network().set_partition({});
}

TEST_F(RelayedNodeTest, OnlyDialableNodeCompletesItsViewAfterASuspension) {
  start_network(8);
  for (int count = 0; count < 5; ++count) network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(1min));
  for (size_t index = 1; index < 8; ++index) network.members[index].running.reset();
  ASSERT_TRUE(network.wait_until_converged(7min));
  Member& dialable = network.members.front();
  dialable.host.loop.set_clock_offset(1min);
  world.run_for(20s);
  EXPECT_TRUE(world.run_until([&] { return dialable.get_router().has_complete_view(); }, 2min, 1s));
}

TEST_F(RelayedNodeTest, RecordFollowsANewAddressInTheSameSubnet) {
  start_network(6);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  const IpAddress old_address = member.host.address;
  world.get_network().assign_address_in_subnet(member.host, member.host);
  ASSERT_NE(member.host.address, old_address);
  EXPECT_TRUE(world.run_until(
      [&] { return get_record(member)->endpoint.address == member.host.address; }, 3min, 1s));
}

TEST_F(RelayedNodeTest, RouteFollowsARelayToItsNewAddress) {
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(network.wait_until_converged(30s));
    Member& relay = *list_relays(member).back();
    const Endpoint old_endpoint = sim::get_endpoint(relay.host);
    relay.running.reset();
    world.run_for(1s);
    world.get_network().assign_new_address(relay.host);
    relay.options.listen_endpoint = sim::get_endpoint(relay.host);
    network.start_member(relay);
    world.run_for(50s);
    const RecordPtr record = get_record(member);
    EXPECT_EQ(std::ranges::count(record->route.relays, old_endpoint, &RelayAddress::endpoint), 0)
        << round;
  }
}

TEST_F(RelayedNodeTest, DeadNodeIsEvictedWhileItsRelaysRestart) {
  start_network(14);
  Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  const std::vector<Member*> relays = list_relays(member);
  RouterNetwork::power_off(member);
  for (int round = 0; round < 3; ++round) {
    for (Member* relay : relays) network.start_member(*relay);
    world.run_for(20s);
  }
  EXPECT_EQ(network.count_holders(member), 0);
}

TEST_F(RelayedNodeTest, OldRouteWorksForMinutesAfterThePortOpens) {
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  const Destination old_route = get_destination(*get_record(member));
  member.host.firewall = sim::Firewall::kOpen;
  ASSERT_TRUE(world.run_until([&] { return !get_record(member)->is_relayed(); }, 2min));
  const auto call_old_route = [&] {
    return world
        .run_task(call_rpc(network.members[1].get_router().get_context().transport, old_route,
                           wire::ListSectionRequest(), {.use_fresh_connection = true}))
        .has_value();
  };
  world.run_for(150s);
  EXPECT_TRUE(call_old_route());
  world.run_for(5min);
  EXPECT_FALSE(call_old_route());
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(RelayedNodeTest, ReportsOfTwoRelaysDoNotEvictANodeThatTheThirdReaches) {
  start_network(20);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  // The node does not get the reports, so it cannot refute them.
  member.running->interceptor = [](const IncomingRequest& request) {
    const bool is_gossip = request.method == Rpc<wire::GossipRequest>::kMethod;
    return is_gossip ? std::optional(answer_with(Message())) : std::nullopt;
  };
  const std::vector<Member*> relays = list_relays(member);
  for (const size_t index : {0, 1})
    send_false_report(world, *relays.at(index), member, *relays.at(2),
                      get_record(member)->sequence);
  world.run_for(1min);
  EXPECT_EQ(count_evictions(), 0);
}

TEST_F(RelayedNodeTest, RelayedPeersDoNotRaiseTheNumberOfReportsThatTheSelfCheckNeeds) {
  start_network(3);
  for (int index = 0; index < 5; ++index) network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(1min));
  const Member& member = network.members[2];
  // The relayed peers still dial back, and so stay in its table.
  world.get_network().set_dial_filter([&](const sim::Host& source, const sim::Host& target) {
    return &target == &member.host && source.firewall == sim::Firewall::kOpen;
  });
  EXPECT_TRUE(world.run_until([&] { return get_record(member)->is_relayed(); }, 90s));
}

TEST_F(RelayedNodeTest, UnauthenticatedPeerCannotMakeTheSectionDialAtOnce) {
  start_network(30);
  Client& caller = network.add_client();
  NodeAnnouncement announcement{.endpoint = sim::get_endpoint(world.add_host()),
                                .state = NodeState::kSyncing};
  announcement.set_bands({.syncing_mask = 1});
  wire::ConfirmSubnetRequest request;
  request.set_target_record(
      sign_record(caller.process.context.get_codec(), world.issue_identity(), announcement));
  // The answer follows the dial, which the host refuses at once.
  const auto answers_promptly = [&](const Member& member) {
    const auto reply = world.run_task(call_rpc(
        caller.process.transport, get_destination(*get_record(member)), request, {.timeout = 1s}));
    return reply || reply.error().code != ErrorCode::kTimeout;
  };
  EXPECT_LT(std::ranges::count_if(network.members, answers_promptly), 8);
}

TEST_F(RelayedNodeTest, HedgedRequestsCauseOneDialBack) {
  start_network(14);
  const Member& member = network.start_new_member(sim::Firewall::kReject);
  ASSERT_TRUE(network.wait_until_converged(30s));
  member.host.link.latency = 700ms;
  std::multiset<std::string> completions;
  for (Member& caller : network.members) {
    caller.running->interceptor = [&](IncomingRequest& request) {
      if (request.method == Rpc<wire::CompleteDialBackRequest>::kMethod)
        completions.emplace(request.body);
      return std::nullopt;
    };
  }
  world.run_for(1min);
  ASSERT_FALSE(completions.empty());
  for (const std::string& body : completions) EXPECT_EQ(completions.count(body), 1);
}

TEST_F(RelayedNodeTest, ChangedAddressBecomesTheFailureDomain) {
  start_mixed_network(18);
  Member& member = network.members.back();
  world.get_network().assign_new_address(member.host);
  world.run_for(90s);
  EXPECT_TRUE(call_member(network.members[0].get_router().get_context().transport, member));
  // Both addresses are in one /16, so for an hour they count as a pool.
  world.run_for(1h);
  EXPECT_EQ(get_failure_domain(*get_record(member)), member.host.address.get_subnet());
  EXPECT_TRUE(network.wait_until_converged(0s));
}

// The target of a detour sees the address of the sibling that carries the ping.
TEST_F(RelayedNodeTest, DetourDoesNotChangeFailureDomain) {
  start_mixed_network(18);
  const Member& member = network.members.back();
  const Member& target = *std::ranges::find_if(network.members, [&](const Member& other) {
    return !get_record(other)->is_relayed() && std::ranges::count(list_relays(member), &other) == 0;
  });
  world.get_network().set_dial_filter([&](const sim::Host& source, const sim::Host& destination) {
    return &source == &member.host && &destination == &target.host;
  });
  member.get_router().report_failure(target.identity.id);
  const auto has_other_domain = [&] {
    return get_failure_domain(*get_record(member)) != member.host.address.get_subnet();
  };
  EXPECT_FALSE(world.run_until(has_other_domain, 10min, 1s));
  EXPECT_TRUE(member.get_router().find_peer(target.identity.id));
}

TEST_F(RelayedNodeTest, DialBackFromOutsideTheAdvertisedSubnetVerifiesNothing) {
  start_mixed_network(12);
  Destination destination = get_destination(*get_record(network.members.back()));
  destination.endpoint.address = network.members[3].host.address;
  const auto call_on_new_connection = [&] {
    return world.run_task(call_rpc(network.members[0].get_router().get_context().transport,
                                   destination, wire::ListSectionRequest(),
                                   {.use_fresh_connection = true}));
  };
  EXPECT_EQ(call_on_new_connection().error().code, ErrorCode::kWrongPeer);
  destination.route.has_address_pool = true;
  EXPECT_TRUE(call_on_new_connection());
}

TEST_F(RelayedNodeTest, FalseSubnetIsInNoTableAndChangesNoRanking) {
  start_mixed_network(18);
  Member& liar = network.members.back();
  NodeAnnouncement announcement = *get_record(liar);
  announcement.endpoint.address = network.members[3].host.address;
  ++announcement.sequence;
  const NetworkContext context = liar.get_router().get_context();
  wire::PingRequest request;
  request.set_sender_record(sign_record(context.get_codec(), liar.identity, announcement));
  wire::PingResponse response;
  response.set_record(request.sender_record());
  liar.running->interceptor =
      [&](IncomingRequest& incoming) -> std::optional<Task<Result<Message>>> {
    constexpr MethodId kPing = Rpc<wire::PingRequest>::kMethod;
    if (incoming.method == kPing) return answer_with(Message{response.SerializeAsString(), {}});
    if (incoming.method != Rpc<wire::DeliverRequest>::kMethod) return std::nullopt;
    const auto delivery = parse_message<wire::DeliverRequest>(incoming.body).value();
    if (delivery.method() != kPing) return std::nullopt;
    wire::RelayedAnswer answer;
    answer.set_request_digest(compute_request_digest(delivery).to_bytes());
    answer.set_body(response.SerializeAsString());
    wire::DeliverResponse delivered;
    *delivered.mutable_answer() = context.get_codec().sign(liar.identity.key_pair, answer);
    return answer_with(Message{delivered.SerializeAsString(), {}});
  };
  for (const RecordPtr& peer : liar.get_router().list_peers()) {
    ASSERT_TRUE(world.run_task(call_rpc(context.transport, get_destination(*peer), request)));
  }
  const auto is_false_record_admitted = [&] {
    return std::ranges::any_of(network.members, [&](const Member& member) {
      const RecordPtr peer = member.get_router().find_peer(liar.identity.id);
      return peer && peer->endpoint.address != liar.host.address;
    });
  };
  EXPECT_FALSE(world.run_until(is_false_record_admitted, 2min, 10ms));
  std::vector<RecordPtr> honest_records = network.list_true_records();
  std::erase(honest_records, get_record(liar));
  Client& client = network.add_client();
  for (int index = 0; index < 50; ++index) {
    const Position target = world.get_random()();
    EXPECT_EQ(list_ids(world.run_task(client.finder.find_nearest(target, 7)).value()),
              network.rank_truly(honest_records, target, 7));
  }
  liar.running->interceptor = nullptr;
}

TEST_F(RelayedNodeTest, RelayCannotPoseAsAnotherCaller) {
  start_mixed_network(12);
  const Member& member = network.members.back();
  const Member& relay = *list_relays(member).front();
  wire::DeliverRequest request;
  request.set_method(Rpc<wire::ListSectionRequest>::kMethod);
  request.set_caller_key(world.get_config().ledger_key.to_bytes());
  wire::RelayedCaller proof;
  proof.set_request_digest(compute_request_digest(request).to_bytes());
  proof.set_target_key(get_record(member)->key.to_bytes());
  const NetworkContext context = relay.get_router().get_context();
  const auto deliver_signed_by = [&](const KeyPair& key_pair) {
    *request.mutable_caller_proof() = context.get_codec().sign(key_pair, proof);
    return world.run_task(
        call_rpc(context.transport, get_destination(*get_record(member)), request));
  };
  EXPECT_FALSE(deliver_signed_by(relay.identity.key_pair));
  EXPECT_TRUE(deliver_signed_by(world.get_ledger_key_pair()));
}

}  // namespace
}  // namespace larkspur::membership_sim
