#include "ledger/accounting/schema.hpp"

#include <array>

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {
namespace {

constexpr int64_t kFormatVersion = 1;

constexpr std::array kTables = {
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

constexpr std::array kIndexes = {
    "CREATE INDEX journal_debits ON journal (debit_account, id)",
    "CREATE INDEX journal_credits ON journal (credit_account, id)",
    "CREATE INDEX nodes_installations ON nodes (installation_id)",
    "CREATE UNIQUE INDEX journal_deposits ON journal (reference) WHERE kind = 'deposit'",
    "CREATE UNIQUE INDEX journal_reversals ON journal (reference) WHERE kind = 'reversal'",
    "CREATE UNIQUE INDEX journal_payouts ON journal (reference, debit_account) "
    "WHERE kind = 'payout'",
};

}  // namespace

std::span<const Table> list_tables() { return kTables; }

Result<> create_tables(Connection& connection) {
  for (const Table& table : kTables) {
    RETURN_IF_ERROR(
        connection.execute(fmt::format("CREATE TABLE {} ({}) {}", table.name, table.definition,
                                       connection.get_clustering_clause())));
  }
  for (const char* statement : kIndexes) RETURN_IF_ERROR(connection.execute(statement));
  return {};
}

Result<bool> has_books(Connection& connection) { return connection.has_table("books"); }

Result<> create_books(Connection& connection, const NetworkId& network_id) {
  RETURN_IF_ERROR(create_tables(connection));
  RETURN_IF_ERROR(connection.execute("INSERT INTO books VALUES ($1, $2, 0, 0, 0, 0, 'none')",
                                     {network_id, kFormatVersion}));
  for (const std::string_view account : {kDepositsAccount, kEscrowAccount, kPayoutsAccount}) {
    RETURN_IF_ERROR(create_account(connection, account));
  }
  return {};
}

Result<> check_format_version(int64_t version) {
  if (version == kFormatVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the books have format version {}, but this program reads version {}", version,
                    kFormatVersion);
}

Result<> verify_books(Connection& connection, const NetworkId& network_id) {
  ASSIGN_OR_RETURN(const bool is_created, has_books(connection));
  if (!is_created) {
    return make_error(ErrorCode::kNotInitialized,
                      "the database holds no books; check its URL, or restore a backup into it");
  }
  ASSIGN_OR_RETURN(const int64_t version,
                   connection.query_integer("SELECT format_version FROM books"));
  RETURN_IF_ERROR(check_format_version(version));
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT 1 FROM books WHERE network_id = $1", {network_id}));
  if (row) return {};
  return make_error(ErrorCode::kInvalidDataDirectory,
                    "the database holds the books of another network than {}", network_id.to_hex());
}

}  // namespace larkspur::accounting
