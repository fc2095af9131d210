#pragma once

#include "ledger/accounting/node_alerts.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur::ledger {

struct AlertChanges {
  accounting::AlertStates states;
  std::string last_node_id;  // Empty after the last page.
};

// Returns the events that open or close among the page of nodes after `after_node_id`. The present
// is the time of the last census that reached a node, so no absence grows while the ledger is
// stopped or disconnected.
Result<AlertChanges> detect_alert_changes(sql::Connection& connection,
                                          const std::string& after_node_id, Duration min_absence,
                                          const ReleaseNumber& min_release);

}  // namespace larkspur::ledger
