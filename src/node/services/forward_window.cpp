#include "node/services/forward_window.hpp"

#include <algorithm>

#include "common/core/scope_exit.hpp"

namespace larkspur::node {
namespace {

constexpr auto kIsCritical = [](const auto* waiter) { return waiter->is_critical(); };

}  // namespace

Task<ForwardWindow::Permit> ForwardWindow::acquire_bytes(uint64_t byte_count,
                                                         std::function<bool()> is_critical) {
  Waiter waiter{byte_count, std::move(is_critical), Condition(loop_)};
  waiters_.push_back(&waiter);
  const ScopeExit dequeue([&] { waiters_.remove(&waiter); });
  serve_waiters();
  while (!waiter.permit) co_await waiter.granted.wait();
  co_return std::move(waiter.permit);
}

void ForwardWindow::set_capacity(Capacity capacity) {
  capacity_ = capacity;
  serve_waiters();
}

bool ForwardWindow::has_critical_waiter() const {
  return std::ranges::any_of(waiters_, kIsCritical);
}

void ForwardWindow::serve_waiters() {
  while (!waiters_.empty()) {
    const auto critical = std::ranges::find_if(waiters_, kIsCritical);
    const bool is_critical = critical != waiters_.end();
    const auto entry = is_critical ? critical : waiters_.begin();
    Waiter& waiter = **entry;
    if (used_bytes_ + waiter.byte_count >
        (is_critical ? capacity_.critical_byte_count : capacity_.byte_count)) {
      return;
    }
    waiters_.erase(entry);
    used_bytes_ += waiter.byte_count;
    waiter.permit = Permit(this, [byte_count = waiter.byte_count](ForwardWindow* window) {
      window->used_bytes_ -= byte_count;
      window->serve_waiters();
    });
    waiter.granted.notify_all();
  }
}

}  // namespace larkspur::node
