#include "ledger/services/account_service.hpp"

#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/restore.hpp"
#include "ledger/accounting/wallet.hpp"
#include "ledger/services/command.hpp"

namespace larkspur::ledger {
namespace {

auto read_actor(const Context& context, const auto& request, const IncomingRequest& incoming) {
  return context.read_database(accounting::resolve_actor,
                               accounting::Credential::from_request(incoming.peer_key, request));
}

}  // namespace

AccountService::AccountService(const Context& context, RpcServer& server)
    : context_(context), new_accounts_(context), transfers_(context) {
  server.add_method(this, &AccountService::open_account);
  server.add_method(this, &AccountService::list_history);
  server.add_method(this, &AccountService::put_entry);
  server.add_method(this, &AccountService::list_entries);
  server.add_method(this, &AccountService::transfer_funds);
  server.add_method(this, &AccountService::list_statement);
}

Task<Result<wire::OpenAccountResponse>> AccountService::open_account(
    const wire::OpenAccountRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto actor, co_await read_actor(context_, request, incoming));
  const std::string name = actor.account.to_text();
  CO_ASSIGN_OR_RETURN(const auto account,
                      co_await context_.read_database(accounting::find_account, name));
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_database(accounting::get_restore_state));
  wire::OpenAccountResponse response;
  response.set_is_restore_pending(state != accounting::RestoreState::kNone);
  if (actor.budget) {
    CO_ASSIGN_OR_RETURN(const auto remainder,
                        co_await context_.read_database(accounting::get_remaining_budget, actor));
    response.set_remaining_budget(remainder->value);
  }
  if (account) {
    response.set_balance(account->balance.value);
    response.set_is_frozen(account->is_frozen);
  } else {
    CO_RETURN_IF_ERROR(new_accounts_.admit_request(incoming.peer_endpoint.address));
    CO_RETURN_IF_ERROR(co_await context_.write_database(accounting::create_account, name));
  }
  co_return response;
}

Task<Result<wire::ListHistoryResponse>> AccountService::list_history(
    const wire::ListHistoryRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto actor, co_await read_actor(context_, request, incoming));
  CO_RETURN_IF_ERROR(actor.check_role(wire::TEAM_ROLE_OWNER, "the history"));
  co_return co_await context_.read_database(accounting::list_history, actor.account.to_text(),
                                            request);
}

Task<Result<wire::PutEntryResponse>> AccountService::put_entry(const wire::PutEntryRequest& request,
                                                               IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto actor, co_await read_actor(context_, request, incoming));
  // An entry can block uploads, and no release that knows teams writes one.
  if (actor.is_team()) co_return make_error(ErrorCode::kPermissionDenied, "a team has no entries");
  co_return co_await context_.write_database(accounting::put_entry, actor.account.to_text(),
                                             request, context_.get_parameters().price_floor);
}

Task<Result<wire::ListEntriesResponse>> AccountService::list_entries(
    const wire::ListEntriesRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto actor, co_await read_actor(context_, request, incoming));
  co_return co_await context_.read_database(accounting::list_entries, actor.account.to_text(),
                                            request);
}

Task<Result<wire::TransferFundsResponse>> AccountService::transfer_funds(
    const wire::TransferFundsRequest& request, IncomingRequest& incoming) {
  CO_RETURN_IF_ERROR(transfers_.admit_request(incoming.peer_endpoint.address));
  co_return co_await write_command(context_, incoming, accounting::transfer_funds,
                                   accounting::Credential::from_request(incoming.peer_key, request),
                                   request, context_.get_unix_seconds(),
                                   context_.get_parameters().price_floor);
}

Task<Result<wire::ListStatementResponse>> AccountService::list_statement(
    const wire::ListStatementRequest& request, IncomingRequest& incoming) {
  co_return co_await context_.read_database(
      accounting::list_statement, accounting::Credential::from_request(incoming.peer_key, request),
      request);
}

}  // namespace larkspur::ledger
