#pragma once

#include <vector>

#include "common/core/task_scope.hpp"
#include "common/protocol/state_store.hpp"
#include "node/placement/section_history.hpp"

namespace larkspur::replication {

// What replication keeps across restarts. A node that loses it only takes longer to catch up.
class PersistentState {
 public:
  struct Values {
    std::vector<placement::RememberedNode> nodes;
    bool is_leaving = false;
    size_t released_position_count = 0;
    bool declines_standby_copies = false;
    size_t position_count = 0;  // From which released_position_count was taken, or 0 if unknown.
    // See AttestationState::needs_confirmation.
    bool needs_majority_check = true;
  };

  // Loads the values from the loop. Changes are saved only afterwards.
  PersistentState(EventLoop& loop, StateStore& store);

  // Fails with kNotFound or kUnsupportedVersion, or if the value is unreadable.
  static Task<Result<Values>> read_values(StateStore& store);

  Task<> wait_until_loaded();
  const Values& get_values() const { return values_; }
  // Returns the values for a change that is saved soon.
  Values& change_values();

 private:
  Task<> load_values();
  Task<> save_changes();

  EventLoop& loop_;
  StateStore& store_;
  Values values_;
  bool is_changed_ = false;
  bool can_start_save_ = false;
  bool is_loaded_ = false;
  Condition loaded_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
