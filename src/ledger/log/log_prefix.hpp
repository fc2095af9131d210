#pragma once

#include "common/core/event_loop.hpp"
#include "ledger/log/log_store.hpp"
#include "wire/ledger_log.pb.h"

// Compares copies of the log, in which different entries may have expired.
namespace larkspur::ledger_log {

wire::LogPrefix make_prefix(const LogEntry& last);
// The result equals no other prefix if the log ends before `index`.
Result<wire::LogPrefix> read_prefix(LogTable& table, Index index);
bool is_same_prefix(const wire::LogPrefix& first, const wire::LogPrefix& second);
Result<bool> has_prefix(LogTable& table, const wire::LogPrefix& prefix);
// Returns false also if the entry has expired.
Result<bool> has_position(LogTable& table, const LogPosition& position);

using PrefixReader = std::function<Task<Result<wire::LogPrefix>>(Index)>;

// Returns the length of the longest common prefix of two logs that both reach `max_index`.
Task<Result<Index>> find_common_index(EventLoop& loop, PrefixReader first, PrefixReader second,
                                      Index max_index);

// Removes up to `max_count` entries that have expired, by both `unix_time_s` and the last entry's
// time. One wrong clock therefore removes nothing, and the last entry always stays.
Result<size_t> expire_entries(LogTable& table, int64_t unix_time_s, size_t max_count);

}  // namespace larkspur::ledger_log
