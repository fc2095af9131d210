#pragma once

#include <map>
#include <set>

#include "node/placement/slot_ranking.hpp"

namespace larkspur::replication {

// Returns whether most of the other holders of `target` are among the ascending `peers`. A chunk
// that those list exists, even if some nodes lie.
bool is_holder_majority(const placement::SectionView& view, placement::SlotRanking& ranking,
                        Position target, std::span<const uint64_t> peers);

// Decides when bands have caught up: once the peers have been compared, their lists read and the
// missing chunks fetched. Time exempts only silent peers, and only where enough other holders have
// answered. It does no I/O. Peers are named by their id prefix.
class CatchUp {
 public:
  // The work that remains, as masks of own bands.
  struct Remainder {
    std::map<uint64_t, BandMask> masks_by_peer;  // Unread lists, and chunks that may not exist.
    BandMask corroborated_mask = 0;              // The other chunks.
  };

  explicit CatchUp(TimePoint now) : answer_time_(now), progress_time_(now) {}

  void await_peer(uint64_t peer, TimePoint now);
  bool is_awaited(uint64_t peer) const { return awaited_peers_.contains(peer); }
  // Records the end of a comparison. Only the first one with each peer restarts the timeouts, or
  // peers that recover one by one would delay the bands for as long as that takes.
  void record_comparison(uint64_t peer, bool has_succeeded, TimePoint now);
  void remove_peer(uint64_t peer);
  // Records that a peer did not supply a list, or a chunk that it may have for `band_mask`.
  void record_failure(uint64_t peer, const BandMask& band_mask = 0) {
    failed_peers_[peer] |= band_mask;
  }
  void record_progress(uint64_t source, TimePoint now) {
    failed_peers_.erase(source);
    progress_time_ = now;
  }
  // A read error ends in a refusal too. So the bands of `band_mask` wait for a chunk that a source
  // has refused and another has listed, also while no need for it is queued, for up to 5 minutes.
  void record_refusal(const ChunkAddress& address, const BandMask& band_mask, uint64_t source,
                      TimePoint now);
  // Records that a need with the remaining `sources` has left the queue without its chunk.
  void record_drop(const ChunkAddress& address, std::span<const uint64_t> sources, TimePoint now);
  void record_arrival(const ChunkAddress& address) { refused_chunks_.erase(address); }
  // Returns whether nothing has arrived for so long that all sources count as failed.
  bool is_stalled(TimePoint now) const;

  // Returns the bands that have not caught up.
  BandMask compute_pending_mask(TimePoint now, const Remainder& remainder,
                                const placement::SectionView& view) const;

 private:
  struct RefusedChunk {
    BandMask band_mask;
    uint64_t first_source = 0;
    TimePoint first_refusal_time;
    bool has_other_source = false;
    TimePoint attempt_time{};
  };

  std::map<ChunkAddress, RefusedChunk> refused_chunks_;
  std::map<uint64_t, bool> awaited_peers_;     // The value tells whether a comparison has failed.
  std::map<uint64_t, BandMask> failed_peers_;  // With the bands of the chunks that were given up.
  TimePoint answer_time_;
  TimePoint progress_time_;
};

}  // namespace larkspur::replication
