#pragma once

#include "ledger/accounting/audits.hpp"
#include "ledger/accounting/epochs.hpp"
#include "ledger/services/ledger_fixture.hpp"
#include "testing/cluster/cluster.hpp"
#include "testing/cluster/file_transfer.hpp"
#include "testing/dishonest/dishonest_transport.hpp"

namespace larkspur::ledger {

// The ledger among running nodes.
class NetworkTest : public LedgerTest {
 protected:
  explicit NetworkTest(Duration epoch_duration = 1min, uint64_t seed = sim::WorldOptions().seed)
      : LedgerTest({.seed = seed,
                    .parameters = {.position_count = 4,
                                   .failure_domain = FailureDomain::kNode,
                                   .epoch_duration = epoch_duration}}) {
    // No restore waits for the nodes of LedgerTest, which never run.
    change_database(&sql::Connection::execute, "UPDATE nodes SET registration_unix_time_s = 0",
                    sql::Row());
    EXPECT_EQ(get_balance(user.account_key.public_key), 0);
    EXPECT_THAT(deposit(user.account_key.public_key, kBalance, "user"), succeeds());
  }

  void start_nodes(int count, const sim::TransportWrapper& wrapper = {}) {
    const std::string token = create_token(count);
    for (int index = 0; index < count; ++index) {
      sim::Host& host = world.add_host();
      if (is_behind_nat(hosts.size())) host.firewall = sim::Firewall::kDrop;
      if (hosts.empty()) world.get_config().bootstrap_endpoints = {sim::get_host_port(host)};
      const NodeIdentity identity = register_node(world.generate_key_pair(), token).value();
      hosts.emplace_back(world, host, identity, wrapper).start_node();
    }
    ASSERT_TRUE(world.run_until(
        [&] { return std::ranges::all_of(hosts, &sim::NodeHost::is_active); }, 10min));
    world.run_for(5s);
  }

  // Starts nodes that adopt network files, of which the first has earnings.
  void start_nodes_with_earnings(int count) {
    ledger_options.audit_interval = 1000h;
    start_nodes(count);
    for (sim::NodeHost& node : hosts) {
      node.options.on_network_update = [this](const NetworkConfig& update) {
        world.get_config() = update;
      };
      node.start_node();
      world.run_for(1min);
    }
    upload_file("first", 10);
    change_database(
        accounting::record_audit,
        accounting::AuditReport{.price = {100}, .passed_nodes = {hosts[0].identity.id}});
    change_database(accounting::close_epoch_if_due, 0s,
                    to_unix_seconds(ledger_host.loop.get_unix_time()));
    get_status();
  }

  void start_dishonest_node(dishonest::Behavior behavior) {
    start_nodes(1, [behavior](NetworkContext context, const NodeIdentity& identity) {
      return dishonest::make_transport(context, identity, behavior);
    });
  }

  std::vector<sim::UploadedChunk> upload_file(const std::string& name, size_t chunk_count,
                                              uint32_t chunk_size = kKiB) {
    sim::ClientProcess process(world, user, {}, {});
    sim::VariantChoices variants;
    auto chunks = world.run_task(sim::upload_file(user.host.loop, process.client,
                                                  {name, chunk_count, chunk_size}, variants));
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

  wire::NodeSummary get_summary(const NodeId& id) {
    const auto items = call(administrator, wire::ListNodesRequest()).value().items();
    return *std::ranges::find(items, id.to_bytes(), &wire::NodeSummary::node_id);
  }

  // Returns all running nodes, nearest to `address` first.
  std::vector<RecordPtr> rank_hosts(const ChunkAddress& address) {
    std::vector<RecordPtr> records;
    for (const sim::NodeHost& host : hosts) {
      if (host.get_node() != nullptr)
        records.push_back(host.get_node()->get_membership().get_own_record());
    }
    return rank_nodes(records, address.get_prefix(), records.size(), FailureDomain::kNode);
  }

  sim::User user{world.add_host(), world.generate_key_pair()};
  std::deque<sim::NodeHost> hosts;
  std::function<bool(size_t index)> is_behind_nat = [](size_t) { return false; };
};

}  // namespace larkspur::ledger
