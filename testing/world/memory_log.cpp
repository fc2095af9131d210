#include "testing/world/memory_log.hpp"

#include <ranges>

#include "common/core/check.hpp"

namespace larkspur::sim {

using ledger_log::EntryKind;
using ledger_log::LogEntry;

Result<> MemoryLog::run_transaction(const ledger_log::LogStore::Body& body) {
  const Term previous_term = term_;
  const bool was_incomplete = is_incomplete_;
  undo_records_.clear();
  Result<> result = body(*this);
  if (result) return result;
  term_ = previous_term;
  is_incomplete_ = was_incomplete;
  for (const auto& [index, entry] : undo_records_) {
    entries_.erase(index);
    if (entry) entries_[index] = *entry;
  }
  return result;
}

Result<> MemoryLog::set_incomplete(bool is_incomplete) {
  is_incomplete_ = is_incomplete;
  return {};
}

Result<> MemoryLog::set_term(Term term) {
  term_ = term;
  return {};
}

Result<LogEntry> MemoryLog::find_last_entry(Index max_index) {
  const auto next = entries_.upper_bound(max_index);
  return next == entries_.begin() ? LogEntry() : std::prev(next)->second;
}

Result<LogEntry> MemoryLog::find_last_control_entry() {
  for (const auto& [index, entry] : std::views::reverse(entries_)) {
    if (entry.kind == EntryKind::kControl) return entry;
  }
  return LogEntry();
}

Result<ledger_log::EntryBatch> MemoryLog::read_entries(Index after_index, size_t max_size) {
  ledger_log::EntryBatch batch;
  size_t size = 0;
  for (auto next = entries_.upper_bound(after_index); next != entries_.end(); ++next) {
    size += next->second.get_encoded_size();
    if (size > max_size && !batch.entries.empty()) break;
    if (damaged_indexes_.contains(next->first)) {
      batch.damaged_index = next->first;
      break;
    }
    batch.entries.push_back(next->second);
  }
  return batch;
}

Result<bool> MemoryLog::repair_entry(const LogEntry& entry) {
  const auto found = entries_.find(entry.index);
  if (found == entries_.end() || found->second != entry) return false;
  damaged_indexes_.erase(entry.index);
  return true;
}

Result<> MemoryLog::append_entry(const LogEntry& entry) {
  check_invariant(entries_.lower_bound(entry.index) == entries_.end(), "entries are in order");
  undo_records_.try_emplace(entry.index);
  entries_[entry.index] = entry;
  min_unix_time_s_ = std::min(min_unix_time_s_, entry.unix_time_s);
  return {};
}

Result<> MemoryLog::truncate_after(Index index) {
  while (!entries_.empty() && entries_.rbegin()->first > index)
    erase_entry(entries_.rbegin()->first);
  return {};
}

Result<size_t> MemoryLog::remove_expired(int64_t unix_time_s, size_t max_count) {
  size_t count = 0;
  if (unix_time_s <= min_unix_time_s_) return count;
  for (auto next = entries_.begin(); next != entries_.end() && count < max_count;) {
    const LogEntry& entry = (next++)->second;
    if (entry.kind != EntryKind::kExpiring || entry.unix_time_s >= unix_time_s) continue;
    erase_entry(entry.index);
    ++count;
  }
  return count;
}

void MemoryLog::erase_entry(Index index) {
  damaged_indexes_.erase(index);
  undo_records_.try_emplace(index, std::move(entries_.extract(index).mapped()));
}

}  // namespace larkspur::sim
