#include "ledger/accounting/schema.hpp"

#include <array>

#include "ledger/accounting/accounts.hpp"
#include "ledger/accounting/catalog.hpp"
#include "ledger/accounting/change_log.hpp"
#include "ledger/accounting/confirmations.hpp"
#include "ledger/accounting/references.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/spent_earnings.hpp"

namespace larkspur::accounting {
namespace {

struct Table {
  std::string_view name;
  std::string_view definition;
  bool is_clustered = true;
};

// What one format version changes: it creates `tables`, then runs `statements` and `convert_rows`.
struct Migration {
  std::span<const Table> tables;
  std::span<const char* const> statements;
  Result<> (*convert_rows)(Connection&) = nullptr;
};

constexpr std::array kVersion1Tables = {
    Table{"books", R"(
      network_id BYTEA PRIMARY KEY,
      format_version BIGINT NOT NULL,
      commit_count BIGINT NOT NULL,
      last_journal_id BIGINT NOT NULL,
      payment_count BIGINT NOT NULL,
      backup_unix_time_s BIGINT NOT NULL,
      restore_state TEXT NOT NULL)"},
    Table{"accounts", R"(
      account TEXT PRIMARY KEY,
      balance BIGINT NOT NULL,
      unpaid_earnings BIGINT NOT NULL,
      is_frozen BIGINT NOT NULL DEFAULT 0,
      entry_bytes BIGINT NOT NULL DEFAULT 0)"},
    Table{"journal", R"(
      id BIGINT PRIMARY KEY,
      unix_time_s BIGINT NOT NULL,
      kind TEXT NOT NULL,
      debit_account TEXT NOT NULL,
      credit_account TEXT NOT NULL,
      amount BIGINT NOT NULL CHECK (amount > 0),
      reference TEXT NOT NULL,
      chunk_count BIGINT NOT NULL)"},
    Table{"payments", R"(
      address BYTEA PRIMARY KEY CHECK (length(address) = 32),
      price INTEGER NOT NULL,
      journal_id BIGINT NOT NULL)"},
    Table{"payouts", R"(
      reference TEXT PRIMARY KEY,
      number BIGINT NOT NULL,
      total_amount BIGINT NOT NULL)"},
    Table{"epochs", R"(
      number BIGINT PRIMARY KEY,
      start_unix_time_s BIGINT NOT NULL,
      start_payment_count BIGINT NOT NULL,
      sampled_chunk_count BIGINT NOT NULL DEFAULT 0,
      under_replicated_count BIGINT NOT NULL DEFAULT 0,
      missing_count BIGINT NOT NULL DEFAULT 0,
      released_amount BIGINT NOT NULL DEFAULT 0)"},
    Table{"invitations", R"(
      id TEXT PRIMARY KEY,
      remaining_use_count BIGINT NOT NULL,
      expiry_unix_time_s BIGINT NOT NULL,
      note TEXT NOT NULL,
      is_revoked BIGINT NOT NULL DEFAULT 0)"},
    Table{"nodes", R"(
      node_id BYTEA PRIMARY KEY CHECK (length(node_id) = 32),
      public_key BYTEA NOT NULL CHECK (length(public_key) = 32),
      payout_account TEXT NOT NULL,
      invitation_id TEXT NOT NULL,
      registration_unix_time_s BIGINT NOT NULL,
      installation_id BYTEA NOT NULL)"},
    Table{"revocations", R"(
      sequence BIGINT PRIMARY KEY,
      node_id BYTEA NOT NULL UNIQUE CHECK (length(node_id) = 32))"},
    Table{"earnings", R"(
      node_id BYTEA PRIMARY KEY,
      epoch_weight BIGINT NOT NULL DEFAULT 0,
      passed_audit_count BIGINT NOT NULL DEFAULT 0,
      failed_audit_count BIGINT NOT NULL DEFAULT 0,
      earned_amount BIGINT NOT NULL DEFAULT 0)"},
    Table{"account_entries", R"(
      account TEXT NOT NULL,
      collection BIGINT NOT NULL,
      entry_key BYTEA NOT NULL,
      entry_value BYTEA NOT NULL,
      PRIMARY KEY (account, collection, entry_key))"},
};

constexpr std::array kVersion1Statements = {
    "CREATE INDEX journal_debits ON journal (debit_account, id)",
    "CREATE INDEX journal_credits ON journal (credit_account, id)",
    "CREATE INDEX nodes_installations ON nodes (installation_id)",
    "CREATE UNIQUE INDEX journal_deposits ON journal (reference) WHERE kind = 'deposit'",
    "CREATE UNIQUE INDEX journal_reversals ON journal (reference) WHERE kind = 'reversal'",
    "CREATE UNIQUE INDEX journal_payouts ON journal (reference, debit_account) "
    "WHERE kind = 'payout'",
};

constexpr std::array kVersion2Tables = {
    Table{"payment_tags", R"(
      tag BYTEA PRIMARY KEY CHECK (length(tag) = 32),
      address BYTEA NOT NULL UNIQUE CHECK (length(address) = 32),
      base_address BYTEA NOT NULL)"},
    Table{"unconfirmed_payments", R"(
      journal_id BIGINT NOT NULL,
      address BYTEA NOT NULL CHECK (length(address) = 32),
      PRIMARY KEY (journal_id, address))"},
    Table{"journal_references", R"(
      kind TEXT NOT NULL,
      reference_key TEXT NOT NULL,
      journal_id BIGINT NOT NULL,
      is_reversed BIGINT NOT NULL,
      PRIMARY KEY (kind, reference_key, journal_id))"},
    Table{"sanctions", R"(
      sequence BIGINT PRIMARY KEY,
      node_id BYTEA NOT NULL CHECK (length(node_id) = 32),
      kind BIGINT NOT NULL)"},
    Table{"open_challenges", R"(
      node_id BYTEA NOT NULL CHECK (length(node_id) = 32),
      address BYTEA NOT NULL CHECK (length(address) = 32),
      start_unix_time_s BIGINT NOT NULL,
      due_unix_time_s BIGINT NOT NULL,
      owed_duration_s BIGINT NOT NULL DEFAULT 0,
      is_failed BIGINT NOT NULL DEFAULT 0,
      is_overdue BIGINT NOT NULL DEFAULT 0,
      PRIMARY KEY (node_id, address))"},
    Table{"catalog_records", R"(
      account TEXT NOT NULL,
      sequence BIGINT NOT NULL,
      address BYTEA NOT NULL CHECK (length(address) = 32),
      value BYTEA NOT NULL,
      digest BYTEA NOT NULL,
      PRIMARY KEY (account, sequence),
      UNIQUE (account, address))"},
    Table{"account_keys", R"(
      public_key BYTEA PRIMARY KEY CHECK (length(public_key) = 32),
      account TEXT NOT NULL,
      generation BIGINT NOT NULL)"},
    Table{"network_files", R"(
      sequence BIGINT PRIMARY KEY,
      content TEXT NOT NULL)"},
};

constexpr std::array kVersion2Statements = {
    "ALTER TABLE accounts ADD COLUMN label TEXT NOT NULL DEFAULT ''",
    "ALTER TABLE invitations ADD COLUMN position_limit BIGINT NOT NULL DEFAULT 64",
    "ALTER TABLE nodes ADD COLUMN position_limit BIGINT NOT NULL DEFAULT 64",
    "ALTER TABLE nodes ADD COLUMN state TEXT NOT NULL DEFAULT 'offline'",
    "ALTER TABLE nodes ADD COLUMN version TEXT NOT NULL DEFAULT ''",
    "ALTER TABLE nodes ADD COLUMN last_seen_unix_time_s BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE nodes ADD COLUMN is_reconciled BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE nodes ADD COLUMN certificate_sequence BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE earnings ADD COLUMN recent_audits TEXT NOT NULL DEFAULT ''",
    "INSERT INTO sanctions SELECT sequence, node_id, 0 FROM revocations",
    "DROP TABLE revocations",
    "DELETE FROM payouts WHERE number = 0",
    "DROP INDEX journal_deposits",
    "DROP INDEX journal_reversals",
    "CREATE INDEX journal_withdrawals ON journal (debit_account, amount) WHERE kind <> 'payment'",
    "CREATE INDEX account_keys_generations ON account_keys (account, generation)",
    "CREATE INDEX nodes_online ON nodes (node_id, state) WHERE state <> 'offline'",
    "CREATE INDEX nodes_payout_accounts ON nodes (payout_account)",
    "CREATE INDEX payment_tags_bases ON payment_tags (base_address)",
    "CREATE INDEX sanctions_nodes ON sanctions (node_id, sequence)",
    "CREATE INDEX open_challenges_due ON open_challenges (due_unix_time_s)",
};

Result<> convert_version_1_rows(Connection& connection) {
  RETURN_IF_ERROR(index_deposit_references(connection));
  RETURN_IF_ERROR(mark_payments_undetermined(connection));
  return migrate_catalog_entries(connection);
}

constexpr std::array kVersion3Tables = {
    Table{"checkpoints", R"(
      number BIGINT NOT NULL,
      id BIGINT NOT NULL,
      unix_time_s BIGINT NOT NULL,
      change_count BIGINT NOT NULL,
      PRIMARY KEY (number, id))"},
    Table{"witnesses", R"(
      node_id BYTEA PRIMARY KEY CHECK (length(node_id) = 32),
      state BIGINT NOT NULL)"},
    Table{"manual_deposits", R"(
      account TEXT NOT NULL,
      amount BIGINT NOT NULL,
      journal_id BIGINT NOT NULL,
      PRIMARY KEY (account, amount, journal_id))"},
    Table{"change_log", R"(
      sequence BIGINT PRIMARY KEY,
      id BYTEA NOT NULL UNIQUE,
      digest BYTEA NOT NULL UNIQUE,
      version BIGINT NOT NULL,
      subject TEXT NOT NULL,
      content BYTEA NOT NULL)"},
    Table{"recovered_entries", "journal_id BIGINT PRIMARY KEY, deficit BIGINT NOT NULL"},
    Table{"catalog_leases", R"(
      public_key BYTEA PRIMARY KEY,
      id BIGINT NOT NULL,
      unix_time_s BIGINT NOT NULL)"},
};

constexpr std::array kVersion3Statements = {
    "CREATE INDEX journal_references_entries ON journal_references (journal_id)",
    R"(INSERT INTO manual_deposits SELECT credit_account, amount, id FROM journal
       WHERE debit_account = 'system:deposits' AND NOT EXISTS (
         SELECT 1 FROM journal_references WHERE journal_id = id AND reference_key LIKE 'row:%'))",
    "ALTER TABLE accounts ADD COLUMN spent_earnings BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE accounts ADD COLUMN backup_earnings BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE accounts ADD COLUMN backup_spent_earnings BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE accounts ADD COLUMN interim_earnings BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE accounts ADD COLUMN interim_payout_number BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE accounts ADD COLUMN is_freeze_restored BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE nodes ADD COLUMN was_online BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE nodes ADD COLUMN has_departed BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE nodes ADD COLUMN failure_unix_time_s BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE nodes ADD COLUMN is_upgrading BIGINT NOT NULL DEFAULT 0",
    "UPDATE nodes SET is_upgrading = 1 WHERE last_seen_unix_time_s = 0",
    "ALTER TABLE books ADD COLUMN restore_count BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN recovery_unix_time_s BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN min_payout_number BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN min_node_count BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN has_witnesses BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN backup_journal_id BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN lacks_change_log BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN clock_step_count BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books ADD COLUMN clock_step_unix_time_s BIGINT NOT NULL DEFAULT 0",
    "UPDATE nodes SET is_reconciled = 2 WHERE (SELECT restore_state FROM books) <> 'restored'",
    "INSERT INTO checkpoints SELECT 0, 0, unix_time_s, 0 FROM journal, books WHERE id = "
    "last_journal_id",
    // These ledger tables may be a snapshot from before an earlier upgrade, whose checkpoints nodes
    // store.
    R"(INSERT INTO witnesses SELECT node_id, 0 FROM nodes LEFT JOIN earnings USING (node_id)
       WHERE (last_seen_unix_time_s > 0 OR passed_audit_count > 0)
         AND node_id NOT IN (SELECT node_id FROM sanctions WHERE kind = 0)
       ORDER BY last_seen_unix_time_s DESC, registration_unix_time_s DESC, node_id LIMIT 8)",
    "UPDATE books SET has_witnesses = 2 WHERE payment_count > 0 AND EXISTS (SELECT 1 FROM nodes)",
    "UPDATE books SET has_witnesses = 1 WHERE EXISTS (SELECT 1 FROM nodes WHERE "
    "last_seen_unix_time_s > 0)",
    "CREATE INDEX nodes_departed ON nodes (has_departed, state) WHERE has_departed = 1",
    "CREATE INDEX change_log_versions ON change_log (version)",
    "CREATE INDEX change_log_subjects ON change_log (subject, version)",
    "CREATE INDEX accounts_frozen ON accounts (account) WHERE is_frozen = 1",
    "CREATE INDEX invitations_revoked ON invitations (expiry_unix_time_s) WHERE is_revoked = 1",
};

// Nodes may store an older `unfreeze`, from an upgrade that was abandoned, even in this second.
Result<> log_freezes(Connection& connection) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT account FROM accounts WHERE is_frozen = 1"));
  wire::Change change;
  change.set_unix_time_s(std::chrono::system_clock::now().time_since_epoch() / 1s + 1);
  change.set_version(change.unix_time_s() * (1s / 1us));
  change.mutable_freeze()->set_is_frozen(true);
  for (const sql::Row& row : rows) {
    change.mutable_freeze()->set_account(row[0].get_text());
    RETURN_IF_ERROR(append_change(connection, change));
  }
  return {};
}

Result<> convert_version_2_rows(Connection& connection) {
  ASSIGN_OR_RETURN(const auto is_restored,
                   connection.find_row("SELECT 1 FROM books WHERE restore_state <> 'none'"));
  if (is_restored) {
    RETURN_IF_ERROR(record_backup_values(connection));
  } else {
    RETURN_IF_ERROR(log_freezes(connection));
  }
  RETURN_IF_ERROR(mark_early_payments_undetermined(connection));
  RETURN_IF_ERROR(migrate_spent_earnings(connection));
  return record_backup_spent_earnings(connection);
}

constexpr std::array kVersion4Tables = {
    Table{"admin_keys", R"(
      public_key BYTEA PRIMARY KEY CHECK (length(public_key) = 32),
      name TEXT NOT NULL,
      key_role BIGINT NOT NULL,
      addition_unix_time_s BIGINT NOT NULL,
      removal_unix_time_s BIGINT NOT NULL DEFAULT 0)"},
    Table{"audit_log", R"(
      sequence BIGINT PRIMARY KEY,
      unix_time_s BIGINT NOT NULL,
      name TEXT NOT NULL,
      key_role BIGINT NOT NULL,
      source_address TEXT NOT NULL,
      action_name TEXT NOT NULL,
      details TEXT NOT NULL,
      outcome TEXT NOT NULL,
      request_hash BIGINT NOT NULL)"},
    Table{"node_contacts", R"(
      node_id BYTEA PRIMARY KEY CHECK (length(node_id) = 32),
      contact TEXT NOT NULL,
      quota_unix_time_s BIGINT NOT NULL)"},
    Table{"node_alerts", R"(
      node_id BYTEA NOT NULL CHECK (length(node_id) = 32),
      kind BIGINT NOT NULL,
      is_open BIGINT NOT NULL,
      subject TEXT NOT NULL,
      change_unix_time_s BIGINT NOT NULL,
      due_unix_time_s BIGINT NOT NULL,
      attempt_count BIGINT NOT NULL DEFAULT 0,
      PRIMARY KEY (node_id, kind))"},
    Table{"log_entries", R"(
      log_index BIGINT PRIMARY KEY,
      term BIGINT NOT NULL,
      hash BYTEA NOT NULL CHECK (length(hash) = 32),
      kind BIGINT NOT NULL,
      unix_time_s BIGINT NOT NULL,
      size BIGINT NOT NULL,
      content BYTEA NOT NULL,
      undo_record BYTEA NOT NULL)",
          false},
    Table{"log_state", R"(
      term BIGINT NOT NULL DEFAULT 0,
      gap_unix_time_s BIGINT NOT NULL DEFAULT 0,
      is_forced BIGINT NOT NULL DEFAULT 0,
      has_diverged BIGINT NOT NULL DEFAULT 0,
      copy_id BIGINT NOT NULL DEFAULT 0,
      needs_snapshot BIGINT NOT NULL,
      needs_witness_import BIGINT NOT NULL)",
          false},
    Table{"diverged_changes", "sequence BIGINT PRIMARY KEY, content BYTEA NOT NULL"},
    Table{"captured_rows", sql::kCapturedRowsDefinition, false},
    Table{"deposit_origins", R"(
      journal_id BIGINT PRIMARY KEY,
      account TEXT NOT NULL,
      amount BIGINT NOT NULL,
      source BIGINT NOT NULL DEFAULT 0,
      may_repeat_reference BIGINT NOT NULL DEFAULT 0,
      unix_day BIGINT NOT NULL DEFAULT 0)"},
    Table{"epoch_weights", R"(
      epoch_number BIGINT NOT NULL,
      node_id BYTEA NOT NULL,
      weight BIGINT NOT NULL,
      PRIMARY KEY (epoch_number, node_id))"},
    Table{"epoch_settlements", R"(
      epoch_number BIGINT PRIMARY KEY,
      amount BIGINT NOT NULL,
      total_weight BIGINT NOT NULL,
      settled_weight BIGINT NOT NULL,
      last_account TEXT NOT NULL,
      last_node_id BYTEA NOT NULL)"},
    Table{"teams", R"(
      account TEXT PRIMARY KEY,
      roster BYTEA NOT NULL)",
          false},
    Table{"team_counters", R"(
      account TEXT PRIMARY KEY,
      last_sequence BIGINT NOT NULL DEFAULT 0,
      min_version BIGINT NOT NULL DEFAULT 0,
      recovered_amount BIGINT NOT NULL DEFAULT 0)"},
    Table{"team_members", R"(
      member TEXT NOT NULL,
      team TEXT NOT NULL,
      has_joined BIGINT NOT NULL DEFAULT 0,
      spent_amount BIGINT NOT NULL DEFAULT 0,
      exempt_amount BIGINT NOT NULL DEFAULT 0,
      entry_bytes BIGINT NOT NULL DEFAULT 0,
      PRIMARY KEY (member, team))"},
    Table{"payment_labels", R"(
      account TEXT NOT NULL,
      id TEXT NOT NULL,
      member TEXT NOT NULL,
      label BYTEA NOT NULL,
      PRIMARY KEY (account, id))"},
    Table{"account_transfers", R"(
      account TEXT NOT NULL,
      reference_key TEXT NOT NULL,
      journal_id BIGINT NOT NULL,
      member TEXT NOT NULL,
      PRIMARY KEY (account, reference_key))"},
};

constexpr std::array kVersion4Statements = {
    "CREATE INDEX audit_log_requests ON audit_log (request_hash, unix_time_s)",
    "CREATE INDEX node_alerts_due ON node_alerts (due_unix_time_s) WHERE due_unix_time_s > 0",
    "CREATE INDEX log_entries_control ON log_entries (log_index) WHERE kind = 0",
    "CREATE INDEX log_entries_expiring ON log_entries (unix_time_s) WHERE kind = 2",
    R"(INSERT INTO deposit_origins (journal_id, account, amount)
       SELECT id, credit_account, amount FROM journal WHERE debit_account = 'system:deposits')",
    R"(CREATE INDEX deposit_origins_sources
       ON deposit_origins (account, amount, source, may_repeat_reference, unix_day))",
    "CREATE INDEX captured_rows_transactions ON captured_rows (transaction_id)",
    R"(INSERT INTO log_state (needs_snapshot, needs_witness_import) VALUES (
         (SELECT COUNT(*) FROM books), (SELECT COUNT(*) FROM books WHERE has_witnesses <> 0)))",
    "ALTER TABLE nodes ADD COLUMN departure_count BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE payments ADD COLUMN delay_s INTEGER NOT NULL DEFAULT 0",
    // A column that is not logged needs a default.
    "ALTER TABLE books DROP COLUMN commit_count",
    "ALTER TABLE books ADD COLUMN commit_count BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE books DROP COLUMN lacks_change_log",
    "ALTER TABLE books ADD COLUMN unused_journal_id_count BIGINT NOT NULL DEFAULT 0",
    R"(INSERT INTO epoch_weights
       SELECT (SELECT COALESCE(MAX(number), 1) FROM epochs), node_id, epoch_weight FROM earnings
       WHERE epoch_weight > 0)",
    "ALTER TABLE earnings DROP COLUMN epoch_weight",
    "DROP INDEX nodes_installations",
    "CREATE INDEX nodes_machines ON nodes (substr(installation_id, 1, 8), invitation_id)",
    "CREATE INDEX nodes_endpoints ON nodes (substr(installation_id, 9, 8), invitation_id)",
    "CREATE INDEX nodes_hosts ON nodes (substr(installation_id, 17), invitation_id)",
    "CREATE INDEX nodes_seen ON nodes (node_id) WHERE last_seen_unix_time_s > 0",
    // Nearly all entries are payments. A query uses these two only if it repeats the expression or
    // the condition. SQLite would substitute a plain `debit_account = $1` into the expression, so
    // queries compare `debit_account || ''`.
    "DROP INDEX journal_debits",
    "DROP INDEX journal_credits",
    "CREATE INDEX journal_debits ON journal (substr(debit_account, 1, 8), id)",
    "CREATE INDEX journal_credits ON journal (credit_account, id) WHERE kind <> 'payment'",
};

constexpr std::array kVersion5Tables = {
    Table{"retained_revocations", R"(
      public_key BYTEA NOT NULL,
      invitation_id TEXT NOT NULL,
      unix_time_s BIGINT NOT NULL)",
          false},
    Table{"command_responses", R"(
      request_hash BYTEA PRIMARY KEY,
      unix_time_s BIGINT NOT NULL,
      response BYTEA NOT NULL)",
          false},
    Table{"unfinished_payouts", R"(
      number BIGINT PRIMARY KEY,
      needs_announcement BIGINT NOT NULL,
      needs_export BIGINT NOT NULL)"},
};

// A new column of an existing logged table would also need new capture triggers.
constexpr std::array kVersion5Statements = {
    "ALTER TABLE log_state ADD COLUMN is_incomplete BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE log_state ADD COLUMN slow_clock_unix_time_s BIGINT NOT NULL DEFAULT 0",
    "ALTER TABLE log_state ADD COLUMN observation_unix_time_s BIGINT NOT NULL DEFAULT 0",
    // A range of texts would depend on the collation.
    "CREATE INDEX accounts_payment_codes ON accounts (substr(account, 1, 15))",
    "CREATE INDEX invitations_prefixes ON invitations (substr(id, 1, 16))",
    "CREATE INDEX command_responses_times ON command_responses (unix_time_s)",
};

constexpr std::array kVersion6Tables = {
    Table{"held_rows", R"(
      account TEXT NOT NULL,
      amount BIGINT NOT NULL,
      row_hash TEXT NOT NULL,
      origin TEXT NOT NULL,
      returns_debit BIGINT NOT NULL,
      PRIMARY KEY (account, amount, row_hash))"},
};

constexpr std::array kVersion7Statements = {
    "ALTER TABLE nodes ADD COLUMN outage_unix_time_s BIGINT NOT NULL DEFAULT 0",
    "CREATE INDEX nodes_outages ON nodes (node_id) WHERE outage_unix_time_s <> 0",
};

// The log itself, and observations that each copy of the database makes on its own.
constexpr auto kUnloggedNames = std::to_array<std::string_view>(
    {"log_entries", "log_state", "captured_rows", "diverged_changes", "retained_revocations",
     "witnesses", "catalog_leases", "books.commit_count", "nodes.state", "nodes.version",
     "nodes.last_seen_unix_time_s", "nodes.failure_unix_time_s", "nodes.is_upgrading",
     "nodes.outage_unix_time_s"});

bool is_logged(std::string_view name) { return std::ranges::count(kUnloggedNames, name) == 0; }

// The element at index i leads to version i + 1.
constexpr std::array kMigrations = {
    Migration{kVersion1Tables, kVersion1Statements},
    Migration{kVersion2Tables, kVersion2Statements, convert_version_1_rows},
    Migration{kVersion3Tables, kVersion3Statements, convert_version_2_rows},
    Migration{kVersion4Tables, kVersion4Statements},
    Migration{kVersion5Tables, kVersion5Statements},
    Migration{kVersion6Tables, {}},
    Migration{{}, kVersion7Statements},
};
static_assert(std::ssize(kMigrations) == kFormatVersion);

Result<> apply_migrations(Connection& connection, std::span<const Migration> migrations) {
  for (const Migration& migration : migrations) {
    for (const Table& table : migration.tables) {
      RETURN_IF_ERROR(connection.execute(
          fmt::format("CREATE TABLE {} ({}) {}", table.name, table.definition,
                      table.is_clustered ? connection.get_clustering_clause() : "")));
    }
    for (const char* sql : migration.statements) RETURN_IF_ERROR(connection.execute(sql));
    if (migration.convert_rows != nullptr) RETURN_IF_ERROR(migration.convert_rows(connection));
  }
  return {};
}

}  // namespace

Result<std::vector<std::string_view>> list_tables(Connection& connection) {
  std::vector<std::string_view> names;
  for (const Migration& migration : kMigrations) {
    for (const Table& table : migration.tables) {
      ASSIGN_OR_RETURN(const bool exists, connection.has_table(table.name));
      if (exists) names.push_back(table.name);
    }
  }
  return names;
}

Result<sql::Schema> load_logged_schema(Connection& connection) {
  ASSIGN_OR_RETURN(const auto names, list_tables(connection));
  sql::Schema schema;
  for (const std::string_view table : names) {
    if (!is_logged(table)) continue;
    ASSIGN_OR_RETURN(const auto all_columns, connection.list_columns(table));
    std::vector<sql::Column> columns;
    for (const bool is_key : {true, false}) {
      std::ranges::copy_if(
          all_columns, std::back_inserter(columns), [&](const sql::Column& column) {
            return column.is_key == is_key && is_logged(fmt::format("{}.{}", table, column.name));
          });
    }
    if (sql::count_key_columns(columns) == 0)
      return make_error(ErrorCode::kCorruptData, "table {} has no primary key", table);
    schema.emplace(table, std::move(columns));
  }
  return schema;
}

Result<> start_change_capture(Connection& connection) {
  ASSIGN_OR_RETURN(const sql::Schema schema, load_logged_schema(connection));
  return sql::create_capture_triggers(connection, schema);
}

Result<> create_tables(Connection& connection, int64_t format_version) {
  return apply_migrations(connection, std::span(kMigrations).first(format_version));
}

Result<int64_t> get_format_version(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t version,
                   connection.query_integer("SELECT format_version FROM books"));
  RETURN_IF_ERROR(check_format_version(version));
  return version;
}

Result<> upgrade_database(Connection& connection) {
  ASSIGN_OR_RETURN(const int64_t version, get_format_version(connection));
  RETURN_IF_ERROR(connection.allow_pauses());
  sql::Schema captured;
  if (version >= kLogFormatVersion) {
    ASSIGN_OR_RETURN(captured, load_logged_schema(connection));
  }
  RETURN_IF_ERROR(apply_migrations(connection, std::span(kMigrations).subspan(version)));
  ASSIGN_OR_RETURN(sql::Schema schema, load_logged_schema(connection));
  std::erase_if(schema, [&](const auto& table) { return captured.contains(table.first); });
  RETURN_IF_ERROR(sql::create_capture_triggers(connection, schema));
  return connection.execute("UPDATE books SET format_version = $1", {kFormatVersion});
}

Result<bool> has_ledger_tables(Connection& connection) { return connection.has_table("books"); }

Result<> insert_state_row(Connection& connection, const NetworkId& network_id,
                          int64_t format_version) {
  return connection.execute(
      "INSERT INTO books (network_id, format_version, commit_count, last_journal_id, "
      "payment_count, backup_unix_time_s, restore_state) VALUES ($1, $2, 0, 0, 0, 0, 'none')",
      {network_id, format_version});
}

Result<> initialize_database(Connection& connection, const NetworkId& network_id) {
  RETURN_IF_ERROR(create_tables(connection, kFormatVersion));
  RETURN_IF_ERROR(insert_state_row(connection, network_id, kFormatVersion));
  for (const std::string_view account : {kDepositsAccount, kEscrowAccount, kPayoutsAccount}) {
    RETURN_IF_ERROR(create_account(connection, account));
  }
  return start_change_capture(connection);
}

Result<> check_format_version(int64_t version) {
  if (version >= 1 && version <= kFormatVersion) return {};
  if (version == kIncompleteCopyVersion) {
    return make_error(ErrorCode::kNotInitialized, "the restore was interrupted; repeat it");
  }
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the database has format version {}, but this program reads version {}",
                    version, kFormatVersion);
}

Result<> verify_database(Connection& connection, const NetworkId& network_id) {
  ASSIGN_OR_RETURN(const bool is_created, has_ledger_tables(connection));
  if (!is_created) {
    return make_error(ErrorCode::kNotInitialized,
                      "the database holds no ledger; check its URL, or restore a backup into it");
  }
  RETURN_IF_ERROR(get_format_version(connection));
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT 1 FROM books WHERE network_id = $1", {network_id}));
  if (row) return {};
  return make_error(ErrorCode::kInvalidDataDirectory,
                    "the database holds the ledger of another network than {}",
                    network_id.to_hex());
}

}  // namespace larkspur::accounting
