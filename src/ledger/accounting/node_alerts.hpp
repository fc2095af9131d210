#pragma once

#include <map>

#include "ledger/accounting/schema.hpp"

// The latest event of each kind for each node, and the outbox of its alert. An event is open while
// its condition lasts.
namespace larkspur::accounting {

struct AlertKey {
  NodeId node_id;
  int64_t kind = 0;
  auto operator<=>(const AlertKey&) const = default;
};

struct AlertState {
  bool is_open = false;
  std::string subject{};  // Another subject is another event.
  int64_t change_unix_time_s = 0;
};

using AlertStates = std::map<AlertKey, AlertState>;

struct DueAlert {
  AlertKey key;
  int64_t change_unix_time_s = 0;
  int64_t attempt_count = 0;
};

// Returns the states of the nodes from `first_id` to `last_id`.
Result<AlertStates> list_alert_states(Connection& connection, const NodeId& first_id,
                                      const NodeId& last_id);
// An event that opens becomes due, and one that closes is no longer. Ignores a state that another
// process has already stored or superseded.
Result<> store_alert_states(Connection& connection, const AlertStates& states);

Result<std::optional<DueAlert>> find_due_alert(Connection& connection, int64_t unix_time_s);
// Counts an attempt and sets the time of the next. Returns false if another process was first.
Result<bool> claim_alert(Connection& connection, const DueAlert& alert, int64_t retry_unix_time_s);
Result<> mark_alert_delivered(Connection& connection, const DueAlert& alert);
Result<int64_t> count_pending_alerts(Connection& connection);

}  // namespace larkspur::accounting
