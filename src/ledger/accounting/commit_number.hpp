#pragma once

#include "ledger/accounting/schema.hpp"

namespace larkspur::accounting {

// Starts each write transaction. It changes a row, so that the commit waits until all that the
// transaction reads is durable too. Both databases can show a commit before that: PostgreSQL one
// that no standby has, and SQLite one that a killed process wrote but did not sync. Returns the
// number of the commit.
//
// Books that lack `confirmed_commit_number` have lost confirmed commits, as after a failover to the
// wrong standby. They are then treated as restored from a backup.
Result<int64_t> assign_commit_number(Connection& connection, int64_t confirmed_commit_number);

}  // namespace larkspur::accounting
