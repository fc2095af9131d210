#pragma once

#include <vector>

#include "core/task_scope.hpp"
#include "protocol/state_store.hpp"
#include "protocol/types.hpp"

namespace larkspur::replication {

// What replication keeps across restarts. A node that loses it only takes longer to catch up.
class PersistentState {
 public:
  struct Values {
    std::vector<NodeId> co_holders;
    bool is_leaving = false;
    size_t released_position_count = 0;
    bool declines_standby_copies = false;
  };

  PersistentState(EventLoop& loop, StateStore& store) : loop_(loop), store_(store), tasks_(loop) {}

  // Fails with kNotFound or kUnsupportedVersion, or if the value is unreadable.
  static Task<Result<Values>> read_values(StateStore& store);

  // Call once. Changes are saved only afterwards.
  Task<> load_values();
  const Values& get_values() const { return values_; }
  // Returns the values for a change that is saved soon.
  Values& change_values();

 private:
  Task<> save_changes();

  EventLoop& loop_;
  StateStore& store_;
  Values values_;
  bool is_changed_ = false;
  bool can_start_save_ = false;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
