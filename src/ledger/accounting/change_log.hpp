#pragma once

#include "ledger/accounting/schema.hpp"
#include "wire/change_log.pb.h"

// The changes of release 0.3.0 that these ledger tables have made or replayed, in that order. A
// cursor is the digest of a prefix of the log, and is empty for the empty prefix.
namespace larkspur::accounting {

// Appends `change` and returns true, unless the log has it.
Result<bool> append_change(Connection& connection, const wire::Change& change);
// Returns the change with the highest version for the same freeze, label, departure or payout item
// as `change`, or `change` if the log has none.
Result<wire::Change> get_latest_change(Connection& connection, const wire::Change& change);
Result<bool> has_change_cursor(Connection& connection, const std::string& cursor);

}  // namespace larkspur::accounting
