#pragma once

#include "ledger/services/network_publisher.hpp"
#include "ledger/services/node_poll.hpp"
#include "ledger/services/payment_recovery.hpp"
#include "ledger/services/request_groups.hpp"

namespace larkspur::ledger {

// Lets no answer leave before a majority of the log replicas has confirmed what it was read from.
// It also keeps a database that lacks payments from serving accounts.
class RequestGate final : public RequestHandler {
 public:
  RequestGate(const Context& context, NetworkPublisher& publisher,
              CheckpointImport& checkpoint_import, PaymentRecovery& recovery, NodePoll& node_poll,
              RequestHandler& inner);

  // Passes the request to `inner`, or fails with kUnavailable.
  Task<Result<Message>> handle_request(IncomingRequest& request) override;

 private:
  // What a request has seen before it is served.
  struct DatabaseState {
    ledger_log::Term term = 0;
    uint64_t generation = 0;
    Result<> completeness{};  // Of check_complete.
  };
  using PaymentChecks = RequestGroups<std::monostate, DatabaseState>;

  Task<Result<DatabaseState>> read_state(MethodId method);
  Task<Result<std::vector<DatabaseState>>> read_state_for_payments(
      PaymentChecks::InputSource take_requests);
  Task<Result<Message>> serve_diagnostic(IncomingRequest& request);
  Task<Result<Message>> serve_in_one_term(IncomingRequest& request);
  Task<Result<Message>> serve_request(IncomingRequest& request, Result<> check);
  // The replicas that a force has dropped would confirm a change that is lost later.
  Task<Result<>> check_not_superseded(const IncomingRequest& request);
  Task<Result<>> check_complete(MethodId method);

  const Context& context_;
  NetworkPublisher& publisher_;
  CheckpointImport& checkpoint_import_;
  PaymentRecovery& recovery_;
  NodePoll& node_poll_;
  RequestHandler& inner_;
  PaymentChecks payment_checks_;
};

}  // namespace larkspur::ledger
