#include "node/services/forward_window.hpp"

#include <algorithm>

#include "common/core/scope_exit.hpp"

namespace larkspur::node {

Task<ForwardWindow::Permit> ForwardWindow::acquire_bytes(
    uint64_t byte_count, std::function<CopyPriority()> get_priority) {
  Waiter waiter{byte_count, std::move(get_priority), Condition(loop_)};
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

bool ForwardWindow::is_full() const {
  return std::ranges::any_of(waiters_, [](const Waiter* waiter) {
    return waiter->get_priority().copy_class != CopyClass::kEarly;
  });
}

void ForwardWindow::serve_waiters() {
  while (!waiters_.empty()) {
    const auto entry = std::ranges::min_element(
        waiters_, {}, [](const Waiter* waiter) { return waiter->get_priority(); });
    Waiter& waiter = **entry;
    if (used_bytes_ + waiter.byte_count > get_capacity(waiter.get_priority().copy_class)) return;
    waiters_.erase(entry);
    used_bytes_ += waiter.byte_count;
    waiter.permit = Permit(this, [byte_count = waiter.byte_count](ForwardWindow* window) {
      window->used_bytes_ -= byte_count;
      window->on_change_();
    });
    waiter.granted.notify_all();
    on_change_();
  }
}

}  // namespace larkspur::node
