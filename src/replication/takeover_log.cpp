#include "replication/takeover_log.hpp"

#include <algorithm>

#include "replication/co_holder_history.hpp"

namespace larkspur::replication {

void TakeoverLog::record_map_change(const HolderMap& previous, const HolderMap& current,
                                    uint64_t syncing_mask, TimePoint now) {
  constexpr size_t kMaxEntryCount = 4096;
  for (const Cell& cell : current.cells) {
    if ((cell.position_mask & syncing_mask) == 0 &&
        find_origin(previous, cell.pattern).has_new_addresses) {
      entries_.push_back({cell.pattern, now + CoHolderHistory::kMaxAbsence});
    }
  }
  while (!entries_.empty() && entries_.front().expiry_time <= now) entries_.pop_front();
  // The empty pattern matches every address.
  if (entries_.size() > kMaxEntryCount) entries_ = {{KeyPattern{}, entries_.back().expiry_time}};
}

bool TakeoverLog::is_recent(Position position, TimePoint now) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.expiry_time > now && entry.pattern.matches(position);
  });
}

}  // namespace larkspur::replication
