#pragma once

#include "ledger/accounting/node_alerts.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/node_alert.hpp"

namespace larkspur::ledger {

// Detects the nodes' events after each census, and delivers one alert for each. The events are a
// transactional outbox in the replicated log. So an alert is repeated only if its delivery has
// failed, or if the process has crashed or lost its quorum before it could record the success.
class AlertService {
 public:
  AlertService(const Context& context, const Census& census, AlertOptions options);

  // Starts no further delivery, and waits until the running ones are recorded.
  Task<Result<>> finish_deliveries();

 private:
  Task<> follow_census();
  Task<Result<>> update_events();
  Task<> dispatch_alerts();
  // Returns false if no alert is due.
  Task<Result<bool>> start_delivery();
  Task<> deliver_alert(accounting::DueAlert due, NodeAlert alert);

  const Context& context_;
  const Census& census_;
  const AlertOptions options_;
  bool is_stopping_ = false;
  Condition wakeup_{context_.loop};
  TaskScope deliveries_{context_.loop};
  TaskScope dispatcher_{context_.loop};
  TaskScope detector_{context_.loop};
};

}  // namespace larkspur::ledger
