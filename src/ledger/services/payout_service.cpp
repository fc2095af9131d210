#include "ledger/services/payout_service.hpp"

#include "common/core/async.hpp"
#include "common/core/backoff.hpp"
#include "ledger/accounting/checkpoints.hpp"
#include "ledger/accounting/payouts.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/unfinished_payouts.hpp"
#include "ledger/services/command.hpp"
#include "ledger/services/forced_set.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kAnnouncementInterval = 1min;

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
  Result<> announcement =
      co_await announce_payout(response.payout(), request.ignores_absent_nodes());
  if (!announcement) {
    announcement.error().message =
        fmt::format("payout '{}' is recorded but not exported, so repeat its reference: {}",
                    response.payout().reference(), announcement.error().message);
  }
  CO_RETURN_IF_ERROR(announcement);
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
  if (has_nodes) CO_RETURN_IF_ERROR(co_await publish_to_nodes(payout, ignores_absent_nodes));
  co_return co_await context_.write_database(accounting::mark_payout_announced, number);
}

Task<Result<>> PayoutService::publish_to_nodes(wire::Payout payout, bool ignores_absent_nodes) {
  // The new file replaces any that this process has not seen, such as that of a force.
  Result<> poll = co_await node_poll_.poll_majority();
  if (!ignores_absent_nodes) CO_RETURN_IF_ERROR(poll);
  CO_RETURN_IF_ERROR(co_await publisher_.publish_payout(payout));
  poll = co_await node_poll_.poll_majority();
  // A force since the first poll ends this database's term, so the payout is never confirmed.
  CO_RETURN_IF_ERROR(co_await publisher_.publish_forced_set());
  co_return ignores_absent_nodes ? Result<>() : poll;
}

Task<> PayoutService::announce_earlier_payouts() {
  Backoff backoff(250ms, kAnnouncementInterval);
  while (true) {
    const Result<> result = co_await announce_last_payout();
    if (result) backoff.reset();
    co_await sleep_for(context_.loop, result ? kAnnouncementInterval : backoff.take_delay());
  }
}

Task<Result<>> PayoutService::announce_last_payout() {
  CO_RETURN_IF_ERROR(co_await publisher_.wait_until_current());
  CO_ASSIGN_OR_RETURN(const wire::Payout payout,
                      co_await context_.read_database(accounting::get_last_payout));
  if (states_payout(context_.network, payout.number())) co_return {};
  CO_ASSIGN_OR_RETURN(
      const bool is_unfinished,
      co_await context_.read_database(accounting::needs_announcement, payout.number()));
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_database(accounting::get_restore_state));
  CO_ASSIGN_OR_RETURN(const bool has_nodes, co_await node_poll_.has_nodes());
  // Its own command announces an unfinished one.
  if (is_unfinished || state != accounting::RestoreState::kNone || !has_nodes) co_return {};
  co_return co_await publish_to_nodes(payout, false);
}

}  // namespace larkspur::ledger
