#pragma once

#include "common/core/check.hpp"
#include "common/core/event_loop.hpp"
#include "common/core/task.hpp"
#include "common/core/timer_queue.hpp"

namespace larkspur {

// A deterministic EventLoop whose clock jumps to the next timer. Offloaded work takes no time.
class VirtualLoop final : public EventLoop {
 public:
  TimePoint get_time() const override { return time_; }
  UnixTime get_unix_time() const override;
  TimerId schedule_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId id) override { timers_.cancel_timer(id); }
  void offload_work(WorkKind kind, Callback work, Callback completion) override;

  void run_for(Duration duration);
  // Advances the clock without running timers, as for a stopped process.
  void skip_time(Duration duration) { time_ += duration; }

  // Changes the wall clock alone.
  void step_unix_time(Duration offset) { unix_offset_ += offset; }

  // Runs timers until `task` is done, and returns its result.
  template <typename T>
  T run_task(Task<T> task) {
    task.start();
    while (!task.is_done()) run_next_timer();
    return task.await_resume();
  }

 private:
  void run_next_timer();

  TimerQueue timers_;
  TimePoint time_;
  Duration unix_offset_{};
};

}  // namespace larkspur
