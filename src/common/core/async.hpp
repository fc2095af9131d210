#pragma once

#include <array>
#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "common/core/condition.hpp"
#include "common/core/result.hpp"
#include "common/core/task.hpp"
#include "common/core/task_scope.hpp"

// Combinators for Task.
namespace larkspur {

// Runs `task`, stores its result unless `result` already has a value, and notifies `done`.
template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result, Condition& done) {
  T value = co_await task;
  if (!result) result.emplace(std::move(value));
  done.notify_all();
}

// Returns the result of `task`, or cancels it and returns kTimeout after `timeout`.
template <typename T>
Task<Result<T>> run_with_timeout(EventLoop& loop, Duration timeout, Task<Result<T>> task) {
  std::optional<Result<T>> result;
  Condition done(loop);
  Task<> child = store_result(std::move(task), result, done);
  child.start();
  if (!result) co_await done.wait_for(timeout);
  if (result) co_return std::move(*result);
  co_return make_error(ErrorCode::kTimeout, "timeout after {:.1f} s", to_seconds(timeout));
}

// Waits on `changed` until `predicate` holds. Returns false if it is still false after `timeout`.
template <typename Predicate>
Task<bool> wait_until(EventLoop& loop, Condition& changed, Duration timeout, Predicate predicate) {
  const TimePoint deadline = loop.get_time() + timeout;
  while (!predicate()) {
    if (loop.get_time() >= deadline) co_return false;
    co_await changed.wait_for(deadline - loop.get_time());
  }
  co_return true;
}

// Starts `first`, then `second`. Returns the result of the one that finishes first, also if both
// finish in one turn of the loop, and cancels the other.
template <typename T>
Task<T> race(EventLoop& loop, Task<T> first, Task<T> second) {
  std::optional<T> result;
  Condition done(loop);
  std::array children = {store_result(std::move(first), result, done),
                         store_result(std::move(second), result, done)};
  for (Task<>& child : children) {
    if (!result) child.start();
  }
  if (!result) co_await done.wait();
  co_return std::move(*result);
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> gather(EventLoop& loop, std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  Condition done(loop);
  std::vector<Task<>> children;
  for (size_t index = 0; index < tasks.size(); ++index) {
    children.push_back(store_result(std::move(tasks[index]), slots[index], done));
    children.back().start();
  }
  std::vector<T> results;
  for (std::optional<T>& slot : slots) {
    while (!slot) co_await done.wait();
    results.push_back(std::move(*slot));
  }
  co_return results;
}

// Calls `function` on a worker thread and returns its result, which must not be void. The function
// still runs if this Task is cancelled, so it must own, or share ownership of, all that it uses.
template <typename Function, typename T = std::invoke_result_t<Function&>>
Task<T> run_offloaded(EventLoop& loop, WorkKind kind, Function function) {
  struct State {
    explicit State(EventLoop& event_loop) : done(event_loop) {}
    Condition done;
    std::optional<T> result;
  };
  const auto state = std::make_shared<State>(loop);
  loop.offload_work(
      kind,
      [state, function = std::move(function)]() mutable { state->result.emplace(function()); },
      [state] { state->done.notify_all(); });
  co_await state->done.wait();
  co_return std::move(*state->result);
}

}  // namespace larkspur
