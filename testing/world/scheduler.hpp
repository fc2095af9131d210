#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "common/core/event_loop.hpp"
#include "common/core/timer_queue.hpp"
#include "testing/world/processor.hpp"

namespace larkspur::sim {

// The least delay between two hosts. Within a window of this length no host can affect another,
// so hosts run in parallel and the result does not depend on the number of threads.
inline constexpr Duration kLookahead = 10ms;

class Scheduler;

// What the calling thread is running, for the prefix of a log line.
struct ExecutionPoint {
  TimePoint time;
  std::optional<size_t> host_index;  // Absent between windows.
};

ExecutionPoint get_execution_point();

// The EventLoop of one simulated host. Callbacks and offloaded work take no virtual time, except
// for what they charge to a Processor.
class HostLoop final : public EventLoop {
 public:
  HostLoop(Scheduler& scheduler, size_t index) : scheduler_(scheduler), index_(index) {}

  TimePoint get_time() const override;
  UnixTime get_unix_time() const override;
  TimerId schedule_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId id) override { timers_.cancel_timer(id); }
  void offload_work(WorkKind kind, Callback work, Callback completion) override;

  // Calls `callback` on `target` after `delay`, which is at least kLookahead.
  void send_event(HostLoop& target, Duration delay, Callback callback);

  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  // A paused loop runs nothing. When it resumes, overdue callbacks run in their original order.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }

  void set_processor(Processor& processor) { processor_ = &processor; }
  // Delays all later callbacks by `count` operations. Has no effect without a processor.
  void charge_cpu(Duration CpuCosts::* operation, double count = 1);

 private:
  friend Scheduler;
  void run_before(TimePoint end_time);
  TimePoint get_next_deadline() const;

  Scheduler& scheduler_;
  size_t index_;
  TimerQueue timers_;
  TimePoint time_;
  Duration clock_offset_{};
  bool is_paused_ = false;
  Processor* processor_ = nullptr;
  TimePoint cpu_free_time_;
  uint64_t trace_digest_ = 0;
};

// Advances the virtual time of all hosts, one lookahead window at a time.
class Scheduler {
 public:
  explicit Scheduler(size_t thread_count);
  ~Scheduler();

  HostLoop& add_loop();
  Processor& add_processor(const CpuCosts& costs) { return processors_.emplace_back(costs); }
  TimePoint get_time() const { return time_; }
  // Runs the next window that has an event, or advances to `end_time` if none is earlier.
  void run_window(TimePoint end_time);
  // Returns a hash of the times of all events so far. Equal seeds give equal digests.
  uint64_t get_trace_digest() const;

 private:
  friend HostLoop;
  struct Event {
    std::pair<size_t, size_t> order;  // The index of the source, then the index in the inbox.
    HostLoop* target;
    TimePoint deadline;
    Callback callback;
  };
  // The hosts that one thread runs together: every shard_count-th loop.
  struct alignas(64) Shard {
    std::vector<std::unique_ptr<HostLoop>> loops;
    // A lower bound of each loop's next deadline, contiguous so that a scan is cheap.
    std::vector<TimePoint> deadlines;
    TimePoint next_deadline = TimePoint::max();
    std::vector<Event> due_events;
    std::mutex inbox_mutex;
    std::vector<Event> inbox;
    TimePoint inbox_deadline = TimePoint::max();
  };
  class ThreadPool;

  Shard& get_shard(const HostLoop& loop) { return shards_[loop.index_ % shards_.size()]; }
  void lower_deadline(const HostLoop& loop, TimePoint deadline);
  void run_shard(Shard& shard, TimePoint end_time);

  std::vector<Shard> shards_;
  std::deque<Processor> processors_;
  size_t loop_count_ = 0;
  TimePoint time_;
  std::unique_ptr<ThreadPool> pool_;
};

}  // namespace larkspur::sim
