#include "node/app/departure_reporter.hpp"

namespace larkspur::node_app {
namespace {

// With the wait for the earnings, shorter than the timeout of a status request.
constexpr Duration kMaxWaitDuration = 2s;
constexpr Duration kCheckInterval = 1min;
constexpr Duration kReturnCheckInterval = 1s;

}  // namespace

DepartureReporter::DepartureReporter(EventLoop& loop, Hooks hooks, bool may_be_departed)
    : hooks_(std::move(hooks)),
      may_be_departed_(may_be_departed),
      check_requested_(loop),
      attempt_ended_(loop),
      tasks_(loop) {
  tasks_.spawn(send_reports());
}

Task<> DepartureReporter::wait_for_report() {
  if (!hooks_.is_handed_off()) {
    state_ = State::kUnsent;
  } else if (state_ == State::kUnsent) {
    check_requested_.notify_all();
    co_await attempt_ended_.wait_for(kMaxWaitDuration);
  }
}

Task<bool> DepartureReporter::wait_for_return() {
  if (may_be_departed_) {
    check_requested_.notify_all();
    co_await attempt_ended_.wait_for(kMaxWaitDuration);
  }
  co_return !may_be_departed_;
}

Task<> DepartureReporter::send_reports() {
  while (true) {
    if (!hooks_.is_handed_off()) {
      state_ = State::kUnsent;
      if (may_be_departed_ && !hooks_.is_leaving()) {
        may_be_departed_ = !co_await hooks_.send_return();
        attempt_ended_.notify_all();
      }
    } else if (state_ != State::kSent) {
      // A request that fails may still have been recorded.
      may_be_departed_ = true;
      const Result<> result = co_await hooks_.send_report();
      state_ = result ? State::kSent : State::kFailed;
      attempt_ended_.notify_all();
    }
    const bool awaits_return = may_be_departed_ && state_ != State::kFailed;
    co_await check_requested_.wait_for(awaits_return ? kReturnCheckInterval : kCheckInterval);
  }
}

}  // namespace larkspur::node_app
