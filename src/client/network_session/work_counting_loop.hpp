#pragma once

#include <memory>

#include "common/core/event_loop.hpp"

namespace larkspur {

// Forwards to another loop, and counts the work that this machine's disks and cores do for it.
class WorkCountingLoop final : public EventLoop {
 public:
  explicit WorkCountingLoop(EventLoop& loop) : loop_(loop) {}

  uint64_t get_started_count() const { return started_count_; }
  uint64_t get_finished_count() const { return *finished_count_; }

  TimePoint get_time() const override { return loop_.get_time(); }
  UnixTime get_unix_time() const override { return loop_.get_unix_time(); }
  TimerId schedule_timer(Duration delay, Callback callback) override {
    return loop_.schedule_timer(delay, std::move(callback));
  }
  void cancel_timer(TimerId id) override { loop_.cancel_timer(id); }

  void offload_work(WorkKind kind, Callback work, Callback completion) override {
    if (kind == WorkKind::kCompute || kind == WorkKind::kBlockingIo) {
      ++started_count_;
      completion = [count = finished_count_, original = std::move(completion)]() mutable {
        ++*count;
        original();
      };
    }
    loop_.offload_work(kind, std::move(work), std::move(completion));
  }

 private:
  EventLoop& loop_;
  uint64_t started_count_ = 0;
  // Work may outlast this object.
  std::shared_ptr<uint64_t> finished_count_ = std::make_shared<uint64_t>(0);
};

}  // namespace larkspur
