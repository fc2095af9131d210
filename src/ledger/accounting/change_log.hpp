#pragma once

#include "ledger/accounting/schema.hpp"
#include "wire/change_log.pb.h"

// The changes that these books have made or replayed, in that order. A cursor is the digest of a
// prefix of the log, and is empty for the empty prefix.
namespace larkspur::accounting {

// Appends a new change, and assigns its version.
Result<> record_change(Connection& connection, wire::Change change, int64_t unix_time_s);
// Appends `change` and returns true, unless the log has it.
Result<bool> append_change(Connection& connection, const wire::Change& change);
// Returns the change with the highest version for the same freeze, label, departure or payout item
// as `change`, or `change` if the log has none.
Result<wire::Change> get_latest_change(Connection& connection, const wire::Change& change);
// Returns the number of changes among which get_latest_change selects.
Result<int64_t> count_related_changes(Connection& connection, const wire::Change& change);

// Returns the length of the prefix, or nothing if the log has no such prefix.
Result<std::optional<int64_t>> find_change_cursor(Connection& connection,
                                                  const std::string& cursor);

struct ChangeBatch {
  std::vector<std::string> contents;  // Serialized changes.
  std::string cursor;                 // Of the prefix that ends with them.
  bool is_last = false;
};

// Returns the next changes behind `after_sequence`, but none that is too old for a node to keep.
Result<ChangeBatch> list_changes(Connection& connection, int64_t after_sequence);

}  // namespace larkspur::accounting
