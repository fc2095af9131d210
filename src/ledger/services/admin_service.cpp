#include "ledger/services/admin_service.hpp"

#include "common/core/async.hpp"
#include "ledger/accounting/admin_keys.hpp"
#include "ledger/accounting/deposits.hpp"
#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/paged_check.hpp"
#include "ledger/accounting/payouts.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/sanctions.hpp"
#include "ledger/accounting/status.hpp"
#include "ledger/services/chunk_health.hpp"
#include "ledger/services/command.hpp"
#include "ledger/services/replica_admin_service.hpp"
#include "ledger/sql/damage.hpp"

namespace larkspur::ledger {
namespace {

// Shorter than the timeout of the administrator's call.
constexpr Duration kDeliveryTimeout = 3s;

Task<Result<>> deliver_certificate(NodeRegistry& registry, Census& census, NodeId id) {
  const auto find_record = [&] {
    const SnapshotPtr snapshot = census.get_snapshot();
    return snapshot ? snapshot->find_record(id) : nullptr;
  };
  if (!find_record()) CO_RETURN_IF_ERROR(co_await census.get_latest_result());
  if (RecordPtr record = find_record())
    co_return co_await registry.exchange_certificate(std::move(record));
  co_return make_error(ErrorCode::kUnavailable, "node {} is offline", id.to_hex());
}

// Returns an empty text unless the node is a log replica.
Task<Result<std::string>> find_replica_address(const Context& context, NodeId id) {
  CO_ASSIGN_OR_RETURN(const auto nodes, co_await context.read_database(
                                            accounting::find_registrations, std::vector{id}));
  const ledger_log::WriterStatus log = context.log.get_writer().get_status();
  for (const ledger_log::ReplicaStatus& member : log.replicas) {
    if (!nodes.empty() && member.replica.key == nodes.front().key)
      co_return member.replica.address.to_text();
  }
  co_return "";
}

// Another process may have revoked a node whose copies the check has counted.
Result<wire::RevokeNodeResponse> revoke_checked_node(sql::Connection& connection,
                                                     const wire::RevokeNodeRequest& request,
                                                     int64_t expected_revocation_count) {
  ASSIGN_OR_RETURN(const int64_t revocation_count, accounting::count_revocations(connection));
  if (!request.is_forced() && revocation_count != expected_revocation_count)
    return make_busy_error("another node was revoked during the check");
  return accounting::revoke_node(connection, request);
}

// Only the administrator, who can also end a freeze, may rescue a frozen account's balance.
Result<wire::TransferResponse> record_permitted_transfer(sql::Connection& connection,
                                                         const wire::TransferRequest& request,
                                                         const PublicKey& caller,
                                                         int64_t unix_time_s) {
  ASSIGN_OR_RETURN(auto response, accounting::record_transfer(connection, request, unix_time_s));
  ASSIGN_OR_RETURN(const auto issued_key, accounting::find_admin_key(connection, caller));
  if (!issued_key || !response.is_new() || !response.source().is_frozen()) return response;
  return make_error(ErrorCode::kAccountFrozen,
                    "account {} is frozen, so only the administrator can transfer from it",
                    response.source().account());
}

}  // namespace

template <typename Request, auto function>
Task<Result<ResponseOf<Request>>> AdminService::serve_read(const Request& request,
                                                           IncomingRequest& /*incoming*/) {
  if constexpr (std::invocable<decltype(function), sql::Connection&, Request>) {
    return context_.read_database(function, request);
  } else {
    return context_.read_database(function, request, context_.get_parameters().currency);
  }
}

template <typename Request, auto function>
Task<Result<ResponseOf<Request>>> AdminService::serve_write(const Request& request,
                                                            IncomingRequest& incoming) {
  if constexpr (std::invocable<decltype(function), sql::Connection&, Request>) {
    return write_command(context_, incoming, function, request);
  } else {
    return write_command(context_, incoming, function, request, context_.get_unix_seconds());
  }
}

AdminService::AdminService(const Context& context, RpcServer& server, NodeRegistry& registry,
                           Census& census, PaymentRecovery& recovery, NodePoll& node_poll)
    : context_(context),
      registry_(registry),
      census_(census),
      recovery_(recovery),
      node_poll_(node_poll) {
  using Self = AdminService;
  const auto add_methods = [&](auto... methods) { (server.add_method(this, methods), ...); };
  add_methods(&Self::serve_read<wire::ListInvitationsRequest, accounting::list_invitations>,
              &Self::serve_read<wire::ListNodesRequest, accounting::list_nodes>,
              &Self::serve_read<wire::ListAccountsRequest, accounting::list_accounts>,
              &Self::serve_read<wire::ListPayoutItemsRequest, accounting::list_payout_items>,
              &Self::serve_write<wire::CreateInvitationsRequest, accounting::create_invitations>,
              &Self::serve_write<wire::RevokeInvitationRequest, accounting::revoke_invitation>,
              &Self::serve_write<wire::DepositRequest, accounting::record_deposit>,
              &Self::serve_write<wire::ReverseDepositRequest, accounting::reverse_deposit>,
              &Self::serve_write<wire::FreezeAccountRequest, accounting::freeze_account>,
              &Self::serve_write<wire::ImportPayoutRequest, accounting::import_payout>,
              &Self::serve_read<wire::PreviewPayoutRequest, accounting::preview_payout>,
              &Self::serve_write<wire::ImportDepositsRequest, accounting::import_deposits>,
              &Self::serve_write<wire::LabelAccountRequest, accounting::label_account>,
              &Self::transfer_amount, &Self::set_payout_account, &Self::list_at_risk,
              &Self::revoke_node, &Self::run_recovery, &Self::finish_restore, &Self::check_accounts,
              &Self::get_status);
}

Task<Result<wire::TransferResponse>> AdminService::transfer_amount(
    const wire::TransferRequest& request, IncomingRequest& incoming) {
  return write_command(context_, incoming, record_permitted_transfer, request, incoming.peer_key,
                       context_.get_unix_seconds());
}

Task<Result<wire::RevokeNodeResponse>> AdminService::revoke_node(
    const wire::RevokeNodeRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto id, parse_id<NodeId>(request.node_id(), "node_id"));
  const Semaphore::Permit lock = co_await revocation_mutex_.acquire();
  int64_t revocation_count = 0;
  CO_ASSIGN_OR_RETURN(const std::string replica_address,
                      co_await find_replica_address(context_, id));
  if (!request.is_forced() && !replica_address.empty()) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "node {} is a log replica; first run `larkspur-ledger replica remove {}`",
                         id.to_hex(), replica_address);
  }
  if (!request.is_forced()) {
    CO_ASSIGN_OR_RETURN(revocation_count, co_await last_copies_.check_node(id));
  }
  CO_ASSIGN_OR_RETURN(auto response, co_await write_command(context_, incoming, revoke_checked_node,
                                                            request, revocation_count));
  CO_RETURN_IF_ERROR(co_await registry_.load_revocations());
  response.set_replica_address(replica_address);
  co_return response;
}

Task<Result<wire::SetPayoutAccountResponse>> AdminService::set_payout_account(
    const wire::SetPayoutAccountRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto id, parse_id<NodeId>(request.node_id(), "node_id"));
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await write_command(context_, incoming, accounting::set_payout_account,
                                             request, context_.get_unix_seconds()));
  const Result<> delivery = co_await run_with_timeout(context_.loop, kDeliveryTimeout,
                                                      deliver_certificate(registry_, census_, id));
  response.set_is_stored_on_node(delivery.has_value());
  co_return response;
}

Task<Result<wire::RecoverPaymentsResponse>> AdminService::run_recovery(
    const wire::RecoverPaymentsRequest& request, IncomingRequest& /*incoming*/) {
  return recovery_.recover_payments(request.ignores_absent_nodes());
}

Task<Result<wire::FinishRestoreResponse>> AdminService::finish_restore(
    const wire::FinishRestoreRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_database(accounting::get_restore_state));
  // From now on an older database, which polls a majority too, can make no payout.
  if (state == accounting::RestoreState::kPaymentsRecovered &&
      context_.log.get_writer().get_status().forced_term > 0 && !node_poll_.is_waived_for_restore())
    CO_RETURN_IF_ERROR(co_await node_poll_.poll_majority());
  // A transaction of its own, which a refusal does not roll back.
  CO_RETURN_IF_ERROR(
      co_await context_.write_database(accounting::expect_payout, request.last_payout_reference()));
  co_return co_await write_command(context_, incoming, accounting::finish_restore, request,
                                   context_.get_unix_seconds());
}

Task<Result<wire::CheckBooksResponse>> AdminService::check_accounts(
    const wire::CheckBooksRequest& request, IncomingRequest& /*incoming*/) {
  return context_.log.get_queue().scan([request](sql::Connection& connection) {
    return sql::expose_damage(request.is_paged() ? accounting::check_page(connection, request)
                                                 : accounting::check_accounts(connection));
  });
}

Task<Result<wire::GetLedgerStatusResponse>> AdminService::get_status(
    const wire::GetLedgerStatusRequest& /*request*/, IncomingRequest& /*incoming*/) {
  wire::GetLedgerStatusResponse response;
  if (const auto census = co_await census_.get_latest_result()) {
    *response.mutable_census() = *census;
  } else {
    response.set_census_error(census.error().message);
  }
  CO_ASSIGN_OR_RETURN(
      *response.mutable_books(),
      co_await context_.read_database(accounting::get_status, context_.get_unix_seconds()));
  *response.mutable_log() = get_log_status(context_.log.get_writer());
  co_return response;
}

Task<Result<wire::ListAtRiskResponse>> AdminService::list_at_risk(
    const wire::ListAtRiskRequest& request, IncomingRequest& /*incoming*/) {
  if (request.awaits_census() || !census_.get_snapshot()) {
    CO_RETURN_IF_ERROR(co_await census_.get_fresh_result());
  }
  co_return co_await list_chunks_at_risk(context_, census_.get_snapshot(), request);
}

}  // namespace larkspur::ledger
