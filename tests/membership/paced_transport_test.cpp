#include "node/membership/paced_transport.hpp"

#include "common/core/async.hpp"
#include "common/rpc/peer_transport.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

class PacedTransportTest : public RouterFixture {
 protected:
  void SetUp() override {
    start_network(8);
    for (Member& member : network.members) member.host.firewall = sim::Firewall::kStall;
  }

  // Makes 16 concurrent calls to the first `peer_count` members, and returns how many were shed.
  size_t count_shed_calls(size_t peer_count) {
    std::vector<Task<Result<Reply<wire::ListSectionResponse>>>> calls;
    while (calls.size() < 16) {
      const RecordPtr peer =
          network.members[calls.size() % peer_count].get_router().get_own_record();
      calls.push_back(call_rpc(transport, get_destination(*peer), wire::ListSectionRequest(),
                               {.use_fresh_connection = true}));
    }
    return std::ranges::count_if(
        world.run_task(gather(host.loop, std::move(calls))),
        [](const auto& result) { return !result && result.error().code == ErrorCode::kBusy; });
  }

  sim::Host& host = world.add_host();
  sim::Process process{world, host, world.generate_key_pair().public_key};
  membership::LocalHealth health{host.loop};
  membership::PacedTransport transport{host.loop, process.transport, health};
};

TEST_F(PacedTransportTest, ShedsCallsWhileDialsStallAndThenRecovers) {
  health.record_peer_condition(1, true);
  EXPECT_EQ(count_shed_calls(1), 0);
  EXPECT_EQ(count_shed_calls(2), 0);
  EXPECT_EQ(count_shed_calls(3), 8);
  for (Member& member : network.members) member.host.firewall = sim::Firewall::kOpen;
  for (int round = 0; round < 5; ++round) {
    count_shed_calls(8);
    world.run_for(1s);
  }
  EXPECT_EQ(count_shed_calls(8), 0);
}

TEST_F(PacedTransportTest, DistantPeersAmongConcurrentDialsAreNoOverload) {
  health.record_dial(IpAddress::from_v4(1), 100ms);
  world.run_for(4s);
  for (uint32_t index = 10; index < 20; ++index)
    health.record_dial(IpAddress::from_v4(index), 5s, true);
  EXPECT_FALSE(health.is_overloaded());
  world.run_for(5s);
  for (uint32_t index = 20; index < 30; ++index) health.record_dial(IpAddress::from_v4(index), 5s);
  EXPECT_FALSE(health.is_overloaded());
  for (uint32_t index = 30; index < 40; ++index)
    health.record_dial(IpAddress::from_v4(index), 5s, true);
  EXPECT_TRUE(health.is_overloaded());
}

TEST_F(PacedTransportTest, StallsWithoutAnnouncedOverloadShedNothing) {
  for (int round = 0; round < 2; ++round) EXPECT_EQ(count_shed_calls(8), 0);
}

TEST_F(PacedTransportTest, PromptRefusalsByRelaysShedNothing) {
  world.get_config().parameters.allows_relayed_nodes = true;
  for (Member& member : network.members) member.host.firewall = sim::Firewall::kOpen;
  world.run_for(membership::kEvictionDelay);
  // One relay has restarted and awaits reservations, and the other one has none.
  network.start_member(network.members[1]);
  ASSERT_TRUE(network.wait_until_converged(5s));
  Destination destination{sim::get_endpoint(host), std::nullopt};
  for (const size_t index : {1, 2}) {
    const RecordPtr relay = network.members[index].get_router().get_own_record();
    destination.route.relays.push_back({.endpoint = relay->endpoint, .key = relay->key});
  }
  PeerTransport peer_transport(process.context);
  membership::PacedTransport relaying_transport(host.loop, peer_transport, health);
  health.record_peer_condition(1, true);
  for (int index = 0; index < 5; ++index) {
    destination.key = world.generate_key_pair().public_key;
    const auto reply =
        world.run_task(call_rpc(relaying_transport, destination, wire::ListSectionRequest()));
    ASSERT_FALSE(reply);
    ASSERT_EQ(classify_error(reply.error()), ErrorClass::kSlow) << reply.error().message;
  }
  EXPECT_FALSE(relaying_transport.is_pacing());
}

TEST_F(PacedTransportTest, OneStalledPeerShedsNothing) {
  health.record_peer_condition(1, true);
  for (int round = 0; round < 3; ++round) EXPECT_EQ(count_shed_calls(1), 0);
}

}  // namespace
}  // namespace larkspur::membership_sim
