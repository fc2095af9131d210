#pragma once

#include "ledger/accounting/schema.hpp"
#include "ledger/log/entry.hpp"

namespace larkspur::accounting {

// Replays into `backup` the log entries of `source` that it lacks, and returns their number. It
// commits `backup` repeatedly, and each commit leaves a usable backup. It undoes nothing, and fails
// with kInvalidArgument unless the log of `source` continues that of `backup` without a gap.
Result<int64_t> update_backup(Connection& source, Connection& backup,
                              const ledger_log::EntryCodec& codec, int64_t unix_time_s);

}  // namespace larkspur::accounting
