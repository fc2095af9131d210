#pragma once

#include <gmock/gmock.h>

#include "common/core/async.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/services/ledger.hpp"
#include "ledger/sql/database.hpp"
#include "ledger/sql/test_database.hpp"
#include "testing/cluster/test_accounting.hpp"
#include "testing/world/log_replicas.hpp"

namespace larkspur::ledger {

MATCHER_P(fails_with, code, std::string(get_error_name(code))) {
  if (!arg) *result_listener << get_error_name(arg.error().code) << ": " << arg.error().message;
  return !arg && arg.error().code == code;
}

MATCHER(succeeds, "") {
  if (!arg) *result_listener << get_error_name(arg.error().code) << ": " << arg.error().message;
  return arg.has_value();
}

// Returns what restoring a backup of `source` gives.
inline std::shared_ptr<Database> copy_database(
    Database& source,
    decltype(&accounting::copy_and_mark_tables) copy_rows = accounting::copy_and_mark_tables) {
  auto copy = *Database::from_url(sql::create_test_database());
  const auto copy_from = [&](sql::Connection& reader) {
    return copy->run_transaction(
        sql::Access::kWrite, [&](sql::Connection& writer) { return copy_rows(reader, writer); });
  };
  EXPECT_THAT(source.run_transaction(sql::Access::kRead, copy_from), succeeds());
  return copy;
}

// Returns what a snapshot of the disk of `source` gives.
inline std::shared_ptr<Database> snapshot_database(Database& source) {
  return copy_database(source, accounting::copy_tables);
}

// Replaces the content of `database`, as a failover to a lagging standby does.
inline void overwrite_database(Database& database, Database& snapshot) {
  const auto overwrite = [&](sql::Connection& destination) -> Result<> {
    RETURN_IF_ERROR(destination.execute("UPDATE books SET format_version = $1",
                                        {accounting::kIncompleteCopyVersion}));
    return snapshot.run_transaction(sql::Access::kRead, [&](sql::Connection& source) {
      return accounting::copy_tables(source, destination);
    });
  };
  EXPECT_THAT(database.run_transaction(sql::Access::kWrite, overwrite), succeeds());
}

// A ledger with log replicas, and five registered nodes that do not run: the tests sign their
// quotes. Every test ends with balanced ledger tables.
class LedgerTest : public testing::Test {
 protected:
  static constexpr int64_t kBalance = 1'000'000;

  explicit LedgerTest(const sim::WorldOptions& options = {}, size_t replica_count = 3)
      : world(options), replicas(world, replica_count) {
    world.get_config().ledger_endpoints = {sim::get_host_port(ledger_host)};
    world.get_config().bootstrap_endpoints = {sim::get_host_port(world.add_host())};
    start_ledger();
    const std::string token = create_token(5);
    while (nodes.size() < 5) nodes.push_back(*register_node(world.generate_key_pair(), token));
    payer = create_payer(kBalance);
  }

  void TearDown() override { EXPECT_THAT(sim::check_accounts(*database), succeeds()); }

  void start_ledger() {
    ledger.reset();
    ledger.emplace(ledger_process.context, world.get_ledger_key_pair(), database, ledger_options);
  }

  template <typename Request>
  Result<ResponseOf<Request>> call(const PublicKey& caller, const Request& request,
                                   CallOptions options = {}) {
    sim::Process process(world, caller_host, caller, std::nullopt);
    ASSIGN_OR_RETURN(
        auto reply, world.run_task(call_rpc(process.transport, {sim::get_endpoint(ledger_host), {}},
                                            request, options)));
    return std::move(reply.body);
  }

  // Runs `function` on the ledger tables directly.
  template <typename Function, typename... Arguments>
  void change_database(Function function, const Arguments&... arguments) {
    const auto body = [&](sql::Connection& connection) -> Result<> {
      RETURN_IF_ERROR(std::invoke(function, connection, arguments...));
      return {};
    };
    EXPECT_THAT(database->run_transaction(sql::Access::kWrite, body), succeeds());
  }

  int64_t query_integer(std::string_view query) {
    Result<int64_t> value = 0;
    change_database(
        [&](sql::Connection& connection) { return value = connection.query_integer(query); });
    return value.value_or(-1);
  }

  // An isolated ledger reaches no node and no replica.
  void set_ledger_isolated(bool is_isolated) {
    world.get_network().set_partition(
        [&, is_isolated](const sim::Host& source, const sim::Host& target) {
          return is_isolated && &source == &ledger_host && &target != &caller_host;
        });
  }

  void serve_database(std::shared_ptr<Database> copy) {
    database = std::move(copy);
    start_ledger();
  }

  // Stops the ledger, and gives all replicas empty disks.
  void erase_log() {
    ledger.reset();
    for (sim::LogReplica& replica : replicas) {
      replica.kill_replica();
      replica.host.disk.content = {};
      replica.start_replica();
    }
  }

  void serve_without_log(std::shared_ptr<Database> backup) {
    erase_log();
    serve_database(std::move(backup));
  }

  // Serves a restored `backup` although the log is lost and no node runs.
  void serve_without_nodes(std::shared_ptr<Database> backup) {
    serve_without_log(std::move(backup));
    wire::RecoverPaymentsRequest request;
    request.set_ignores_absent_nodes(true);
    EXPECT_THAT(call(administrator, request, {.timeout = 1h}), succeeds());
  }

  std::string create_token(int64_t use_count) {
    const int64_t unix_time_s = to_unix_seconds(ledger_host.loop.get_unix_time());
    return sim::create_invitation(*database, world.get_random(), unix_time_s, use_count).value();
  }

  // The node's payout account is its own key.
  Result<NodeIdentity> register_node(const KeyPair& key_pair, const std::string& token) {
    wire::RegisterNodeRequest request;
    request.set_invitation_token(token);
    request.set_payout_account(key_pair.public_key.to_bytes());
    ASSIGN_OR_RETURN(const auto response, call(key_pair.public_key, request));
    ASSIGN_OR_RETURN(const auto certificate, verify_certificate(codec, response.certificate()));
    return NodeIdentity{certificate.id, key_pair, certificate.position_limit,
                        response.certificate()};
  }

  Result<wire::DepositResponse> deposit(const PublicKey& account, int64_t amount,
                                        const std::string& reference) {
    wire::DepositRequest request;
    request.set_account(AccountId{account}.to_text());
    request.set_amount(amount);
    request.set_reference(reference);
    return call(administrator, request);
  }

  PublicKey create_payer(int64_t balance) {
    const PublicKey key = world.generate_key_pair().public_key;
    EXPECT_EQ(get_balance(key), 0);
    if (balance > 0) EXPECT_THAT(deposit(key, balance, key.to_hex()), succeeds());
    return key;
  }

  int64_t get_balance(const PublicKey& account) {
    return call(account, wire::OpenAccountRequest()).value().balance();
  }

  wire::BookTotals get_totals() {
    return call(administrator, wire::CheckBooksRequest()).value().totals();
  }

  void set_frozen(const PublicKey& account, bool is_frozen) {
    wire::FreezeAccountRequest request;
    request.set_account(AccountId{account}.to_text());
    request.set_is_frozen(is_frozen);
    EXPECT_THAT(call(administrator, request), succeeds());
  }

  Result<wire::RevokeNodeResponse> revoke_node(const NodeId& id) {
    wire::RevokeNodeRequest request;
    request.set_node_id(id.to_bytes());
    return call(administrator, request);
  }

  // Returns a batch of new addresses, for which node i quotes prices[i].
  wire::PayRequest make_batch(size_t chunk_count,
                              const std::vector<int64_t>& prices = {500, 100, 300, 200, 400}) {
    wire::PayRequest request;
    request.set_batch_id(world.get_random().generate_bytes(32));
    for (size_t index = 0; index < chunk_count; ++index) {
      wire::ChunkPayment& chunk = *request.add_chunks();
      chunk.set_address(world.get_random().generate_bytes(ChunkAddress::kSize));
      wire::Quote quote;
      quote.set_address(chunk.address());
      quote.set_expiry_unix_time_s(to_unix_seconds(ledger_host.loop.get_unix_time() + 10min));
      for (const NodeIdentity& node : nodes) quote.add_group(node.id.to_bytes());
      for (size_t rank = 0; rank < prices.size(); ++rank) {
        quote.set_node_id(nodes[rank].id.to_bytes());
        quote.set_price(prices[rank]);
        *chunk.add_quotes() = codec.sign(nodes[rank].key_pair, quote);
      }
    }
    return request;
  }

  sim::World world;
  sim::LogReplicas replicas;
  sim::Host& ledger_host = world.add_host();
  sim::Host& caller_host = world.add_host();
  sim::Process ledger_process{world, ledger_host, world.get_ledger_key_pair().public_key};
  StatementCodec codec = ledger_process.context.get_codec();
  PublicKey administrator = world.generate_key_pair().public_key;
  std::shared_ptr<Database> database =
      open_ledger_database(sql::create_test_database(), world.get_config().id).value();
  LedgerOptions ledger_options{.administrator_key = administrator,
                               .initial_replicas = replicas.get_addresses()};
  std::optional<Ledger> ledger;
  std::vector<NodeIdentity> nodes;
  PublicKey payer;
};

}  // namespace larkspur::ledger
