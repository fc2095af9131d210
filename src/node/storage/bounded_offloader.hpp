#pragma once

#include <memory>
#include <type_traits>

#include "common/core/async.hpp"
#include "common/core/semaphore.hpp"

namespace larkspur::storage {

// Runs blocking functions on worker threads, a bounded number at a time and started in call order.
// A function keeps its slot when its Task is cancelled, so work cannot accumulate behind a stalled
// disk, and with one slot the functions never overlap.
class BoundedOffloader {
 public:
  BoundedOffloader(EventLoop& loop, uint64_t slot_count)
      : loop_(loop), slots_(std::make_shared<Semaphore>(loop, slot_count)) {}

  // `function` must own, or share ownership of, all that it uses.
  template <typename Function, typename T = std::invoke_result_t<Function&>>
  Task<T> run(Function function) {
    struct Work {
      T operator()() { return function(); }

      std::shared_ptr<Semaphore> slots;
      Semaphore::Permit permit;
      Function function;
    };
    Semaphore::Permit permit = co_await slots_->acquire();
    last_start_time_ = loop_.get_time();
    co_return co_await run_offloaded(loop_, WorkKind::kBlockingIo,
                                     Work{slots_, std::move(permit), std::move(function)});
  }

  // Whether every slot has been occupied by the same function for at least `duration`.
  bool is_stalled(Duration duration) const {
    return slots_->get_used_count() == slots_->get_capacity() &&
           loop_.get_time() - last_start_time_ >= duration;
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<Semaphore> slots_;
  TimePoint last_start_time_;
};

}  // namespace larkspur::storage
