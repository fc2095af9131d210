#pragma once

#include <functional>
#include <list>

#include "common/core/semaphore.hpp"

namespace larkspur::chunk_transfer {

// Returns the current rank of a waiter. An empty function stands for rank 0.
using RankFunction = std::function<size_t()>;

// Lets one coroutine at a time wait for a semaphore. The next one is the earliest of those that
// have the lowest rank at that time.
class RankedGate {
 public:
  RankedGate(EventLoop& loop, Semaphore& semaphore) : loop_(loop), semaphore_(semaphore) {}

  Task<Semaphore::Permit> acquire_permit(RankFunction get_rank);
  // Excludes the coroutine that waits for the semaphore.
  size_t get_waiter_count() const { return waiters_.size(); }

 private:
  struct Waiter {
    RankFunction get_rank;
    Condition selected;
    bool is_selected = false;
  };

  Task<> wait_for_selection(RankFunction get_rank);
  void select_next_waiter();

  EventLoop& loop_;
  Semaphore& semaphore_;
  bool is_locked_ = false;
  std::list<Waiter> waiters_;
};

}  // namespace larkspur::chunk_transfer
