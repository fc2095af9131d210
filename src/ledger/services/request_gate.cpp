#include "ledger/services/request_gate.hpp"

#include "common/rpc/access_rpc.hpp"
#include "common/rpc/admin_rpc.hpp"
#include "common/rpc/ledger_rpc.hpp"
#include "common/rpc/wallet_rpc.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/deposits.hpp"

namespace larkspur::ledger {
namespace {

// With the wait for the log, shorter than the timeout of a caller's attempt.
constexpr Duration kRecoveryTimeout = 3s;

// An old answer tells nodes and readers no less than none. The last two repair the replica set.
bool is_independent_of_log(MethodId method) {
  return is_any_of<wire::ExchangeNetworkFileRequest, wire::ListRevocationsRequest,
                   wire::GetEarningsRequest, wire::CountLiveNodesRequest, wire::ListReplicasRequest,
                   wire::ChangeReplicasRequest>(method);
}

// The administrator needs these most during an outage.
bool is_diagnostic(MethodId method) {
  return is_any_of<wire::GetLedgerStatusRequest, wire::ListNodesRequest, wire::ListAtRiskRequest,
                   wire::CheckBooksRequest>(method);
}

// With these, a new network gets the nodes that become its first replicas. None moves money.
bool may_precede_replicas(MethodId method) {
  return is_any_of<
      wire::CreateInvitationsRequest, wire::RevokeInvitationRequest, wire::ListInvitationsRequest,
      wire::RegisterNodeRequest, wire::OpenAccountRequest, wire::ListAccountsRequest,
      wire::GetBeaconRequest, wire::PublishNetworkRequest, wire::AddAdminKeyRequest,
      wire::RemoveAdminKeyRequest, wire::ListAdminKeysRequest, wire::ListAuditLogRequest>(method);
}

// A lost payment returns from the nodes, but none of these does. A reversal must not wait.
bool moves_money(const IncomingRequest& request) {
  return is_any_of<wire::DepositRequest, wire::ImportDepositsRequest, wire::TransferRequest,
                   wire::TransferFundsRequest>(request.method) &&
         is_ledger_command(request.method, request.body);
}

// Tries the request in a transaction that it rolls back.
template <typename Request, auto function>
Task<bool> is_already_recorded(const Context& context, const IncomingRequest& incoming) {
  if (!is_any_of<Request>(incoming.method)) co_return false;
  const auto request = parse_message<Request>(incoming.body);
  if (!request) co_return false;
  const auto try_request = [](sql::Connection& connection, const Request& copy,
                              int64_t unix_time_s) -> Result<> {
    const auto response = function(connection, copy, unix_time_s);
    const bool is_recorded = response && !response->is_new();
    return make_error(is_recorded ? ErrorCode::kAlreadyExists : ErrorCode::kNotFound, "dry run");
  };
  const Result<> result =
      co_await context.write_database(try_request, *request, context.get_unix_seconds());
  co_return !result && result.error().code == ErrorCode::kAlreadyExists;
}

bool accepts_unknown_state(const IncomingRequest& request) {
  if (!is_any_of<wire::OpenAccountRequest>(request.method)) return false;
  const auto body = parse_message<wire::OpenAccountRequest>(request.body);
  return body && body->accepts_unknown_state();
}

}  // namespace

RequestGate::RequestGate(const Context& context, NetworkPublisher& publisher,
                         CheckpointImport& checkpoint_import, PaymentRecovery& recovery,
                         NodePoll& node_poll, RequestHandler& inner)
    : context_(context),
      publisher_(publisher),
      checkpoint_import_(checkpoint_import),
      recovery_(recovery),
      node_poll_(node_poll),
      inner_(inner),
      payment_checks_(context.loop, kSharedReadInterval,
                      std::bind_front(&RequestGate::read_state_for_payments, this)) {}

Task<Result<Message>> RequestGate::handle_request(IncomingRequest& request) {
  if (is_independent_of_log(request.method)) co_return co_await inner_.handle_request(request);
  const ledger_log::LogWriter& writer = context_.log.get_writer();
  const ledger_log::Term term = writer.get_status().term;
  const TimePoint retry_deadline = context_.loop.get_time() + kRecoveryTimeout / 2;
  Result<Message> response = co_await serve_in_one_term(request);
  // Every request can be repeated, so the start of another process need not fail this one.
  const bool has_left_term = writer.get_status().term != term ||
                             writer.get_state() == ledger_log::WriterState::kRecovering;
  if (!response && is_temporary(response.error().code) && has_left_term &&
      context_.loop.get_time() < retry_deadline)
    response = co_await serve_in_one_term(request);
  co_return response;
}

Task<Result<RequestGate::DatabaseState>> RequestGate::read_state(MethodId method) {
  auto term = co_await publisher_.wait_until_current();
  if (term == 0U && !may_precede_replicas(method)) {
    CO_RETURN_IF_ERROR(co_await context_.log.wait_for_quorum());
    term = co_await publisher_.wait_until_current();
  }
  CO_RETURN_IF_ERROR(term);
  // Another process may just have published other prices. The periodic call reports a failure.
  if (is_any_of<wire::GetBeaconRequest, wire::PayRequest>(method))
    std::ignore = co_await publisher_.synchronize_with_database();
  DatabaseState state{*term, context_.log.get_generation()};
  state.completeness = co_await check_complete(method);
  co_return state;
}

Task<Result<std::vector<RequestGate::DatabaseState>>> RequestGate::read_state_for_payments(
    PaymentChecks::InputSource take_requests) {
  const size_t request_count = take_requests().size();
  CO_ASSIGN_OR_RETURN(const DatabaseState state,
                      co_await read_state(Rpc<wire::PayRequest>::kMethod));
  co_return std::vector(request_count, state);
}

Task<Result<Message>> RequestGate::serve_diagnostic(IncomingRequest& request) {
  const auto term = co_await publisher_.wait_until_current();
  // During a replay, the totals are those of the backup.
  const ledger_log::WriterState state = context_.log.get_writer().get_state();
  if (is_any_of<wire::CheckBooksRequest>(request.method) &&
      (state == ledger_log::WriterState::kRecovering || state == ledger_log::WriterState::kWriting))
    CO_RETURN_IF_ERROR(term);
  co_return co_await inner_.handle_request(request);
}

Task<Result<Message>> RequestGate::serve_in_one_term(IncomingRequest& request) {
  if (is_diagnostic(request.method)) co_return co_await serve_diagnostic(request);
  const bool is_payment = is_any_of<wire::PayRequest>(request.method);
  auto reading = is_payment ? payment_checks_.submit({}) : read_state(request.method);
  CO_ASSIGN_OR_RETURN(const DatabaseState state, co_await reading);
  Result<Message> response = co_await serve_request(request, state.completeness);
  // A payment ends with a write, which has confirmed its reads. This saves it a second round trip.
  const bool needs_confirmation = response ? !is_payment : !is_temporary(response.error().code);
  if (!needs_confirmation) co_return response;
  CO_RETURN_IF_ERROR(co_await context_.log.confirm_reads(state.term));
  // The log's position on one server says nothing about the rows of another.
  if (context_.log.get_generation() != state.generation)
    co_return make_error(ErrorCode::kUnavailable, "the database's server has changed");
  co_return response;
}

Task<Result<Message>> RequestGate::serve_request(IncomingRequest& request, Result<> check) {
  if (check && moves_money(request)) CO_RETURN_IF_ERROR(co_await check_not_superseded(request));
  // Before the first set, `larkspur init` then does not wait for the catalog.
  if (check && (context_.log.has_replica_set() || !accepts_unknown_state(request)))
    co_return co_await inner_.handle_request(request);
  if (!accepts_unknown_state(request)) co_return std::unexpected(check.error());
  CO_ASSIGN_OR_RETURN(Message response, co_await inner_.handle_request(request));
  wire::OpenAccountResponse unknown;
  unknown.set_is_state_unknown(true);
  response.body = unknown.SerializeAsString();
  co_return response;
}

Task<Result<>> RequestGate::check_not_superseded(const IncomingRequest& request) {
  const Result<> poll =
      co_await node_poll_.poll_if_due(context_.log.get_writer().get_status().term);
  if (!poll) {
    // A repetition changes nothing that could be lost.
    bool is_recorded =
        co_await is_already_recorded<wire::DepositRequest, accounting::record_deposit>(context_,
                                                                                       request);
    is_recorded |= co_await is_already_recorded<wire::TransferRequest, accounting::record_transfer>(
        context_, request);
    co_return is_recorded ? Result<>() : poll;
  }
  // An import would credit a deposit again that only such a node knows.
  if (!is_any_of<wire::ImportDepositsRequest>(request.method)) co_return {};
  co_return co_await context_.read_database(accounting::check_holders_read);
}

Task<Result<>> RequestGate::check_complete(MethodId method) {
  // The nodes that the ledger waits for may need the first two, and the last one ends the wait.
  if (is_any_of<wire::GetBeaconRequest, wire::PublishNetworkRequest, wire::RecoverPaymentsRequest>(
          method))
    co_return {};
  if (!may_precede_replicas(method) || is_any_of<wire::OpenAccountRequest>(method))
    CO_RETURN_IF_ERROR(co_await checkpoint_import_.wait_until_imported(kRecoveryTimeout));
  const bool needs_payments =
      !is_admin_method(method) || is_any_of<wire::RevokeNodeRequest, wire::TransferRequest>(method);
  if (!needs_payments || !context_.log.has_replica_set()) co_return {};
  co_return co_await recovery_.wait_for_payments(kRecoveryTimeout);
}

}  // namespace larkspur::ledger
