#pragma once

#include <functional>
#include <memory>
#include <span>

#include "common/core/task.hpp"
#include "ledger/log/entry.hpp"

namespace larkspur::ledger_log {

struct EntryBatch {
  std::vector<LogEntry> entries;
  Index damaged_index = 0;  // Of the damaged entry that follows `entries`, or 0.

  // Appends a stored row, unless this or an earlier one does not match its hash.
  void add_row(Index index, std::string_view hash, std::string_view bytes) {
    if (damaged_index != 0) return;
    auto entry = LogEntry::from_bytes(bytes);
    if (entry && entry->hash.get_view() == hash) {
      entries.push_back(*std::move(entry));
    } else {
      damaged_index = index;
    }
  }
  // Returns the index of the last row that has been read, or 0.
  Index get_end_index() const {
    return std::max(damaged_index, entries.empty() ? 0 : entries.back().index);
  }

  bool operator==(const EntryBatch&) const = default;
};

// One copy of the whole log, inside one transaction: a replica's, or the outbox in the ledger's
// database. Its methods may block.
class LogTable {
 public:
  virtual ~LogTable() = default;

  // A replica's promised term, or the last term that a process on this database has won; 0 at first
  // and in a database that follows. Only that process adds entries, once the last has this term.
  virtual Result<Term> get_term() = 0;
  virtual Result<> set_term(Term term) = 0;

  // Whether this copy may lack entries that it has confirmed: a replica that is being filled after
  // it was empty, or an outbox that has undone such entries and has not logged that yet.
  virtual Result<bool> is_incomplete() = 0;
  virtual Result<> set_incomplete(bool is_incomplete) = 0;

  // Both return LogEntry() if there is none.
  virtual Result<LogEntry> find_last_entry(Index max_index) = 0;
  virtual Result<LogEntry> find_last_control_entry() = 0;
  // Reads the next entries in order: at least one if there is any, and no further one that would
  // take the sum of their encoded sizes above `max_size`. It may read fewer.
  virtual Result<EntryBatch> read_entries(Index after_index, size_t max_size) = 0;
  // Stores `entry` again if its row has either its hash or its bytes, and returns whether it has.
  virtual Result<bool> repair_entry(const LogEntry& entry) = 0;

  // Stores `entry`, whose index is above all others. The outbox also replays it. If it skips an
  // index, payments have expired that this copy never had.
  virtual Result<> append_entry(const LogEntry& entry) = 0;
  // Has the effect of append_entry for each of `entries`.
  virtual Result<> append_entries(std::span<const LogEntry> entries) {
    for (const LogEntry& entry : entries) RETURN_IF_ERROR(append_entry(entry));
    return {};
  }
  // Removes the entries above `index`, which were never committed. The outbox also undoes them.
  virtual Result<> truncate_after(Index index) = 0;
  // Removes up to `max_count` kExpiring entries whose time is below `unix_time_s`, without undoing
  // them, and returns their number.
  virtual Result<size_t> remove_expired(int64_t unix_time_s, size_t max_count) = 0;
};

enum class LogAccess { kRead, kWrite };

class LogStore {
 public:
  using Body = std::function<Result<>(LogTable&)>;

  virtual ~LogStore() = default;

  // Calls `body` on any thread, possibly more than once, on a consistent snapshot. Writes are
  // serialized, durable if it succeeds, and rolled back otherwise. `body` owns all that it uses,
  // since it may still run after the Task is cancelled.
  virtual Task<Result<>> run_transaction(LogAccess access, Body body) = 0;
};

// Returns a body that stores the value of the Result of `function` in `output`.
template <typename Function, typename Value>
LogStore::Body bind_output(Function function, std::shared_ptr<Value> output) {
  return [output = std::move(output), function = std::move(function)](LogTable& table) -> Result<> {
    ASSIGN_OR_RETURN(*output, function(table));
    return {};
  };
}

// Runs `function` as LogStore::run_transaction does, and returns its Result, which is not void.
template <typename Function, typename Output = std::invoke_result_t<Function&, LogTable&>>
Task<Output> query_store(LogStore& store, LogAccess access, Function function) {
  const auto value = std::make_shared<typename Output::value_type>();
  CO_RETURN_IF_ERROR(
      co_await store.run_transaction(access, bind_output(std::move(function), value)));
  co_return std::move(*value);
}

}  // namespace larkspur::ledger_log
