#pragma once

#include "ledger/payment_recovery.hpp"
#include "ledger/witnesses.hpp"

namespace larkspur::ledger {

// Keeps books that are behind the nodes from answering. It compares the books with the witnesses
// before a request, and stores a checkpoint before it confirms a change.
class CatchUpGate final : public RequestHandler {
 public:
  CatchUpGate(const Context& context, Witnesses& witnesses, PaymentRecovery& recovery,
              RequestHandler& inner)
      : context_(context), witnesses_(witnesses), recovery_(recovery), inner_(inner) {}

  // Passes the request to `inner`, or fails with kUnavailable.
  Task<Result<Message>> handle_request(IncomingRequest& request) override;

 private:
  Task<Result<>> check_current(MethodId method);
  // A restored network may never have had a node. It then needs registrations, and shows balances
  // with is_restore_pending.
  Task<bool> may_precede_nodes(MethodId method);
  Task<Result<>> check_recovered();

  const Context& context_;
  Witnesses& witnesses_;
  PaymentRecovery& recovery_;
  RequestHandler& inner_;
};

}  // namespace larkspur::ledger
