#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <optional>

#include "common/core/event_loop.hpp"

namespace larkspur {

// A condition variable for the coroutines of one EventLoop. Waiters resume from the loop, never
// inside notify_all, and must recheck their predicate.
class Condition {
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  class [[nodiscard]] Awaiter : public Hook {
   public:
    Awaiter(Condition& condition, std::optional<Duration> timeout)
        : condition_(condition), timer_(condition.loop_), timeout_(timeout) {}

    bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle) {
      handle_ = handle;
      condition_.waiters_.push_back(*this);
      if (timeout_) schedule_resume(*timeout_);
    }
    bool await_resume() {
      unlink();
      return is_notified_;
    }

   private:
    friend Condition;
    void schedule_resume(Duration delay) {
      timer_.schedule(delay, [handle = handle_] { handle.resume(); });
    }

    Condition& condition_;
    Timer timer_;
    std::optional<Duration> timeout_;
    std::coroutine_handle<> handle_;
    bool is_notified_ = false;
  };

  explicit Condition(EventLoop& loop) : loop_(loop) {}

  Awaiter wait() { return {*this, std::nullopt}; }
  // The result of co_await is false if `timeout` elapsed without a notification.
  Awaiter wait_for(Duration timeout) { return {*this, timeout}; }

  void notify_all() {
    waiters_.clear_and_dispose([](Awaiter* waiter) {
      waiter->is_notified_ = true;
      waiter->schedule_resume(0s);
    });
  }

 private:
  EventLoop& loop_;
  boost::intrusive::list<Awaiter, boost::intrusive::constant_time_size<false>> waiters_;
};

}  // namespace larkspur
