#pragma once

#include <deque>
#include <functional>

#include "common/core/result.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur {

using ErrorCallback = std::function<void(const Error&)>;

// Runs tasks one after another, behind their producer. It stops at the first error, after which
// `on_error` must cancel the producer.
class StepQueue {
 public:
  StepQueue(EventLoop& loop, size_t capacity, ErrorCallback on_error)
      : capacity_(capacity), on_error_(std::move(on_error)), changed_(loop), runner_(loop) {
    runner_.spawn(run_steps());
  }

  // Returns once the queue has room for `step`.
  Task<> add_step(Task<Result<>> step) {
    while (steps_.size() >= capacity_) co_await changed_.wait();
    steps_.push_back(std::move(step));
    changed_.notify_all();
  }

  Task<> wait_until_empty() {
    while (!steps_.empty()) co_await changed_.wait();
  }

 private:
  Task<> run_steps() {
    while (true) {
      while (steps_.empty()) co_await changed_.wait();
      Task<Result<>> step = std::move(steps_.front());
      if (const Result<> result = co_await step; !result) co_return on_error_(result.error());
      steps_.pop_front();
      changed_.notify_all();
    }
  }

  size_t capacity_;
  ErrorCallback on_error_;
  std::deque<Task<Result<>>> steps_;
  Condition changed_;
  TaskScope runner_;
};

}  // namespace larkspur
