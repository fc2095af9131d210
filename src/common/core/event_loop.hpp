#pragma once

#include <absl/functional/any_invocable.h>

#include <coroutine>
#include <cstdint>
#include <functional>
#include <utility>

#include "common/core/time.hpp"

namespace larkspur {

using Callback = absl::AnyInvocable<void()>;

enum class TimerId : uint64_t { kNone = 0 };

// Each kind has its own threads, so that a stalled disk does not stop hashing, and a silent name
// server or router does not stop the disk.
enum class WorkKind { kCompute, kBlockingIo, kHostLookup, kPortMapping };

// The clock and scheduler of one node, client or ledger. All methods are called on its one thread.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  virtual TimePoint get_time() const = 0;
  virtual UnixTime get_unix_time() const = 0;

  // Calls `callback` after `delay`, never before returning. Equal deadlines fire in call order.
  virtual TimerId schedule_timer(Duration delay, Callback callback) = 0;
  // Has no effect on a timer that has fired or was cancelled.
  virtual void cancel_timer(TimerId id) = 0;

  // Calls `work` on another thread, then `completion` on this loop. Both are destroyed on this
  // loop. The caller bounds the amount of queued work.
  virtual void offload_work(WorkKind kind, Callback work, Callback completion) = 0;
};

// One pending callback, cancelled by the destructor.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces the pending callback.
  void schedule(Duration delay, Callback callback) {
    cancel();
    id_ = loop_.schedule_timer(delay, std::move(callback));
  }
  void cancel() {
    if (id_ != TimerId::kNone) loop_.cancel_timer(std::exchange(id_, TimerId::kNone));
  }

 private:
  EventLoop& loop_;
  TimerId id_ = TimerId::kNone;
};

class [[nodiscard]] SleepAwaiter : public std::suspend_always {
 public:
  SleepAwaiter(EventLoop& loop, Duration delay) : timer_(loop), delay_(delay) {}
  void await_suspend(std::coroutine_handle<> handle) {
    timer_.schedule(delay_, [handle] { handle.resume(); });
  }

 private:
  Timer timer_;
  Duration delay_;
};

inline SleepAwaiter sleep_for(EventLoop& loop, Duration delay) { return {loop, delay}; }

}  // namespace larkspur
