#pragma once

#include <functional>

#include "common/core/result.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur::node_app {

// Tells the ledger when the node has handed off all its chunks, so that no restore waits for it,
// and when it has stopped leaving after that.
class DepartureReporter {
 public:
  struct Hooks {
    std::function<bool()> is_handed_off;
    std::function<Task<Result<>>()> send_report;
    std::function<bool()> is_leaving;
    std::function<Task<Result<>>()> send_return;
  };

  // `may_be_departed` is true if an earlier process may have reported a departure.
  DepartureReporter(EventLoop& loop, Hooks hooks, bool may_be_departed);

  // Call before the verdict is shown, after which the operator may stop the node. It waits briefly
  // for the first attempt at a report that is due, so `leave` also works without the ledger.
  Task<> wait_for_report();
  // Call once Hooks::is_leaving is false. Waits briefly, and returns whether the ledger no longer
  // counts the node as departed. Until then the node must take no positions: a restore would not
  // wait for the payment proofs that it stores.
  Task<bool> wait_for_return();

 private:
  enum class State { kUnsent, kFailed, kSent };

  Task<> send_reports();

  Hooks hooks_;
  bool may_be_departed_;  // In the ledger's accounts.
  State state_ = State::kUnsent;
  Condition check_requested_;
  Condition attempt_ended_;
  TaskScope tasks_;
};

}  // namespace larkspur::node_app
