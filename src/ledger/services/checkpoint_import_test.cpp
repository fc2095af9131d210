#include "common/core/keystream.hpp"
#include "common/rpc/checkpoint_rpc.hpp"
#include "common/rpc/ledger_command.hpp"
#include "ledger/accounting/snapshot.hpp"
#include "ledger/services/network_fixture.hpp"
#include "ledger/services/upgrade.hpp"

namespace larkspur::ledger {
namespace {

// A network of release 0.3.0, whose ledger is stopped. All nodes are its checkpoint holders.
class CheckpointImportTest : public NetworkTest {
 protected:
  CheckpointImportTest() : NetworkTest(24h) {
    start_nodes(7);
    upload_file("first", 2);
    get_status();
    old_backup = copy_database(*copy_database(*database, copy_as_version_3));
    upload_file("second", 3);
    EXPECT_THAT(deposit(payer, 1, "before the upgrade"), succeeds());
    erase_log();
    database = copy_database(*database, copy_as_version_3);
  }

  static Result<> copy_as_version_3(sql::Connection& source, sql::Connection& destination) {
    RETURN_IF_ERROR(accounting::create_tables(destination, 3));
    ASSIGN_OR_RETURN(const auto tables, accounting::list_tables(destination));
    for (const std::string_view table : tables) {
      ASSIGN_OR_RETURN(auto columns, destination.list_columns(table));
      std::erase_if(columns, [](const auto& column) {
        return column.name == "lacks_change_log" || column.name == "epoch_weight";
      });
      const std::string names = sql::join_column_names(columns);
      ASSIGN_OR_RETURN(const auto rows,
                       source.query_rows(fmt::format("SELECT {} FROM {}", names, table)));
      RETURN_IF_ERROR(destination.insert_rows(
          fmt::format("INSERT INTO {} ({}) VALUES {{}}", table, names), rows));
    }
    RETURN_IF_ERROR(
        destination.execute("INSERT INTO witnesses SELECT node_id, 1 FROM nodes WHERE state <> "
                            "'offline' ON CONFLICT DO NOTHING"));
    return destination.execute("UPDATE books SET format_version = 3, has_witnesses = 1");
  }

  void upgrade_and_serve(std::shared_ptr<Database> copy) {
    ASSERT_THAT(upgrade_database(*copy), succeeds());
    serve_database(std::move(copy));
  }

  template <typename Request>
  ResponseOf<Request> call_node(const sim::NodeHost& node, const Request& request) {
    return world
        .run_task(call_rpc(ledger_process.transport, {sim::get_endpoint(node.host), {}}, request))
        .value()
        .body;
  }

  wire::Change make_transfer(int64_t amount, const std::string& reference,
                             const std::string& debit_account = "system:deposits") {
    wire::Change change;
    change.mutable_transfer()->set_debit_account(debit_account);
    change.mutable_transfer()->set_credit_account(AccountId{payer}.to_text());
    change.mutable_transfer()->set_amount(amount);
    change.mutable_transfer()->set_reference(reference);
    return change;
  }

  static wire::Change make_freeze(const PublicKey& account, bool is_frozen) {
    wire::Change change;
    change.mutable_freeze()->set_account(AccountId{account}.to_text());
    change.mutable_freeze()->set_is_frozen(is_frozen);
    return change;
  }

  void store_lost_deposit(const sim::NodeHost& node) {
    store_lost_changes(node, {make_transfer(50, "lost")});
  }

  // Stores on `node` the `changes` and a checkpoint, which the database lacks.
  void store_lost_changes(const sim::NodeHost& node, const std::vector<wire::Change>& changes) {
    wire::AppendChangesRequest append;
    for (wire::Change change : changes) {
      change.set_version(append.sealed_changes_size());
      std::string content = change.SerializeAsString();
      const std::string_view secret = world.get_ledger_key_pair().seed.get_view();
      const std::string tag = compute_hmac(secret, "change tag" + content).to_bytes();
      apply_keystream(CipherKey{compute_hmac(secret, "change key" + tag).bytes}, content,
                      content.data());
      append.add_sealed_changes(tag + content);
    }
    append.set_cursor("unknown");
    call_node(node, append);

    wire::Checkpoint checkpoint;
    checkpoint.set_number(9);
    checkpoint.set_id(9);
    wire::ExchangeCheckpointRequest exchange;
    *exchange.mutable_checkpoint() = codec.sign(world.get_ledger_key_pair(), checkpoint);
    call_node(node, exchange);
  }

  std::shared_ptr<Database> old_backup;
};

TEST_F(CheckpointImportTest, ReadsChangeOfSingleSlowHolderBeforeFirstAnswer) {
  store_lost_deposit(hosts[6]);
  hosts[6].host.link.latency = 100ms;
  upgrade_and_serve(database);
  EXPECT_FALSE(deposit(payer, 50, "lost").value().is_new());
  EXPECT_TRUE(get_status().books().is_restore_pending());
}

TEST_F(CheckpointImportTest, ImportsCorrectionsTransfersLabelsAndFreezesOnce) {
  std::vector changes = {make_transfer(500, "bank-1"),
                         make_transfer(500, "bank-1"),
                         make_transfer(50, "bank-1"),
                         make_transfer(7, "gift", AccountId{user.account_key.public_key}.to_text()),
                         make_freeze(payer, true),
                         make_freeze(payer, false),
                         make_freeze(payer, true)};
  changes[1].mutable_transfer()->set_is_reversed(true);
  for (const char* text : {"Lea", "Lee"}) {
    wire::LabelChange& label = *changes.emplace_back().mutable_label();
    label.set_account(AccountId{payer}.to_text());
    label.set_label(text);
  }
  for (int index = 0; index < 200; ++index)
    changes.push_back(make_transfer(1000, fmt::format("row-{}", index)));
  store_lost_changes(hosts[5], changes);
  // A holder that lacks the latest changes is read last.
  changes.resize(6);
  store_lost_changes(hosts[6], changes);
  hosts[6].host.link.latency = 100ms;
  const auto backup = copy_database(*database);
  for (const auto& copy : {database, backup}) {
    upgrade_and_serve(copy);
    world.run_for(1min);
    const auto state = call(payer, wire::OpenAccountRequest()).value();
    EXPECT_EQ(state.balance(), kBalance + 200'058);
    EXPECT_TRUE(state.is_frozen());
    EXPECT_EQ(get_balance(user.account_key.public_key), kBalance - 507);
    EXPECT_FALSE(deposit(payer, 50, "BANK-1").value().is_new());
    EXPECT_THAT(call(administrator, wire::ListAccountsRequest()).value().items(),
                testing::Contains(testing::Property(&wire::AccountSummary::label, "Lee")));
  }
}

TEST_F(CheckpointImportTest, ImportsKeysRegistrationsAndRevocations) {
  const PublicKey assigned_key = world.generate_key_pair().public_key;
  const PublicKey rotated_key = world.generate_key_pair().public_key;
  const auto new_id = world.get_random().generate_id<NodeId>();
  std::vector changes = {make_freeze(payer, true), make_freeze(payer, false)};
  changes[1].mutable_freeze()->set_assigned_key(assigned_key.to_bytes());
  changes[1].mutable_freeze()->set_key_generation(1);
  wire::RotationChange& rotation = *changes.emplace_back().mutable_rotation();
  rotation.set_account(user.account_key.public_key.to_bytes());
  rotation.set_public_key(rotated_key.to_bytes());
  rotation.set_generation(1);
  rotation.set_catalog_value("key record");
  wire::RegistrationChange& registration = *changes.emplace_back().mutable_registration();
  registration.set_node_id(new_id.to_bytes());
  registration.set_public_key(world.generate_key_pair().public_key.to_bytes());
  registration.set_payout_account(payer.to_bytes());
  registration.set_position_limit(4);
  wire::Revocation& revocation = *changes.emplace_back().mutable_sanction();
  revocation.set_node_id(nodes[0].id.to_bytes());
  revocation.set_sequence(1);
  store_lost_changes(hosts[6], changes);
  upgrade_and_serve(database);
  world.run_for(1min);
  EXPECT_EQ(get_balance(assigned_key), kBalance + 1);
  EXPECT_EQ(get_balance(rotated_key), kBalance - 500);
  for (const PublicKey& key : {payer, user.account_key.public_key})
    EXPECT_THAT(call(key, wire::OpenAccountRequest()), fails_with(ErrorCode::kPermissionDenied));
  EXPECT_EQ(get_summary(new_id).payout_account(), AccountId{payer}.to_text());
  EXPECT_TRUE(get_summary(nodes[0].id).is_revoked());
}

TEST_F(CheckpointImportTest, PayoutNamesAbsentHolderUntilItIsWaived) {
  hosts[6].kill_node();
  world.run_for(5min);
  upgrade_and_serve(database);
  world.run_for(1min);
  wire::RecordPayoutRequest request;
  request.set_reference("january");
  const auto refusal = call(administrator, request);
  ASSERT_THAT(refusal, fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(refusal.error().message, testing::HasSubstr(hosts[6].identity.id.to_hex()));
  for (const bool ignores_absent_nodes : {true, false}) {
    request.set_ignores_absent_nodes(ignores_absent_nodes);
    EXPECT_THAT(call(administrator, request), succeeds());
  }
}

TEST_F(CheckpointImportTest, BankImportWaitsForAbsentHolderUntilItIsWaived) {
  hosts[6].kill_node();
  world.run_for(5min);
  upgrade_and_serve(database);
  world.run_for(1min);
  wire::ImportDepositsRequest request;
  wire::DepositRequest& row = *request.add_deposits();
  row.set_account(AccountId{payer}.to_text());
  row.set_amount(50);
  row.set_reference("bank-3");
  const auto refusal = call(administrator, request);
  ASSERT_THAT(refusal, fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(refusal.error().message, testing::HasSubstr(hosts[6].identity.id.to_hex()));
  wire::WaiveNodePollRequest waiver;
  waiver.set_includes_witnesses(true);
  ASSERT_THAT(call(administrator, waiver), succeeds());
  EXPECT_THAT(call(administrator, request), succeeds());
}

TEST_F(CheckpointImportTest, AbsentHolderBlocksNoPreviewAndIsReadOnItsReturn) {
  store_lost_deposit(hosts[6]);
  hosts[6].kill_node();
  world.run_for(5min);
  upgrade_and_serve(database);
  EXPECT_THAT(call(administrator, wire::PreviewPayoutRequest()), succeeds());
  hosts[6].start_node();
  world.run_for(11min);
  EXPECT_EQ(get_balance(payer), kBalance + 51);
}

TEST_F(CheckpointImportTest, LeavesCheckpointThatNoScanSatisfies) {
  upgrade_and_serve(database);
  EXPECT_EQ(get_balance(payer), kBalance + 1);
  for (const sim::NodeHost& node : hosts) {
    const auto response = call_node(node, wire::ExchangeCheckpointRequest());
    const auto fence = codec.verify_from_ledger<wire::Checkpoint>(response.checkpoint());
    ASSERT_THAT(fence, succeeds());
    EXPECT_GT(fence->online_node_count(), 1'000'000'000);
  }
}

TEST_F(CheckpointImportTest, BackupsFromBeforeUpgradeReplayLog) {
  const auto last_backup = copy_database(*database);
  upgrade_and_serve(database);
  upload_file("third", 4);
  ASSERT_THAT(deposit(payer, 20, "after the upgrade"), succeeds());
  for (const auto& backup : {last_backup, old_backup}) {
    upgrade_and_serve(backup);
    world.run_for(1min);
    EXPECT_EQ(get_balance(payer), kBalance + 21);
    EXPECT_EQ(get_balance(user.account_key.public_key), kBalance - 900);
    EXPECT_EQ(get_status().books().is_restore_pending(), backup == old_backup);
    EXPECT_THAT(sim::check_accounts(*database), succeeds());
  }
}

TEST_F(CheckpointImportTest, EarningsFollowSnapshotInPagesAndAreReplayed) {
  constexpr int kEntryCount = (2 * accounting::kPageSize) + 1;
  const auto add_earnings = [](sql::Connection& connection) -> Result<> {
    for (int index = 0; index < kEntryCount; ++index) {
      RETURN_IF_ERROR(connection.execute("UPDATE books SET last_journal_id = last_journal_id + 1"));
      RETURN_IF_ERROR(connection.execute(
          "INSERT INTO journal (id, unix_time_s, kind, debit_account, credit_account, amount, "
          "reference, chunk_count) SELECT last_journal_id, 1, 'earnings', 'system:escrow', "
          "'system:escrow', 1, $1, 0 FROM books",
          {std::to_string(index)}));
    }
    return {};
  };
  ASSERT_THAT(database->run_transaction(sql::Access::kWrite, add_earnings), succeeds());
  upgrade_and_serve(database);
  ASSERT_THAT(deposit(payer, 20, "after the upgrade"), succeeds());
  const auto check_snapshot = [](sql::Connection& connection) -> Result<> {
    ASSIGN_OR_RETURN(const sql::Schema schema, accounting::load_logged_schema(connection));
    ASSIGN_OR_RETURN(auto snapshot, accounting::create_snapshot(connection, schema));
    EXPECT_LT(snapshot.changes["journal"].added_rows.size(), 10);
    return {};
  };
  ASSERT_THAT(database->run_transaction(sql::Access::kRead, check_snapshot), succeeds());
  upgrade_and_serve(old_backup);
  world.run_for(1min);
  EXPECT_EQ(query_integer("SELECT COUNT(*) FROM journal WHERE kind = 'earnings'"), kEntryCount);
  // No node has these earnings, which the fixture's check would report.
  change_database(&sql::Connection::execute, "DELETE FROM journal WHERE kind = 'earnings'",
                  sql::Row());
  change_database(&sql::Connection::execute,
                  "UPDATE books SET unused_journal_id_count = unused_journal_id_count + $1",
                  sql::Row{kEntryCount});
}

TEST_F(CheckpointImportTest, SecondUpgradeWithOtherReplicasServesNoAccount) {
  const auto snapshot = snapshot_database(*database);
  upgrade_and_serve(database);
  upload_file("third", 4);
  const sim::LogReplicas other_replicas(world);
  ledger_options.initial_replicas = other_replicas.get_addresses();
  const auto other_copy = snapshot_database(*snapshot);
  upgrade_and_serve(other_copy);
  world.run_for(1min);
  EXPECT_THAT(call(payer, wire::OpenAccountRequest()), fails_with(ErrorCode::kUnavailable));
  EXPECT_THAT(call(administrator, wire::PreviewPayoutRequest()),
              fails_with(ErrorCode::kUnavailable));

  ledger_options.initial_replicas = replicas.get_addresses();
  upgrade_and_serve(snapshot);
  EXPECT_EQ(get_balance(user.account_key.public_key), kBalance - 900);

  ledger_options.initial_replicas = other_replicas.get_addresses();
  serve_without_nodes(other_copy);
  EXPECT_EQ(get_balance(user.account_key.public_key), kBalance - 900);
  EXPECT_TRUE(get_status().books().is_restore_pending());
}

TEST_F(CheckpointImportTest, LogOfRefusedUpgradeReplacesNoDatabase) {
  const auto current = database;
  const auto snapshot = snapshot_database(*database);
  upgrade_and_serve(current);
  ASSERT_THAT(deposit(payer, 20, "after the upgrade"), succeeds());
  const sim::LogReplicas other_replicas(world);
  ledger_options.initial_replicas = other_replicas.get_addresses();
  for (int start_count = 0; start_count < 3; ++start_count) {
    upgrade_and_serve(snapshot);
    world.run_for(10s);
  }
  for (sim::LogReplica& replica : replicas) replica.kill_replica();
  serve_database(current);
  world.run_for(1min);
  EXPECT_THAT(call(payer, wire::OpenAccountRequest()), fails_with(ErrorCode::kUnavailable));
  for (sim::LogReplica& replica : replicas) replica.start_replica();
  ledger_options.initial_replicas = replicas.get_addresses();
  start_ledger();
  EXPECT_EQ(get_balance(payer), kBalance + 21);
}

TEST_F(CheckpointImportTest, SecondUpgradeKeepsChangesOfBothReleases) {
  const auto snapshot = snapshot_database(*database);
  upgrade_and_serve(database);
  ASSERT_THAT(deposit(payer, 20, "after the first upgrade"), succeeds());
  ledger.reset();
  ASSERT_THAT(upgrade_database(*snapshot), succeeds());
  ASSERT_THAT(sim::fund_account(*snapshot, 1, AccountId{payer}, {300}), succeeds());
  upgrade_and_serve(copy_database(*snapshot, copy_as_version_3));
  EXPECT_EQ(get_balance(payer), kBalance + 321);
  EXPECT_TRUE(get_status().books().is_restore_pending());
}

TEST_F(CheckpointImportTest, ConversionWaitsForAllFirstReplicas) {
  const auto wait_for_replicas = [&] {
    return world.run_task(run_with_timeout(
        ledger_host.loop, 1min,
        wait_until_upgradable(ledger_process.context, database, replicas.get_addresses())));
  };
  replicas[2].kill_replica();
  EXPECT_THAT(wait_for_replicas(), fails_with(ErrorCode::kTimeout));
  replicas[2].start_replica();
  EXPECT_THAT(wait_for_replicas(), succeeds());
}

}  // namespace
}  // namespace larkspur::ledger
