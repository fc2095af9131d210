#include "ledger/ledger_fixture.hpp"
#include "rpc/inspection_rpc.hpp"
#include "testing/cluster/cluster.hpp"
#include "testing/cluster/file_transfer.hpp"
#include "testing/dishonest/dishonest_transport.hpp"

namespace larkspur::ledger {
namespace {

// The ledger among running nodes.
class NetworkTest : public LedgerTest {
 protected:
  NetworkTest()
      : LedgerTest({.parameters = {.position_count = 4,
                                   .failure_domain = FailureDomain::kNode,
                                   .epoch_duration = 1min}}) {
    EXPECT_EQ(get_balance(user.account_key.public_key), 0);
    EXPECT_THAT(deposit(user.account_key.public_key, kBalance, "user"), succeeds());
  }

  void start_nodes(int count, const sim::TransportWrapper& wrapper = {}) {
    const std::string token = create_token(count);
    for (int index = 0; index < count; ++index) {
      sim::Host& host = world.add_host();
      if (hosts.empty()) world.get_config().bootstrap_endpoints = {sim::get_host_port(host)};
      const NodeIdentity identity = register_node(world.generate_key_pair(), token).value();
      hosts.emplace_back(world, host, identity, wrapper).start_node();
    }
    ASSERT_TRUE(world.run_until(
        [&] { return std::ranges::all_of(hosts, &sim::NodeHost::is_active); }, 10min));
    world.run_for(5s);
  }

  std::vector<sim::UploadedChunk> upload_file(const std::string& name, size_t chunk_count) {
    sim::ClientProcess process(world, user, {}, {});
    sim::VariantChoices variants;
    auto chunks = world.run_task(
        sim::upload_file(user.host.loop, process.client, {name, chunk_count, kKiB}, variants));
    EXPECT_THAT(chunks, succeeds());
    return chunks.value_or(std::vector<sim::UploadedChunk>());
  }

  wire::GetEarningsResponse get_earnings(const sim::NodeHost& node) {
    return call(node.identity.key_pair.public_key, wire::GetEarningsRequest()).value();
  }

  wire::Beacon get_beacon() {
    const auto response = call(payer, wire::GetBeaconRequest()).value();
    return codec.verify_from_ledger<wire::Beacon>(response.beacon()).value();
  }

  wire::GetLedgerStatusResponse get_status() {
    return call(administrator, wire::GetLedgerStatusRequest()).value();
  }

  sim::User user{world.add_host(), world.generate_key_pair()};
  std::deque<sim::NodeHost> hosts;
};

TEST_F(NetworkTest, OnlyHoldersPassAudits) {
  start_nodes(6);
  start_nodes(1, [](NetworkContext context, const NodeIdentity& identity) {
    return dishonest::make_transport(context, identity,
                                     dishonest::Behavior::kReceiptWithoutStoring);
  });
  upload_file("clip", 100);
  world.run_for(5min);
  for (size_t index = 0; index < 6; ++index) {
    EXPECT_GT(get_earnings(hosts[index]).earned_amount(), 0);
    EXPECT_EQ(get_earnings(hosts[index]).failed_audit_count(), 0);
  }
  EXPECT_EQ(get_earnings(hosts.back()).earned_amount(), 0);
  EXPECT_GT(get_earnings(hosts.back()).failed_audit_count(), 0);
  EXPECT_GT(get_status().books().under_replicated_count(), 0);
}

TEST_F(NetworkTest, ChunkThatWasNeverSentIsMissingAndFailsNobody) {
  start_nodes(5);
  ASSERT_THAT(call(payer, make_batch(10)), succeeds());
  world.run_for(3min);
  const wire::BooksStatus status = get_status().books();
  EXPECT_GT(status.missing_count(), 0);
  EXPECT_EQ(status.missing_count(), status.sampled_chunk_count());
  EXPECT_EQ(status.totals().escrow(), 3000);
  EXPECT_EQ(get_earnings(hosts.front()).failed_audit_count(), 0);
}

TEST_F(NetworkTest, CensusAndBeaconFollowShrinkingNetwork) {
  start_nodes(160);
  world.run_for(1min);
  EXPECT_EQ(get_status().census().reachable_node_count(), 160);
  EXPECT_NEAR(get_beacon().node_count(), 160, 55);

  while (hosts.size() > 10) hosts.pop_back();
  world.run_for(8min);
  EXPECT_LT(get_beacon().node_count(), 20);
  EXPECT_EQ(get_status().census().reachable_node_count(), 10);
  EXPECT_EQ(upload_file("clip", 20).size(), 20);
}

TEST_F(NetworkTest, BeaconDropsDensityThatItCannotMeasure) {
  start_nodes(100);
  world.run_for(1min);
  EXPECT_GT(get_beacon().position_count(), 0);
  world.get_network().set_partition([&](const sim::Host& source, const sim::Host& target) {
    return &source == &ledger_host && &target != &caller_host;
  });
  world.run_for(91s);
  EXPECT_EQ(get_beacon().position_count(), 0);
}

TEST_F(NetworkTest, RestoreRecoversPaymentsAndRevocations) {
  const auto backup = copy_database(*database);
  start_nodes(9);
  ASSERT_THAT(revoke_node(hosts.back().identity.id), succeeds());
  world.run_for(2min);
  const auto chunks = upload_file("clip", 600);
  const int64_t balance = get_balance(user.account_key.public_key);

  database = backup;
  start_ledger();
  EXPECT_EQ(get_balance(user.account_key.public_key), kBalance);
  EXPECT_THAT(revoke_node(nodes[0].id), fails_with(ErrorCode::kPermissionDenied));
  const auto recovery = call(administrator, wire::RecoverPaymentsRequest()).value();
  EXPECT_EQ(recovery.recovered_payment_count(), 600);
  EXPECT_EQ(get_balance(user.account_key.public_key), balance);
  EXPECT_EQ(call(administrator, wire::RecoverPaymentsRequest()).value().recovered_amount(), 0);
  EXPECT_EQ(revoke_node(nodes[0].id).value().sequence(), 2);

  const auto& [address, replica] = *hosts.front().host.disk.content.replicas.begin();
  wire::PayRequest request = make_batch(0);
  request.add_chunks()->set_address(address.to_bytes());
  EXPECT_EQ(call(payer, request).value().results(0).proof().SerializeAsString(),
            replica.chunk.proof);
}

TEST_F(NetworkTest, OnlyLedgerInspectsNodes) {
  start_nodes(3);
  sim::Process process(world, caller_host, payer, std::nullopt);
  const Destination node{sim::get_endpoint(hosts.front().host), {}};
  EXPECT_THAT(world.run_task(call_rpc(process.transport, node, wire::ListProofsRequest())),
              fails_with(ErrorCode::kPermissionDenied));
}

}  // namespace
}  // namespace larkspur::ledger
