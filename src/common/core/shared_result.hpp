#pragma once

#include <memory>
#include <optional>

#include "common/core/condition.hpp"
#include "common/core/result.hpp"
#include "common/core/task.hpp"

namespace larkspur {

// A Result that one coroutine sets and any number await. Copies share the state.
template <typename T>
class SharedResult {
 public:
  explicit SharedResult(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Has no effect if the result is already set.
  void set_result(Result<T> result) const {
    if (state_->result) return;
    state_->result.emplace(std::move(result));
    state_->is_set.notify_all();
  }

  Task<Result<T>> wait_for_result() const { return wait_for_state(state_); }

  bool operator==(const SharedResult&) const = default;

 private:
  struct State {
    explicit State(EventLoop& loop) : is_set(loop) {}
    Condition is_set;
    std::optional<Result<T>> result;
  };

  static Task<Result<T>> wait_for_state(std::shared_ptr<State> state) {
    while (!state->result) co_await state->is_set.wait();
    co_return *state->result;
  }

  std::shared_ptr<State> state_;
};

// Runs `task` and stores its result in `result`.
template <typename T>
Task<> forward_result(Task<Result<T>> task, SharedResult<T> result) {
  result.set_result(co_await task);
}

}  // namespace larkspur
