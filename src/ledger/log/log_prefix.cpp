#include "ledger/log/log_prefix.hpp"

#include "common/core/async.hpp"
#include "ledger/log/log_rpc.hpp"

namespace larkspur::ledger_log {

wire::LogPrefix make_prefix(const LogEntry& last) {
  wire::LogPrefix prefix;
  prefix.set_index(last.index);
  prefix.set_anchor_hash(last.get_anchor_hash().to_bytes());
  prefix.set_hash(last.hash.to_bytes());
  return prefix;
}

Result<wire::LogPrefix> read_prefix(LogTable& table, Index index) {
  ASSIGN_OR_RETURN(const LogEntry entry, table.find_last_entry(std::min(index, kMaxIndex)));
  wire::LogPrefix prefix = make_prefix(entry);
  if (entry.index == index) return prefix;
  prefix.set_index(index);
  prefix.clear_hash();
  ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
  if (last.index < index) prefix.clear_anchor_hash();
  return prefix;
}

bool is_same_prefix(const wire::LogPrefix& first, const wire::LogPrefix& second) {
  return first.index() == second.index() && !first.anchor_hash().empty() &&
         first.anchor_hash() == second.anchor_hash() &&
         (first.hash().empty() || second.hash().empty() || first.hash() == second.hash());
}

Result<bool> has_prefix(LogTable& table, const wire::LogPrefix& prefix) {
  ASSIGN_OR_RETURN(const wire::LogPrefix stored, read_prefix(table, prefix.index()));
  return is_same_prefix(stored, prefix);
}

Result<bool> has_position(LogTable& table, const LogPosition& position) {
  ASSIGN_OR_RETURN(const LogEntry entry,
                   table.find_last_entry(std::min(position.index, kMaxIndex)));
  return entry.get_position() == position;
}

// An exponential search from the end, since logs differ in a short suffix. It probes several
// indexes per round trip, because no request is served during an election's comparisons.
Task<Result<Index>> find_common_index(EventLoop& loop, PrefixReader first, PrefixReader second,
                                      Index max_index) {
  constexpr Index kMaxProbeCount = 8;
  Index common_index = 0;
  Index different_index = max_index + 1;
  // Usually one log continues the other, which the first probe shows.
  Index probe_count = 1;
  for (Index step = 1; different_index - common_index > 1; probe_count = kMaxProbeCount) {
    const Index distance = different_index - common_index;
    probe_count = std::min(probe_count, distance - 1);
    step = std::min(step, distance / (probe_count + 1));
    std::vector<Task<Result<wire::LogPrefix>>> reads;
    for (Index number = 1; number <= probe_count; ++number) {
      reads.push_back(first(different_index - number * step));
      reads.push_back(second(different_index - number * step));
    }
    const auto prefixes = co_await gather(loop, std::move(reads));
    for (const auto& prefix : prefixes) CO_RETURN_IF_ERROR(prefix);
    for (size_t index = 0; index < prefixes.size(); index += 2) {
      if (is_same_prefix(*prefixes[index], *prefixes[index + 1])) {
        common_index = different_index - step;
        break;
      }
      different_index -= step;
    }
    step *= probe_count;
  }
  co_return common_index;
}

Result<size_t> expire_entries(LogTable& table, int64_t unix_time_s, size_t max_count) {
  ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
  const int64_t time_s = std::max<int64_t>(std::min(unix_time_s, last.unix_time_s), 0);
  return table.remove_expired(time_s - kRetentionPeriod.count(), max_count);
}

}  // namespace larkspur::ledger_log
