#include "ledger_log/log_prefix.hpp"

#include "ledger_log/log_rpc.hpp"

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

// An exponential search from the end, since logs differ in a short suffix.
Task<Result<Index>> find_common_index(PrefixReader first, PrefixReader second, Index max_index) {
  Index common_index = 0;
  Index different_index = max_index + 1;
  Index step = 1;
  while (different_index - common_index > 1) {
    step = std::min(step, (different_index - common_index) / 2);
    const Index index = different_index - step;
    CO_ASSIGN_OR_RETURN(const wire::LogPrefix first_prefix, co_await first(index));
    CO_ASSIGN_OR_RETURN(const wire::LogPrefix second_prefix, co_await second(index));
    (is_same_prefix(first_prefix, second_prefix) ? common_index : different_index) = index;
    step *= 2;
  }
  co_return common_index;
}

Result<size_t> expire_entries(LogTable& table, int64_t unix_time_s, size_t max_count) {
  ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
  const int64_t time_s = std::max<int64_t>(std::min(unix_time_s, last.unix_time_s), 0);
  return table.remove_expired(time_s - kRetentionPeriod.count(), max_count);
}

}  // namespace larkspur::ledger_log
