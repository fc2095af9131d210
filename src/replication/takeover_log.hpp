#pragma once

#include <deque>

#include "core/time.hpp"
#include "replication/holder_map.hpp"

namespace larkspur::replication {

// Remembers the addresses that active positions have recently taken over from nodes that failed or
// left. If all former holders went at once, the new ones agree with each other that such a cell is
// empty while its chunks still exist, so they must not deny them.
class TakeoverLog {
 public:
  // The positions in `syncing_mask` catch up with their former holders instead.
  void record_map_change(const HolderMap& previous, const HolderMap& current, uint64_t syncing_mask,
                         TimePoint now);
  bool is_recent(Position position, TimePoint now) const;

 private:
  struct Entry {
    KeyPattern pattern;
    TimePoint expiry_time;
  };

  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace larkspur::replication
