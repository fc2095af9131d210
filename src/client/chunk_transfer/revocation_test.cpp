#include "common/rpc/forwarding_transport.hpp"
#include "common/rpc/relay_rpc.hpp"
#include "testing/cluster/cluster_fixture.hpp"
#include "testing/cluster/test_accounting.hpp"

namespace larkspur::sim {
namespace {

// No node reaches the ledger, so only the client can learn of a revocation.
class RevocationTest : public ClusterTest {
 protected:
  void SetUp() override {
    cluster.add_nodes(5);
    world.get_network().set_partition([this](const Host& source, const Host& target) {
      return &target == &cluster.get_ledger_host() && &source != &user.host;
    });
  }

  void revoke_nodes(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(revoke_node(cluster.get_database(), cluster.nodes[index].identity.id));
    }
    world.run_for(3min);  // A beacon's lifetime, with slack.
  }
};

TEST_F(RevocationTest, ReceiptsOfRevokedNodesDoNotSaveAChunk) {
  const auto process = cluster.start_client(user);
  const TestFile file{"clip"};
  ASSERT_TRUE(try_upload(*process, file));
  revoke_nodes(3);
  EXPECT_FALSE(try_upload(*process, file));
  EXPECT_FALSE(try_upload(*cluster.start_client(user), file));
}

TEST_F(RevocationTest, ACoordinatorCannotReturnASuspendedNodeToItsGroup) {
  const TestFile file{"clip"};
  upload(*cluster.start_client(user), file);
  const NodeId suspended_id = cluster.nodes[4].identity.id;
  ASSERT_TRUE(suspend_node(cluster.get_database(), suspended_id));
  world.run_for(3min);
  for (const TestFile& uploaded : {file, TestFile{"new clip"}}) {
    const Chunks chunks = upload(*cluster.start_client(user), uploaded);
    for (const NodeStatement& receipt : chunks.at(0).saved.receipts) {
      EXPECT_NE(receipt.signer->id, suspended_id);
    }
  }
}

// Counts the requests to relay a call, by the key of the relay.
class RelayCountingTransport final : public ForwardingTransport {
 public:
  RelayCountingTransport(Transport& inner, std::map<PublicKey, size_t>& counts)
      : ForwardingTransport(inner), counts_(counts) {}

  Task<Result<CallResult>> call(Destination destination, MethodId method, Message request,
                                CallOptions options) override {
    if (method == Rpc<wire::RelayRequest>::kMethod) ++counts_[destination.key.value()];
    return ForwardingTransport::call(std::move(destination), method, std::move(request), options);
  }

 private:
  std::map<PublicKey, size_t>& counts_;
};

using RevokedRelayTest = ClusterTest;

TEST_F(RevokedRelayTest, ClientDoesNotCallIt) {
  cluster.add_nodes(9);
  NodeHost& relayed = cluster.register_node();
  relayed.host.firewall = Firewall::kReject;
  cluster.start_nodes();
  const Chunks chunks = upload(*cluster.start_client(user), {"clip", 20});
  // No node learns of the revocations, so the record keeps its relays.
  world.get_network().set_partition([this](const Host& source, const Host& target) {
    return &target == &cluster.get_ledger_host() && &source != &user.host;
  });
  const std::vector<RelayAddress> relays = relayed.get_record()->route.relays;
  ASSERT_EQ(relays.size(), 3);
  for (const NodeHost& node : cluster.nodes) {
    if (std::ranges::count(relays, node.identity.key_pair.public_key, &RelayAddress::key) > 0)
      ASSERT_TRUE(revoke_node(cluster.get_database(), node.identity.id));
  }
  world.run_for(3min);
  ASSERT_EQ(relayed.get_record()->route.relays, relays);
  std::map<PublicKey, size_t> counts;
  const auto process =
      cluster.start_client(user, {}, [&](NetworkContext context, const NodeIdentity&) {
        return std::make_unique<RelayCountingTransport>(context.transport, counts);
      });
  for (const UploadedChunk& chunk : chunks)
    std::ignore = world.run_task(process->client.probe_chunk(chunk.address));
  for (const RelayAddress& relay : relays) EXPECT_EQ(counts[relay.key], 0);
}

TEST_F(RevocationTest, RevokedNodesAreNotCountedAsHolders) {
  const Chunks chunks = upload(*cluster.start_client(user), {"clip"});
  revoke_nodes(2);
  const auto process = cluster.start_client(user);
  const auto probe = world.run_task(process->client.probe_chunk(chunks.at(0).address));
  ASSERT_TRUE(probe) << probe.error().message;
  EXPECT_EQ(probe->holders.size(), 3);
}

}  // namespace
}  // namespace larkspur::sim
