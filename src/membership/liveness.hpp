#pragma once

#include <vector>

#include "core/semaphore.hpp"
#include "membership/pinger.hpp"
#include "membership/work_queue.hpp"

namespace larkspur::membership {

// Keeps the table truthful and the peers informed: heartbeats with monitored peers, slow
// revalidation of all peers, confirmation of suspicions, and pushes of the own record.
class Liveness {
 public:
  Liveness(LocalView& view, Pinger& pinger);

  void set_co_holders(std::vector<NodeId> ids);
  void report_failure(const NodeId& id);
  // Assumes that no peer has the own record, as after this node was cut off.
  void reset_acknowledgements();

 private:
  struct Check {
    NodeId id;
    bool is_revalidation = false;
  };

  Task<> run_ticks();
  void update_monitored_peers();
  void start_due_checks();
  bool is_push_due(size_t slot) const;
  void start_revalidation(Duration min_age);
  void start_check(size_t slot, bool is_revalidation);
  Task<> run_check(Check check);

  LocalView& view_;
  Pinger& pinger_;
  std::vector<uint64_t> co_holder_id_prefixes_;
  bool is_monitored_set_stale_ = false;
  Condition woken_;
  Semaphore hedge_slots_;
  WorkQueue<Check> urgent_checks_;
  WorkQueue<Check> background_checks_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
