#pragma once

#include <deque>

#include "common/core/rtt_estimator.hpp"
#include "node/services/forward_window.hpp"

namespace larkspur::node {

// Measures the rate of a node's uplink, and derives from it the window of running forwards and how
// much the node admits as a coordinator. It does no I/O.
class Uplink {
 public:
  struct Callbacks {
    std::function<uint64_t()> get_sent_bytes;
    // Gets the bytes of copies that the uplink could send soon, beyond its backlog.
    std::function<void(uint64_t)> on_spare_bytes;
  };

  // `known_rate` is the configured or earlier measured rate in bytes per second, or 0.
  Uplink(EventLoop& loop, uint64_t known_rate, Callbacks callbacks);

  ForwardWindow& get_window() { return window_; }
  // Counts copies that this node must send unless it delegates them, and that have not started.
  void add_queued_bytes(int64_t byte_count);
  // `duration` is that of one copy of a chunk of the maximum size.
  void record_duration(Duration duration) { durations_.add_sample(duration, loop_.get_time()); }

  // Returns the recent peak in bytes per second, or 0 if it is unknown.
  uint64_t get_send_rate() const { return rate_; }
  // Returns the least recent duration of a copy.
  Duration get_min_duration() const { return durations_.get_min_rtt(); }
  // Returns after how long a running copy is unusually slow.
  Duration get_overdue_duration() const;
  // Returns how many further chunks of the maximum size would start at once.
  size_t count_spare_forwards() const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t sent_bytes;
  };

  void schedule_update();
  void update_limits();
  void sample_rate();

  EventLoop& loop_;
  uint64_t known_rate_;
  uint64_t rate_;
  Callbacks callbacks_;
  Timer update_timer_{loop_};
  Timer sample_timer_{loop_};
  ForwardWindow window_;
  uint64_t queued_bytes_ = 0;
  std::deque<Sample> samples_;  // Empty while the node forwards nothing.
  RttEstimator durations_{4s};
};

}  // namespace larkspur::node
