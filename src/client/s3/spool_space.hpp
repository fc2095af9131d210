#pragma once

#include <functional>

#include "client/s3/outage_tracker.hpp"
#include "common/core/condition.hpp"
#include "common/core/task.hpp"

namespace larkspur::s3 {

// Bounds the bytes of the parts on disk.
class SpoolSpace {
 public:
  // Returns its bytes when its last copy is destroyed.
  using Reservation = std::shared_ptr<void>;

  // Calls `on_shortage` whenever a reservation has to wait.
  SpoolSpace(EventLoop& loop, const OutageTracker& outages, uint64_t capacity,
             std::function<void()> on_shortage)
      : loop_(loop),
        outages_(outages),
        capacity_(capacity),
        on_shortage_(std::move(on_shortage)),
        changed_(loop) {}

  uint64_t get_max_part_size() const;
  uint64_t get_used_size() const { return used_size_; }

  // What a part that cannot drain yet must leave free for those that can.
  uint64_t get_reserve_size() const { return 2 * get_max_part_size(); }

  // Waits until the spool has room for `size` bytes and for the result of `compute_headroom`. Fails
  // with kSlowDown if nothing changes for a minute, or as OutageTracker::check_wait.
  Task<Outcome<Reservation>> reserve_bytes(uint64_t size,
                                           std::function<uint64_t()> compute_headroom);
  // Follows a change that can lower the result of a `compute_headroom`.
  void notify_waiters() { changed_.notify_all(); }
  // For bytes that are on disk already.
  Reservation count_bytes(uint64_t size);

 private:
  EventLoop& loop_;
  const OutageTracker& outages_;
  uint64_t capacity_;
  std::function<void()> on_shortage_;
  uint64_t used_size_ = 0;
  Condition changed_;
};

}  // namespace larkspur::s3
