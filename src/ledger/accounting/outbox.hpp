#pragma once

#include "ledger/accounting/schema.hpp"
#include "ledger/accounting/transaction_codec.hpp"
#include "ledger/log/log_store.hpp"

namespace larkspur::accounting {

// The database's copy of the log, inside one transaction. Its entries hold the rows that each
// transaction has changed, so the logged tables always equal the result of all entries.
class Outbox final : public ledger_log::LogTable {
 public:
  using Index = ledger_log::Index;
  using LogEntry = ledger_log::LogEntry;

  // `unix_time_s` is the time of new entries, unless the last entry's is later.
  Outbox(Connection& connection, const sql::Schema& schema, const ledger_log::EntryCodec& codec,
         int64_t unix_time_s)
      : connection_(connection), schema_(schema), codec_(codec), unix_time_s_(unix_time_s) {}

  // Starts every write transaction, and returns the term whose winner may change logged rows: none
  // during a recovery. It logs the rows that a conversion or a manual statement has changed.
  Result<std::optional<ledger_log::Term>> begin_write();
  // Logs the rows that have changed since begin_write, and returns whether there were any.
  Result<bool> log_changes(ledger_log::EntryKind kind);

  // Once `won_term` has started, marks the database as restored if the log has lacked entries. It
  // may scan the payments.
  Result<> finish_recovery(ledger_log::Term won_term);

  // Reads the index pages into which `entries` insert payments. Their addresses are random, so a
  // replay would wait for one disk read after another.
  Result<> prefetch_payments(std::span<const LogEntry> entries);

  Result<ledger_log::Term> get_term() override;
  Result<> set_term(ledger_log::Term term) override;
  Result<bool> is_incomplete() override;
  Result<> set_incomplete(bool is_incomplete) override;
  Result<LogEntry> find_last_entry(Index max_index) override;
  Result<LogEntry> find_last_control_entry() override;
  Result<ledger_log::EntryBatch> read_entries(Index after_index, size_t max_size) override;
  Result<bool> repair_entry(const LogEntry& entry) override;
  Result<> append_entry(const LogEntry& entry) override;
  // Replays consecutive payments with one statement per table.
  Result<> append_entries(std::span<const LogEntry> entries) override;
  Result<> truncate_after(Index index) override;
  Result<size_t> remove_expired(int64_t unix_time_s, size_t max_count) override;

 private:
  Result<> log_snapshot();
  // Returns the stored term if the last entry has it.
  Result<std::optional<ledger_log::Term>> find_started_term();
  // Returns log_state.is_forced for the control entries since the last whole transaction.
  Result<int64_t> derive_log_state();
  Result<sql::RowChanges> take_changes();
  Result<> insert_entry(const LogEntry& entry, const std::string& undo_record);
  Result<> append_transaction(ledger_log::EntryKind kind, Transaction transaction);
  // Returns nothing unless `entry` ends a transaction, and the outbox has its other entries.
  Result<std::optional<Transaction>> assemble_transaction(LogEntry entry);
  // Returns the changes of the leading `entries` that have consecutive indexes, and
  // that each hold a whole expiring transaction.
  Result<std::vector<sql::RowChanges>> decode_leading_changes(
      std::span<const LogEntry> entries) const;
  // Returns the undo record.
  Result<std::string> replay_transaction(const Transaction& transaction);
  Result<std::string> make_undo_record(Transaction transaction) const;

  Connection& connection_;
  const sql::Schema& schema_;
  const ledger_log::EntryCodec& codec_;
  int64_t unix_time_s_;
};

// Returns the position of the outbox's last entry, without reading that entry.
Result<ledger_log::LogPosition> get_log_position(Connection& connection);
// Does what Outbox::read_entries does.
Result<ledger_log::EntryBatch> read_log_entries(Connection& connection,
                                                ledger_log::Index after_index, size_t max_size);
// Returns whether Outbox::finish_recovery must precede further writes.
Result<bool> needs_recovery(Connection& connection);

}  // namespace larkspur::accounting
