#pragma once

#include "common/core/async.hpp"

namespace larkspur {

// Notices that the computer or the process was suspended for longer than a check stays valid, which
// outdates the proofs from before. A step of the wall clock by that much counts too.
class SuspendMonitor {
 public:
  explicit SuspendMonitor(EventLoop& loop) : loop_(loop) { tasks_.spawn(run_samples()); }

  // Covers the time since the construction.
  bool has_suspended() const {
    return has_suspended_ || loop_.get_unix_time() - sample_unix_time_ > kMaxSampleGap;
  }

 private:
  static constexpr Duration kSampleInterval = 1min;
  static constexpr Duration kMaxSampleGap = 15min;

  Task<> run_samples() {
    while (true) {
      co_await sleep_for(loop_, kSampleInterval);
      has_suspended_ = has_suspended();
      sample_unix_time_ = loop_.get_unix_time();
    }
  }

  EventLoop& loop_;
  UnixTime sample_unix_time_ = loop_.get_unix_time();
  bool has_suspended_ = false;
  TaskScope tasks_{loop_};
};

}  // namespace larkspur
