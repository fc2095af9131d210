#include "common/rpc/routing_rpc.hpp"
#include "tests/membership/fixture.hpp"
#include "tests/membership/revoking_ledger.hpp"

namespace larkspur::membership_sim {
namespace {

// Requests of a certified node that does not follow the protocol.
class MisuseTest : public RouterFixture {
 protected:
  void SetUp() override { start_network(8); }

  std::string sign_active_record(const NodeIdentity& identity, Endpoint endpoint) const {
    return sign_record(process.context.get_codec(), identity,
                       {.endpoint = endpoint, .state = NodeState::kActive, .active_mask = 1});
  }

  template <typename Request>
  auto call_server(const Request& request) {
    const RecordPtr server = network.members[1].get_router().get_own_record();
    return world.run_task(call_rpc(process.transport, get_destination(*server), request));
  }

  wire::DialNodeRequest make_dial_request(const std::string& target_record, Endpoint endpoint) {
    wire::DialNodeRequest request;
    request.set_sender_record(sign_active_record(caller, sim::get_endpoint(host)));
    request.set_target_record(target_record);
    request.set_ip_address(endpoint.address.to_bytes());
    request.set_port(endpoint.port);
    return request;
  }

  RevokingLedger ledger{world};
  sim::Host& host = world.add_host();
  NodeIdentity caller = world.issue_identity();
  sim::Process process{world, host, caller.key_pair.public_key};
};

// The simulated network sends no packet, so these addresses reach no real host.
TEST_F(MisuseTest, NodeOfAPublicNetworkDialsNoLocalAddress) {
  for (const char* text : {"192.168.1.1", "10.0.0.2", "127.0.0.3", "fd00::4"}) {
    const Endpoint endpoint{*IpAddress::from_text(text), 80};
    const std::string local_record = sign_active_record(world.issue_identity(), endpoint);
    std::ignore = call_server(make_dial_request(local_record, endpoint));

    wire::CheckReachabilityRequest check;
    check.set_sender_record(sign_active_record(caller, sim::get_endpoint(host)));
    check.set_port(sim::kListenPort);
    check.set_witness_record(local_record);
    std::ignore = call_server(check);

    wire::PingRequest ping;
    ping.set_sender_record(sign_active_record(caller, endpoint));
    std::ignore = call_server(ping);
    world.run_for(15s);
    const Transport& transport = network.members[1].running->process.transport;
    EXPECT_FALSE(transport.get_last_contact_time(endpoint.address)) << text;
  }
}

TEST_F(MisuseTest, RevokedNodeCannotRequestDials) {
  const RecordPtr target = network.members[2].get_router().get_own_record();
  const wire::DialNodeRequest request = make_dial_request(target->encoded, target->endpoint);
  ASSERT_TRUE(call_server(request));
  ledger.revoke_node(caller.id);
  world.run_for(2min);
  const auto reply = call_server(request);
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::kPermissionDenied);
}

// Delivers the nonce, but claims to have dialled `false_address`.
Task<Result<Message>> misreport_address(Transport& transport, IncomingRequest& incoming,
                                        IpAddress false_address) {
  const auto request = *parse_message<wire::CheckReachabilityRequest>(incoming.body);
  wire::DeliverNonceRequest delivery;
  delivery.set_nonce(request.nonce());
  delivery.set_dialled_address(false_address.to_bytes());
  const Destination caller{{incoming.peer_endpoint.address, sim::kListenPort}, incoming.peer_key};
  std::ignore = co_await call_rpc(transport, caller, delivery, {.use_fresh_connection = true});
  wire::CheckReachabilityResponse response;
  response.set_outcome(wire::DIAL_OUTCOME_ANSWERED);
  response.set_observed_address(false_address.to_bytes());
  co_return Message{response.SerializeAsString(), {}};
}

TEST_F(MisuseTest, OneWitnessCannotChangeAnAdvertisedAddress) {
  RouterProcess& liar = *network.members[2].running;
  const IpAddress false_address = host.address;
  liar.interceptor = [&](IncomingRequest& request) -> std::optional<Task<Result<Message>>> {
    if (request.method != Rpc<wire::CheckReachabilityRequest>::kMethod) return std::nullopt;
    return misreport_address(liar.process.transport, request, false_address);
  };
  const auto is_misled = [&](const Member& member) {
    return member.get_router().get_own_record()->endpoint.address == false_address;
  };
  EXPECT_FALSE(
      world.run_until([&] { return std::ranges::any_of(network.members, is_misled); }, 20min));
}

TEST_F(MisuseTest, LedgerKeyInARouteDoesNotPermitALocalAddress) {
  const Endpoint endpoint{*IpAddress::from_text("192.168.1.1"), 80};
  Destination destination{sim::get_endpoint(host), caller.key_pair.public_key};
  RelayAddress& relay = destination.route.relays.emplace_back();
  relay.endpoint = endpoint;
  relay.key = world.get_config().ledger_key;
  Transport& transport = network.members[1].get_router().get_context().transport;
  EXPECT_FALSE(world.run_task(call_rpc(transport, destination, wire::PingRequest())));
  EXPECT_FALSE(transport.get_last_contact_time(endpoint.address));
}

}  // namespace
}  // namespace larkspur::membership_sim
