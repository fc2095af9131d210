#pragma once

#include <optional>
#include <vector>

#include "common/core/check.hpp"
#include "common/core/condition.hpp"
#include "common/core/result.hpp"
#include "common/core/task.hpp"

namespace larkspur {
namespace detail {

template <typename T>
struct HedgeState {
  Condition changed;
  size_t failure_count = 0;
  std::optional<Result<T>> result{};  // The first success, or else the latest error.

  bool has_succeeded() const { return result && *result; }
};

template <typename T>
Task<> run_hedged_attempt(Task<Result<T>> attempt, HedgeState<T>& state) {
  Result<T> result = co_await attempt;
  if (!result) ++state.failure_count;
  if (!state.has_succeeded()) state.result = std::move(result);
  state.changed.notify_all();
}

}  // namespace detail

// Hedged requests. Starts `attempts` in order: each one `hedge_delay` after the previous one, or as
// soon as a running one fails. Returns the first success and cancels the other attempts, or returns
// the last error once all have failed. A Task is lazy, so an attempt that never starts costs no
// I/O.
template <typename T>
Task<Result<T>> run_hedged(EventLoop& loop, Duration hedge_delay,
                           std::vector<Task<Result<T>>> attempts) {
  check_invariant(!attempts.empty(), "run_hedged has an attempt");
  detail::HedgeState<T> state{Condition(loop)};
  std::vector<Task<>> running;
  size_t replaced_failure_count = 0;
  for (Task<Result<T>>& attempt : attempts) {
    running.push_back(detail::run_hedged_attempt(std::move(attempt), state));
    running.back().start();
    if (!state.has_succeeded() && state.failure_count == replaced_failure_count) {
      co_await state.changed.wait_for(hedge_delay);
    }
    if (state.has_succeeded()) break;
    if (state.failure_count > replaced_failure_count) ++replaced_failure_count;
  }
  while (!state.has_succeeded() && state.failure_count < running.size()) {
    co_await state.changed.wait();
  }
  co_return *std::move(state.result);
}

}  // namespace larkspur
