#pragma once

#include <map>
#include <optional>
#include <set>

#include "ledger/log/log_store.hpp"

namespace larkspur::sim {

// A copy of the ledger's log in memory. Copy it to take a snapshot.
class MemoryLog final : public ledger_log::LogTable {
 public:
  using Index = ledger_log::Index;
  using LogEntry = ledger_log::LogEntry;
  using Term = ledger_log::Term;

  // Undoes the changes of `body` if it fails.
  Result<> run_transaction(const ledger_log::LogStore::Body& body);
  const std::map<Index, LogEntry>& get_entries() const { return entries_; }

  // read_entries then stops at this entry, until it is repaired.
  void damage_entry(Index index) { damaged_indexes_.insert(index); }
  const std::set<Index>& get_damaged_indexes() const { return damaged_indexes_; }

  Result<bool> is_incomplete() override { return is_incomplete_; }
  Result<> set_incomplete(bool is_incomplete) override;
  Result<Term> get_term() override { return term_; }
  Result<> set_term(Term term) override;
  Result<LogEntry> find_last_entry(Index max_index) override;
  Result<LogEntry> find_last_control_entry() override;
  Result<ledger_log::EntryBatch> read_entries(Index after_index, size_t max_size) override;
  Result<bool> repair_entry(const LogEntry& entry) override;
  Result<> append_entry(const LogEntry& entry) override;
  Result<> truncate_after(Index index) override;
  Result<size_t> remove_expired(int64_t unix_time_s, size_t max_count) override;

 private:
  void erase_entry(Index index);

  Term term_ = 0;
  bool is_incomplete_ = false;
  std::set<Index> damaged_indexes_;
  std::map<Index, LogEntry> entries_;
  // No entry is older, so that most calls of remove_expired need no scan.
  int64_t min_unix_time_s_ = std::numeric_limits<int64_t>::max();
  // What each index that the running transaction has changed held before.
  std::map<Index, std::optional<LogEntry>> undo_records_;
};

}  // namespace larkspur::sim
