#include "ledger/catch_up_gate.hpp"

#include "ledger/accounting/checkpoints.hpp"
#include "rpc/admin_rpc.hpp"
#include "rpc/catalog_rpc.hpp"
#include "rpc/ledger_rpc.hpp"

namespace larkspur::ledger {
namespace {

// With the wait for the witnesses, shorter than the timeout of a caller's attempt.
constexpr Duration kRecoveryTimeout = 3s;

template <typename... Requests>
bool is_any_of(MethodId method) {
  return ((method == Rpc<Requests>::kMethod) || ...);
}

// Nodes and readers need these, and an old answer tells them no less than none.
bool is_always_served(MethodId method) {
  return is_any_of<wire::GetBeaconRequest, wire::ExchangeNetworkFileRequest,
                   wire::ListRevocationsRequest, wire::GetEarningsRequest,
                   wire::CountLiveNodesRequest>(method);
}

bool needs_recovered_books(MethodId method) {
  return method < kFirstAdminMethod ||
         is_any_of<wire::RevokeNodeRequest, wire::TransferRequest>(method);
}

// An import compares its rows with the manual deposits, which old books lack until their replay.
bool needs_replayed_changes(MethodId method) {
  return is_any_of<wire::ImportDepositsRequest>(method);
}

// Registration, and other bookkeeping that spends no balance, work without any node.
bool needs_confirmed_books(MethodId method) {
  return (needs_recovered_books(method) && !is_any_of<wire::RegisterNodeRequest>(method)) ||
         needs_replayed_changes(method) ||
         is_any_of<wire::RecordPayoutRequest, wire::PreviewPayoutRequest,
                   wire::FinishRestoreRequest>(method);
}

// A payout cannot be undone, so no rollback may hide it.
bool needs_quorum(MethodId method) { return is_any_of<wire::RecordPayoutRequest>(method); }

// Returns whether an account asks for a change. It needs running nodes for that anyway, and a
// rollback of a change that no node has seen would go unnoticed.
bool needs_witness(const IncomingRequest& request) {
  if (is_any_of<wire::PayRequest>(request.method)) {
    const auto payment = parse_message<wire::PayRequest>(request.body);
    return payment && std::ranges::any_of(payment->chunks(), &wire::ChunkPayment::quotes_size);
  }
  if (is_any_of<wire::SyncCatalogRequest>(request.method)) {
    const auto sync = parse_message<wire::SyncCatalogRequest>(request.body);
    return sync && !sync->values().empty();
  }
  return is_any_of<wire::PutEntryRequest, wire::RotateKeyRequest>(request.method);
}

bool accepts_unknown_state(const IncomingRequest& request) {
  if (!is_any_of<wire::OpenAccountRequest>(request.method)) return false;
  const auto body = parse_message<wire::OpenAccountRequest>(request.body);
  return body && body->accepts_unknown_state();
}

bool may_have_changed_books(const IncomingRequest& request, const Message& response) {
  if (is_any_of<wire::PayRequest>(request.method)) {
    const auto payment = parse_message<wire::PayResponse>(response.body);
    return !payment || std::ranges::any_of(payment->results(), &wire::PaymentResult::is_charged);
  }
  if (request.method < kFirstAdminMethod)
    return is_any_of<wire::RegisterNodeRequest, wire::ReportDepartureRequest>(request.method) ||
           needs_witness(request);
  return !is_any_of<wire::ListInvitationsRequest, wire::ListNodesRequest, wire::ListAccountsRequest,
                    wire::ListPayoutItemsRequest, wire::PreviewPayoutRequest,
                    wire::CheckBooksRequest, wire::GetLedgerStatusRequest, wire::ListAtRiskRequest>(
      request.method);
}

// The quorum of a new payout can reveal that another copy of the books has made one too. A
// repetition of the last payout may follow an attempt that was not confirmed.
Result<> check_payout_exclusive(sql::Connection& connection, const std::string& response_body) {
  ASSIGN_OR_RETURN(const auto response, parse_message<wire::RecordPayoutResponse>(response_body));
  ASSIGN_OR_RETURN(const auto state, accounting::get_restore_state(connection));
  if (state == accounting::RestoreState::kNone) return {};
  ASSIGN_OR_RETURN(const int64_t last_number,
                   connection.query_integer("SELECT MAX(number) FROM payouts"));
  if (!response.is_new() && std::cmp_less(response.payout().number(), last_number)) return {};
  return make_error(
      ErrorCode::kPermissionDenied,
      "payout '{}' is recorded, but the books are restored or another copy of them has been "
      "changed, which may have paid the same earnings; keep only one copy, run "
      "`larkspur-ledger reconcile` there, and send only its payout",
      response.payout().reference());
}

}  // namespace

Task<Result<Message>> CatchUpGate::handle_request(IncomingRequest& request) {
  const MethodId method = request.method;
  if (is_always_served(method)) co_return co_await inner_.handle_request(request);
  const bool needs_answer = needs_witness(request);
  CO_RETURN_IF_ERROR(co_await witnesses_.compare_books(needs_answer));
  // Even without quotes, a payment returns the proofs of an earlier one that was not confirmed.
  if (needs_answer || is_any_of<wire::PayRequest>(method))
    CO_RETURN_IF_ERROR(witnesses_.check_exclusive());
  const Result<> check = co_await check_current(method);
  const bool is_state_unknown = !check && accepts_unknown_state(request);
  if (!check && !is_state_unknown && !co_await may_precede_nodes(method))
    co_return std::unexpected(check.error());
  CO_ASSIGN_OR_RETURN(Message response, co_await inner_.handle_request(request));
  if (is_state_unknown) {
    wire::OpenAccountResponse unknown;
    unknown.set_is_state_unknown(true);
    response.body = unknown.SerializeAsString();
  }
  if (may_have_changed_books(request, response)) {
    CO_RETURN_IF_ERROR(co_await witnesses_.store_checkpoint(needs_answer));
    if (needs_quorum(method)) {
      CO_RETURN_IF_ERROR(co_await witnesses_.check_quorum());
      CO_RETURN_IF_ERROR(co_await context_.read_books(check_payout_exclusive, response.body));
    }
    if (check && needs_recovered_books(method)) CO_RETURN_IF_ERROR(co_await check_recovered());
  }
  co_return response;
}

Task<Result<>> CatchUpGate::check_current(MethodId method) {
  if (needs_confirmed_books(method)) CO_RETURN_IF_ERROR(co_await witnesses_.check_confirmed());
  if (needs_quorum(method)) CO_RETURN_IF_ERROR(co_await witnesses_.check_quorum());
  if (needs_replayed_changes(method)) CO_RETURN_IF_ERROR(co_await witnesses_.check_replayed());
  if (needs_recovered_books(method) && !co_await check_recovered()) {
    co_await recovery_.wait_for_attempt(kRecoveryTimeout);
    CO_RETURN_IF_ERROR(co_await check_recovered());
  }

  co_return {};
}

Task<bool> CatchUpGate::may_precede_nodes(MethodId method) {
  if (!is_any_of<wire::OpenAccountRequest, wire::RegisterNodeRequest, wire::TransferRequest>(
          method) ||
      !recovery_.has_found_no_node())
    co_return false;
  const auto has_witnesses = co_await context_.read_books(accounting::has_witnesses);
  co_return !has_witnesses.value_or(true);
}

Task<Result<>> CatchUpGate::check_recovered() {
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_books(accounting::get_restore_state));
  if (state != accounting::RestoreState::kRestored) co_return {};
  co_return make_error(
      ErrorCode::kUnavailable,
      "the ledger's books are a backup or an old copy, and are still catching up from the nodes{}",
      recovery_.describe_failure());
}

}  // namespace larkspur::ledger
