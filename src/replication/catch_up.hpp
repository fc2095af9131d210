#pragma once

#include <map>
#include <set>

#include "core/time.hpp"

namespace larkspur::replication {

// Decides when bands have caught up: once the peers have been compared, their lists read and the
// missing chunks fetched, except for as many silent peers as the time without progress allows. It
// does no I/O. Peers are named by their id prefix.
class CatchUp {
 public:
  // The work that remains, as masks of own bands.
  struct Remainder {
    std::map<uint64_t, uint64_t> masks_by_peer;  // Unread lists, and chunks with one source.
    uint64_t corroborated_mask = 0;              // Chunks with several sources.
  };

  explicit CatchUp(TimePoint now) : answer_time_(now), progress_time_(now) {}

  void await_peer(uint64_t peer, TimePoint now);
  bool is_awaited(uint64_t peer) const { return awaited_peers_.contains(peer); }
  // Records the end of a comparison. Only the first one with each peer restarts the timeouts, or
  // peers that recover one by one would delay the bands for as long as that takes.
  void record_comparison(uint64_t peer, bool has_succeeded, TimePoint now);
  void remove_peer(uint64_t peer) { awaited_peers_.erase(peer); }
  // Records that a peer did not supply a list or a chunk.
  void record_failure(uint64_t peer) { failed_peers_.insert(peer); }
  void record_progress(TimePoint now) { progress_time_ = now; }

  // Returns the bands that have not caught up. A saved chunk has at least `majority` copies.
  uint64_t compute_pending_mask(TimePoint now, const Remainder& remainder, size_t peer_count,
                                size_t majority) const;

 private:
  std::map<uint64_t, bool> awaited_peers_;  // The value tells whether a comparison has failed.
  std::set<uint64_t> failed_peers_;
  TimePoint answer_time_;
  TimePoint progress_time_;
};

}  // namespace larkspur::replication
