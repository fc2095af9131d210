#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "common/core/time.hpp"

namespace larkspur::block_transfer {

// Turns the Message::progress_count of one transfer into the time of its last progress.
class ProgressMonitor {
 public:
  std::shared_ptr<std::atomic<uint64_t>> start_transfer(TimePoint now) {
    progress_time_ = now;
    count_ = std::make_shared<std::atomic<uint64_t>>();
    return count_;
  }
  void poll_count(TimePoint now) {
    const uint64_t count = count_ ? count_->load() : 0;
    if (std::exchange(polled_count_, count) != count) progress_time_ = now;
  }

  bool has_count() const { return count_ != nullptr; }
  bool is_admitted() const { return polled_count_ > 0; }
  TimePoint get_progress_time() const { return progress_time_; }

 private:
  std::shared_ptr<std::atomic<uint64_t>> count_;
  uint64_t polled_count_ = 0;
  TimePoint progress_time_;
};

}  // namespace larkspur::block_transfer
