#include "common/core/semaphore.hpp"

#include "common/core/scope_exit.hpp"

namespace larkspur {

Semaphore::Permit::Permit(Semaphore& semaphore, uint64_t unit_count)
    : semaphore_(&semaphore), unit_count_(unit_count) {
  semaphore.used_count_ += unit_count;
}

Semaphore::Permit& Semaphore::Permit::operator=(Permit other) noexcept {
  std::swap(semaphore_, other.semaphore_);
  std::swap(unit_count_, other.unit_count_);
  return *this;
}

Semaphore::Permit::~Permit() {
  if (semaphore_ == nullptr) return;
  semaphore_->used_count_ -= unit_count_;
  semaphore_->notify_first_waiter();
}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t unit_count) {
  if (auto permit = try_acquire(unit_count)) co_return std::move(*permit);
  const auto waiter = waiters_.emplace(waiters_.end(), loop_);
  const ScopeExit dequeue([&] {
    waiters_.erase(waiter);
    notify_first_waiter();
  });
  while (waiter != waiters_.begin() || !has_room(unit_count)) co_await waiter->wait();
  co_return Permit(*this, unit_count);
}

std::optional<Semaphore::Permit> Semaphore::try_acquire(uint64_t unit_count) {
  if (!waiters_.empty() || !has_room(unit_count)) return std::nullopt;
  return Permit(*this, unit_count);
}

void Semaphore::set_capacity(uint64_t capacity) {
  capacity_ = capacity;
  notify_first_waiter();
}

bool Semaphore::has_room(uint64_t unit_count) const {
  return used_count_ == 0 || used_count_ + unit_count <= capacity_;
}

void Semaphore::notify_first_waiter() {
  if (!waiters_.empty()) waiters_.front().notify_all();
}

}  // namespace larkspur
