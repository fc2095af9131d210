#include "common/rpc/inspection_rpc.hpp"
#include "ledger/services/challenge.hpp"
#include "ledger/services/network_fixture.hpp"

namespace larkspur::ledger {
namespace {

TEST_F(NetworkTest, OnlyHoldersPassAudits) {
  start_nodes(6);
  start_dishonest_node(dishonest::Behavior::kReceiptWithoutStoring);
  upload_file("clip", 100);
  world.run_for(5min);
  for (size_t index = 0; index < 6; ++index) {
    EXPECT_GT(get_earnings(hosts[index]).earned_amount(), 0);
    EXPECT_EQ(get_earnings(hosts[index]).failed_audit_count(), 0);
  }
  EXPECT_EQ(get_earnings(hosts.back()).earned_amount(), 0);
  EXPECT_GT(get_earnings(hosts.back()).failed_audit_count(), 0);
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
    return &source == &ledger_host && std::ranges::any_of(hosts, [&](const sim::NodeHost& node) {
      return &node.host == &target;
    });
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

  erase_log();
  database = backup;
  set_ledger_isolated(true);
  start_ledger();
  EXPECT_THAT(call(user.account_key.public_key, wire::OpenAccountRequest()),
              fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(revoke_node(nodes[0].id), fails_with(ErrorCode::kUnavailable));
  set_ledger_isolated(false);
  const auto recovery = call(administrator, wire::RecoverPaymentsRequest()).value();
  EXPECT_EQ(recovery.recovered_payment_count(), 600);
  EXPECT_EQ(get_balance(user.account_key.public_key), balance);
  EXPECT_EQ(call(administrator, wire::RecoverPaymentsRequest()).value().recovered_amount(), 0);
  // No scan has reached this node.
  EXPECT_THAT(revoke_node(nodes[0].id), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_EQ(revoke_node(hosts[7].identity.id).value().sequence(), 2);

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

TEST_F(NetworkTest, FewNodesCannotPriceAddressesFarFromThem) {
  start_nodes(60);
  world.run_for(30s);
  nodes = {hosts[0].identity, hosts[1].identity, hosts[2].identity};
  const auto request = make_batch(kMaxPaymentBatchSize, {100, 100, 100});
  const auto response = call(payer, request).value();
  for (int index = 0; index < request.chunks_size(); ++index) {
    auto nearest = rank_hosts(*ChunkAddress::from_bytes(request.chunks(index).address()));
    nearest.resize(15);
    const auto is_near = [&](const NodeIdentity& node) {
      return std::ranges::count(nearest, node.id, &NodeRecord::id) > 0;
    };
    EXPECT_EQ(response.results(index).has_proof(), std::ranges::all_of(nodes, is_near));
  }
}

// The parameter is whether the ledger has just restarted.
class UndercutTest : public NetworkTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, UndercutTest, testing::Bool());

TEST_P(UndercutTest, NodesBeyondGroupCannotUndercutItsPrice) {
  start_nodes(10);
  upload_file("clip", 60, kMiB);
  world.run_for(1min);
  for (sim::NodeHost& host : hosts) {
    host.host.disk.capacity_bytes = host.get_process().store.get_usage().stored_bytes * 3 / 2;
  }
  world.run_for(2min);
  get_status();
  const ChunkAddress address = compute_chunk_address("content");
  const auto ranking = rank_hosts(address);
  const auto pay_with_last_ranks = [&](int64_t price) {
    wire::PayRequest request = make_batch(0);
    wire::ChunkPayment& chunk = *request.add_chunks();
    chunk.set_address(address.to_bytes());
    wire::Quote quote;
    quote.set_address(chunk.address());
    quote.set_price(price);
    quote.set_expiry_unix_time_s(get_beacon().unix_time_s() + 60);
    const auto signers = std::span(ranking).last(3);
    for (const RecordPtr& signer : signers) quote.add_group(signer->id.to_bytes());
    for (const sim::NodeHost& host : hosts) {
      if (std::ranges::count(signers, host.identity.id, &NodeRecord::id) == 0) continue;
      quote.set_node_id(host.identity.id.to_bytes());
      *chunk.add_quotes() = codec.sign(host.identity.key_pair, quote);
    }
    return call(payer, request).value().results(0).has_proof();
  };
  if (GetParam()) start_ledger();
  EXPECT_FALSE(pay_with_last_ranks(100));
  EXPECT_TRUE(pay_with_last_ranks(424));
}

TEST_F(NetworkTest, RestartedLedgerAuditsWithoutBootstrapNode) {
  ledger_options.write_peer_cache = [&](std::string cache) {
    ledger_options.peer_cache = std::move(cache);
  };
  start_ledger();
  start_nodes(8);
  upload_file("clip", 20);
  world.run_for(30s);
  hosts.front().kill_node();
  start_ledger();
  world.run_for(3min);
  EXPECT_GT(get_earnings(hosts.back()).passed_audit_count(), 0);
}

TEST_F(NetworkTest, InterruptedRecoveryAsksOnlyRemainingNodes) {
  const auto backup = copy_database(*database);
  start_nodes(10);
  upload_file("clip", 50);
  erase_log();
  database = backup;
  start_ledger();
  const auto recover_without = [&](size_t index) {
    world.get_network().set_partition([&, index](const sim::Host& source, const sim::Host& target) {
      return &source == &ledger_host &&
             (&target == &hosts[index].host || &target == &hosts[index + 1].host);
    });
    return call(administrator, wire::RecoverPaymentsRequest(), {.timeout = 1h});
  };
  EXPECT_THAT(recover_without(1), fails_with(ErrorCode::kUnavailable));
  start_ledger();
  EXPECT_EQ(recover_without(3).value().scanned_node_count(), 10);
}

TEST_F(NetworkTest, RecoveryReadsOnlyProofsSinceBackup) {
  start_nodes(5);
  upload_file("old", 300);
  ledger_host.loop.set_clock_offset(72h);
  ASSERT_THAT(deposit(payer, 1, "last entry of the backup"), succeeds());
  const auto backup = copy_database(*database);
  upload_file("new", 10);
  world.run_for(10s);
  erase_log();
  database = backup;
  start_ledger();
  uint64_t& read_count = hosts.front().host.disk.proof_read_count = 0;
  EXPECT_EQ(call(administrator, wire::RecoverPaymentsRequest())->recovered_payment_count(), 10);
  EXPECT_EQ(read_count, 10);
}

TEST_F(NetworkTest, CensusCountsAbsentBandsAndMedianCapacity) {
  start_nodes(8);
  hosts[0].host.disk.capacity_bytes *= 100;
  EXPECT_EQ(get_status().census().reachable_band_count(), 32);
  hosts[6].kill_node();
  hosts[7].kill_node();
  world.run_for(1min);
  const wire::Census census = get_status().census();
  EXPECT_EQ(census.reachable_band_count(), 24);
  EXPECT_EQ(census.absent_band_count(), 8);
  EXPECT_EQ(census.median_band_capacity_bytes(), hosts[1].host.disk.capacity_bytes / 4);
}

TEST_F(NetworkTest, AuditsOmitNodesAtImplausibleDistance) {
  start_nodes(8);
  ledger.reset();
  ReplicatedDatabase log(ledger_process.context, world.get_ledger_key_pair().seed, database,
                         {[&] { return replicas.get_addresses(); }});
  GroupFinder finder(ledger_process.context);
  const Context context{ledger_process.context, world.get_ledger_key_pair(), log, finder};
  wire::Beacon beacon;
  EXPECT_EQ(world.run_task(find_holders(context, {}, beacon, nullptr, {})).value().size(), 7);
  beacon.set_node_count(30'000);
  beacon.set_position_count(30'000'000);
  EXPECT_EQ(world.run_task(find_holders(context, {}, beacon, nullptr, {})).value().size(), 0);
}

TEST_F(NetworkTest, HoldersThatLedgerCannotReachDoNotMakeChunkMissing) {
  start_nodes(5);
  const ChunkAddress address = upload_file("clip", 1).at(0).address;
  std::vector<Holder> holders;
  for (const RecordPtr& record : rank_hosts(address)) holders.push_back({record});
  ledger_host.is_online = false;
  EXPECT_THAT(world.run_task(challenge_holders(ledger_process.context, address, holders)),
              fails_with(ErrorCode::kUnavailable));
}

TEST_F(NetworkTest, HolderWhoseRankSyncingNodesWillTakeIsSubstitute) {
  start_nodes(8);
  upload_file("clip", 20, kMiB);
  const std::string token = create_token(8);
  for (int index = 0; index < 8; ++index) {
    sim::Host& host = world.add_host();
    host.link.down_bytes_per_second = 100e3;
    hosts
        .emplace_back(world, host, register_node(world.generate_key_pair(), token).value(),
                      sim::TransportWrapper())
        .start_node();
  }
  world.run_for(15s);
  ledger.reset();
  ReplicatedDatabase log(ledger_process.context, world.get_ledger_key_pair().seed, database,
                         {[&] { return replicas.get_addresses(); }});
  GroupFinder finder(ledger_process.context);
  const Context context{ledger_process.context, world.get_ledger_key_pair(), log, finder};
  const auto holders = world.run_task(find_holders(context, {}, {}, nullptr, {})).value();
  EXPECT_EQ(std::ranges::count(holders, Holder::Role::kMember, &Holder::role), 0);
  EXPECT_THAT(holders, testing::Contains(testing::Field(&Holder::role, Holder::Role::kSubstitute)));
}

}  // namespace
}  // namespace larkspur::ledger
