#pragma once

#include "common/core/async.hpp"
#include "common/core/semaphore.hpp"

namespace larkspur::cache {

// Runs blocking calls on a directory that may hang. A call keeps its slot until its thread returns,
// also after a cancellation, so they never occupy more than `slot_count` threads. The others wait
// here instead of in the thread pool, where a seek could not cancel them.
class CallQueue {
 public:
  static constexpr Duration kStallTimeout = 3s;

  CallQueue(EventLoop& loop, size_t slot_count)
      : loop_(loop), state_(std::make_shared<State>(loop, slot_count)) {}

  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_call(Function function) {
    auto call = std::make_shared<Call>(loop_, state_, co_await state_->slots.acquire());
    co_return co_await run_offloaded(
        loop_, WorkKind::kBlockingIo,
        [call = std::move(call), function = std::move(function)]() mutable { return function(); });
  }

  // Returns once calls have been running for kStallTimeout, and none of them has finished.
  Task<> wait_for_stall() {
    while (true) {
      const Duration idle_time =
          state_->running_count == 0 ? Duration() : loop_.get_time() - state_->progress_time;
      if (idle_time >= kStallTimeout) co_return;
      co_await sleep_for(loop_, kStallTimeout - idle_time);
    }
  }

 private:
  struct State {
    State(EventLoop& loop, size_t slot_count) : slots(loop, slot_count) {}
    Semaphore slots;
    size_t running_count = 0;
    TimePoint progress_time;
  };

  // The loop destroys it once the thread has returned.
  struct Call {
    Call(EventLoop& event_loop, std::shared_ptr<State> queue_state, Semaphore::Permit permit)
        : loop(event_loop), state(std::move(queue_state)), slot(std::move(permit)) {
      if (state->running_count++ == 0) state->progress_time = loop.get_time();
    }
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call() {
      --state->running_count;
      state->progress_time = loop.get_time();
    }

    EventLoop& loop;
    std::shared_ptr<State> state;
    Semaphore::Permit slot;
  };

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

}  // namespace larkspur::cache
