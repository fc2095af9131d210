#pragma once

#include <list>
#include <optional>

#include "common/core/condition.hpp"
#include "common/core/task.hpp"

namespace larkspur {

// A weighted, first-in first-out semaphore for the coroutines of one EventLoop. It must outlive
// its permits and waiters.
class Semaphore {
 public:
  // Returns its units when destroyed.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), unit_count_(other.unit_count_) {}
    Permit& operator=(Permit other) noexcept;
    ~Permit();

   private:
    friend Semaphore;
    Permit(Semaphore& semaphore, uint64_t unit_count);

    Semaphore* semaphore_ = nullptr;
    uint64_t unit_count_ = 0;
  };

  Semaphore(EventLoop& loop, uint64_t capacity) : loop_(loop), capacity_(capacity) {}

  // A request above the capacity is granted when no other permit exists.
  Task<Permit> acquire(uint64_t unit_count = 1);
  // Fails if the units are not free or a waiter is queued.
  std::optional<Permit> try_acquire(uint64_t unit_count = 1);

  // Succeeds even beyond the capacity, which then delays the waiters.
  Permit overcommit_unit() { return {*this, 1}; }

  void set_capacity(uint64_t capacity);
  uint64_t get_capacity() const { return capacity_; }
  uint64_t get_used_count() const { return used_count_; }
  size_t get_waiter_count() const { return waiters_.size(); }

 private:
  bool has_room(uint64_t unit_count) const;
  void notify_first_waiter();

  EventLoop& loop_;
  uint64_t capacity_;
  uint64_t used_count_ = 0;
  std::list<Condition> waiters_;
};

}  // namespace larkspur
