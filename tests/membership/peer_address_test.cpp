// Addresses that come from peers or from the host's resolver.
#include "common/rpc/network_file_exchange.hpp"
#include "common/rpc/peer_transport.hpp"
#include "node/membership/own_record.hpp"
#include "tests/membership/fixture.hpp"

namespace larkspur::membership_sim {
namespace {

using PeerAddressTest = RouterFixture;

const IpAddress kLoopbackAddress = IpAddress::from_v4(0x7f000101);

// Resolves the name "own" as Debian's hosts file does, and answers every call.
class HostsFileTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host) override {
    if (host.host == "missing") co_return make_error(ErrorCode::kConnectionFailed, "no such host");
    co_return std::vector<Endpoint>{
        {host.host == "own" ? kLoopbackAddress : IpAddress::from_v4(0x0b090909), host.port}};
  }
  Task<Result<CallResult>> call(Destination /*destination*/, MethodId /*method*/,
                                Message /*request*/, CallOptions /*options*/) override {
    co_return CallResult();
  }
};

TEST_F(PeerAddressTest, AnInvalidRelayLeavesTheOwnRecordUnchanged) {
  const Client& client = network.add_client();
  const Endpoint endpoint = sim::get_endpoint(client.host);
  membership::OwnRecord own(client.process.context, world.issue_identity(), endpoint);
  for (const Endpoint& relay : {Endpoint{endpoint.address, 0}, Endpoint{{}, endpoint.port}}) {
    own.set_route(endpoint, {.relays = {{relay, world.generate_key_pair().public_key}}});
    EXPECT_FALSE(own.get_record()->is_relayed());
  }
}

TEST_F(PeerAddressTest, OnlyAnotherNodeCanSupplyTheFirstAddressAndAWrongOneIsRevised) {
  Member& first = network.add_member();
  first.options.listen_endpoint.address = {};
  network.start_member(first);
  const auto send_address = [&](const NodeIdentity& identity, const IpAddress& address) {
    sim::Process caller(world, world.add_host(), identity.key_pair.public_key, std::nullopt);
    wire::ListContactsRequest request;
    request.set_sender_record(sign_record(caller.context.get_codec(), identity, {}));
    request.set_dialled_address(address.to_bytes());
    const Destination destination{sim::get_endpoint(first.host), std::nullopt};
    std::ignore = world.run_task(call_rpc(caller.transport, destination, request));
    return first.get_router().get_own_record()->endpoint.address == address;
  };
  const IpAddress wrong_address = IpAddress::from_v4(0x0b090909);
  EXPECT_FALSE(send_address(first.identity, wrong_address));
  EXPECT_FALSE(send_address({.key_pair = world.generate_key_pair()}, wrong_address));
  EXPECT_FALSE(send_address(world.issue_identity(), kLoopbackAddress));
  EXPECT_TRUE(send_address(world.issue_identity(), wrong_address));
  start_network(2);
  EXPECT_EQ(first.get_router().get_own_record()->endpoint.address, first.host.address);
}

TEST_F(PeerAddressTest, OneLocalBootstrapNameDoesNotPermitDialsToLoopback) {
  Client& client = network.add_client();
  HostsFileTransport inner(client.process.transport);
  const auto may_dial_loopback = [&](std::vector<HostPort> hosts) {
    world.get_config().bootstrap_endpoints = std::move(hosts);
    PeerTransport transport(world.make_context(client.host, inner));
    const Destination destination{{kLoopbackAddress, 22}, world.generate_key_pair().public_key};
    return world.run_task(transport.call(destination, 1, {}, {})).has_value();
  };
  EXPECT_FALSE(may_dial_loopback({{"own", 1}, {"other", 1}}));
  EXPECT_TRUE(may_dial_loopback({{"own", 1}, {"own", 2}}));
}

TEST_F(PeerAddressTest, KnownRecordsStandInForBootstrapNamesThatDoNotResolve) {
  Client& client = network.add_client();
  HostsFileTransport inner(client.process.transport);
  const auto may_dial = [&](const IpAddress& target,
                            const std::vector<IpAddress>& known_addresses) {
    const NetworkContext context = world.make_context(client.host, inner);
    std::vector<RecordPtr> records(known_addresses.size());
    std::ranges::transform(known_addresses, records.begin(), [&](const IpAddress& address) {
      return context.records
          .verify_record(
              sign_record(context.get_codec(), world.issue_identity(), {.endpoint = {address, 1}}))
          .value();
    });
    PeerTransport transport(context);
    transport.list_known_records = [&] { return records; };
    const Destination destination{{target, 22}, world.generate_key_pair().public_key};
    return world.run_task(transport.call(destination, 1, {}, {})).has_value();
  };
  const IpAddress private_address = IpAddress::from_v4(0x0a000001);
  const IpAddress public_address = IpAddress::from_v4(0x0b000001);
  world.get_config().bootstrap_endpoints = {{"missing", 1}};
  EXPECT_TRUE(may_dial(private_address, {private_address}));
  EXPECT_FALSE(may_dial(private_address, {}));
  EXPECT_FALSE(may_dial(private_address, {private_address, public_address}));
  EXPECT_FALSE(may_dial(kLoopbackAddress, {private_address, kLoopbackAddress}));
  world.get_config().bootstrap_endpoints.push_back({"own", 1});
  EXPECT_FALSE(may_dial(kLoopbackAddress, {public_address}));
}

TEST_F(PeerAddressTest, DeadHostsDoNotDelayTheRequestForANewerNetworkFile) {
  start_network(3);
  NetworkConfig& config = world.get_config();
  const auto add_dead_host = [&] {
    return sim::get_host_port(world.add_host({}, sim::Firewall::kDrop));
  };
  config.ledger_endpoints = {add_dead_host()};
  config.bootstrap_endpoints.push_back(add_dead_host());
  config.bootstrap_endpoints.push_back(add_dead_host());
  bool was_asked = false;
  network.members.front().running->interceptor = [&](const IncomingRequest& request) {
    was_asked |= request.method == Rpc<wire::ExchangeNetworkFileRequest>::kMethod;
    return std::nullopt;
  };
  for (int attempt = 0; attempt < 10; ++attempt) {
    const NetworkContext& context = network.add_client().process.context;
    LedgerClient ledger(context, context.transport, context.network);
    NetworkFileExchange files(context, {});
    Task<> update = files.fetch_update(ledger);
    update.start();
    world.run_for(5s);
    EXPECT_TRUE(std::exchange(was_asked, false));
  }
}

}  // namespace
}  // namespace larkspur::membership_sim
