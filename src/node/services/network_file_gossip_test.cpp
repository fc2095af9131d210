#include <gtest/gtest.h>

#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/network_file_exchange.hpp"
#include "testing/cluster/cluster.hpp"

namespace larkspur::sim {
namespace {

// Counts the requests for the ledger's network file.
class CountingTransport final : public ForwardingTransport {
 public:
  CountingTransport(NetworkContext context, size_t& request_count)
      : ForwardingTransport(context.transport),
        ledger_key_(context.network.ledger_key),
        request_count_(request_count) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::ExchangeNetworkFileRequest>::kMethod && destination.key == ledger_key_)
      ++request_count_;
    return ForwardingTransport::call(std::move(destination), method, std::move(request), options);
  }

 private:
  PublicKey ledger_key_;
  size_t& request_count_;
};

TEST(NetworkFileGossip, AsksTheLedgerAtAStartAndUntilTheMajorityIsConfirmed) {
  size_t request_count = 0;
  Cluster cluster;
  NodeHost& node = cluster.register_node({}, [&](NetworkContext context, const NodeIdentity&) {
    return std::make_unique<CountingTransport>(context, request_count);
  });
  node.options.on_network_update = [](const NetworkConfig&) {};
  cluster.add_nodes(4);
  cluster.world.run_for(20min);
  EXPECT_EQ(request_count, 1);

  cluster.kill_ledger();
  for (NodeHost& other : cluster.nodes) other.kill_node();
  cluster.start_nodes();
  cluster.world.run_for(1min);
  request_count = 0;
  cluster.world.run_for(5min);
  EXPECT_GT(request_count, 0);
}

}  // namespace
}  // namespace larkspur::sim
