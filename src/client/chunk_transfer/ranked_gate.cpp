#include "client/chunk_transfer/ranked_gate.hpp"

#include "common/core/scope_exit.hpp"

namespace larkspur::chunk_transfer {

Task<Semaphore::Permit> RankedGate::acquire_permit(RankFunction get_rank) {
  if (std::exchange(is_locked_, true)) co_await wait_for_selection(std::move(get_rank));
  const ScopeExit unlock([this] { select_next_waiter(); });
  co_return co_await semaphore_.acquire();
}

Task<> RankedGate::wait_for_selection(RankFunction get_rank) {
  const auto waiter = waiters_.emplace(waiters_.end(), std::move(get_rank), Condition(loop_));
  bool is_cancelled = true;
  const ScopeExit dequeue([&] {
    const bool holds_unused_lock = is_cancelled && waiter->is_selected;
    waiters_.erase(waiter);
    if (holds_unused_lock) select_next_waiter();
  });
  co_await waiter->selected.wait();
  is_cancelled = false;
}

void RankedGate::select_next_waiter() {
  Waiter* next = nullptr;
  size_t min_rank = SIZE_MAX;
  for (Waiter& waiter : waiters_) {
    const size_t rank = waiter.get_rank ? waiter.get_rank() : 0;
    if (next == nullptr || rank < min_rank) {
      next = &waiter;
      min_rank = rank;
    }
    if (rank == 0) break;
  }
  is_locked_ = next != nullptr;
  if (next == nullptr) return;
  next->is_selected = true;
  next->selected.notify_all();
}

}  // namespace larkspur::chunk_transfer
