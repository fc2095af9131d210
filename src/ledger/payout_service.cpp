#include "ledger/payout_service.hpp"

#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/payouts.hpp"
#include "ledger/accounting/unfinished_payouts.hpp"
#include "ledger/command.hpp"

namespace larkspur::ledger {
namespace {

// The commands of release 0.4.0 confirm no export.
Result<wire::RecordPayoutResponse> start_payout(sql::Connection& connection,
                                                const wire::RecordPayoutRequest& request,
                                                const Currency& currency, int64_t unix_time_s,
                                                bool confirms_export) {
  ASSIGN_OR_RETURN(auto response,
                   accounting::record_payout(connection, request, currency, unix_time_s));
  const int64_t number = response.payout().number();
  if (response.is_new() && number > 0)
    RETURN_IF_ERROR(accounting::add_unfinished_payout(connection, number));
  if (!confirms_export) RETURN_IF_ERROR(accounting::mark_payout_exported(connection, number));
  return response;
}

}  // namespace

PayoutService::PayoutService(const Context& context, RpcServer& server, NodePoll& node_poll,
                             NetworkPublisher& publisher)
    : context_(context), node_poll_(node_poll), publisher_(publisher) {
  server.add_method(this, &PayoutService::record_payout);
  server.add_method(this, &PayoutService::confirm_export);
}

Task<Result<wire::RecordPayoutResponse>> PayoutService::record_payout(
    const wire::RecordPayoutRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto known, co_await context_.read_database(accounting::find_payout,
                                                                        request.reference()));
  if (!known) CO_RETURN_IF_ERROR(co_await check_new_payout(request.ignores_absent_nodes()));
  const bool confirms_export = identify_command(context_, incoming).request_hash.has_value();
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await write_command(context_, incoming, start_payout, request,
                                             context_.get_parameters().currency,
                                             context_.get_unix_seconds(), confirms_export));
  CO_RETURN_IF_ERROR(co_await announce_payout(response.payout(), request.ignores_absent_nodes()));
  co_return response;
}

Task<Result<wire::ConfirmPayoutExportResponse>> PayoutService::confirm_export(
    const wire::ConfirmPayoutExportRequest& request, IncomingRequest& /*incoming*/) {
  CO_RETURN_IF_ERROR(
      co_await context_.write_database(accounting::mark_payout_exported, request.number()));
  co_return wire::ConfirmPayoutExportResponse();
}

Task<Result<>> PayoutService::check_new_payout(bool ignores_absent_nodes) {
  CO_RETURN_IF_ERROR(co_await context_.read_database(accounting::check_payouts_allowed));
  const Result<> poll = co_await node_poll_.poll_majority();
  // It freezes the payouts if a node has told of one that the database lacks.
  CO_RETURN_IF_ERROR(co_await publisher_.synchronize_with_database());
  CO_RETURN_IF_ERROR(co_await context_.read_database(accounting::check_payouts_allowed));
  if (ignores_absent_nodes)
    co_return co_await context_.write_unlogged(accounting::waive_checkpoint_holders);
  CO_RETURN_IF_ERROR(poll);
  co_return co_await context_.read_database(accounting::check_holders_read);
}

Task<Result<>> PayoutService::announce_payout(wire::Payout payout, bool ignores_absent_nodes) {
  const int64_t number = payout.number();
  CO_ASSIGN_OR_RETURN(const bool is_due,
                      co_await context_.read_database(accounting::needs_announcement, number));
  if (!is_due) co_return {};
  CO_ASSIGN_OR_RETURN(const bool has_nodes, co_await node_poll_.has_nodes());
  if (has_nodes) {
    CO_RETURN_IF_ERROR(co_await publisher_.publish_payout(payout));
    const Result<> poll = co_await node_poll_.poll_majority();
    if (!ignores_absent_nodes) CO_RETURN_IF_ERROR(poll);
  }
  co_return co_await context_.write_database(accounting::mark_payout_announced, number);
}

}  // namespace larkspur::ledger
