#pragma once

#include <map>

#include "node/replication/replication_context.hpp"

namespace larkspur::replication {

// Times the pushes of handoffs, to tell which targets are slow and which copies can wait.
class PushTracker {
  struct Totals {
    Duration duration{};
    uint64_t byte_count = 0;

    double get_seconds_per_byte() const {
      return to_seconds(duration) / static_cast<double>(std::max<uint64_t>(byte_count, 1));
    }
  };

 public:
  // Exists for the duration of one transfer.
  class Push {
   public:
    Push(PushTracker& tracker, const NodeId& target, const ChunkAddress& address,
         uint64_t byte_count);
    Push(const Push&) = delete;
    Push& operator=(const Push&) = delete;
    ~Push();

    void mark_as_stored() { is_stored_ = true; }

   private:
    friend PushTracker;

    PushTracker& tracker_;
    std::multimap<NodeId, const Push*>::iterator entry_;
    ChunkAddress address_;
    uint64_t byte_count_;
    TimePoint start_time_;
    bool is_first_copy_;
    bool is_stored_ = false;
  };

  explicit PushTracker(EventLoop& loop) : loop_(loop) {}

  // Returns whether the recent and running pushes to `target` are far slower than those to most
  // targets. A slow uplink of this node delays all of them, and so makes none slow.
  bool is_slow(const NodeId& target) const;
  // Returns whether a target is getting the chunk, or has got it recently.
  bool has_first_copy(const ChunkAddress& address) const;
  // Returns whether the other targets should still have time to fetch that copy.
  bool is_propagating(const ChunkAddress& address) const;

 private:
  struct FirstCopy {
    TimePoint start_time;
    uint64_t byte_count = 0;
  };

  void record_push(const NodeId& target, Totals push);

  EventLoop& loop_;
  std::multimap<NodeId, const Push*> running_pushes_;
  std::map<NodeId, Totals> totals_;  // Of each target's recent pushes.
  std::optional<double> median_seconds_per_byte_;
  std::map<ChunkAddress, FirstCopy> first_copies_;
  TimePoint cleanup_time_;  // Of the expired first_copies_.
};

}  // namespace larkspur::replication
