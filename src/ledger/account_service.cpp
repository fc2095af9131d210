#include "ledger/account_service.hpp"

#include "ledger/accounting/account_keys.hpp"
#include "ledger/accounting/journal.hpp"
#include "ledger/accounting/restore.hpp"

namespace larkspur::ledger {
namespace {

Task<Result<std::string>> read_account_name(const Context& context,
                                            const IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto caller, co_await context.read_database(accounting::resolve_caller,
                                                                        incoming.peer_key));
  co_return caller.account.to_text();
}

}  // namespace

AccountService::AccountService(const Context& context, RpcServer& server)
    : context_(context), new_accounts_(context) {
  server.add_method(this, &AccountService::open_account);
  server.add_method(this, &AccountService::list_history);
  server.add_method(this, &AccountService::put_entry);
  server.add_method(this, &AccountService::list_entries);
}

Task<Result<wire::OpenAccountResponse>> AccountService::open_account(
    const wire::OpenAccountRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const auto owner,
                      co_await context_.read_database(accounting::resolve_owner, incoming.peer_key,
                                                      request.is_rotated_key()));
  const std::string name = owner.account.to_text();
  CO_ASSIGN_OR_RETURN(const auto account,
                      co_await context_.read_database(accounting::find_account, name));
  CO_ASSIGN_OR_RETURN(const auto state,
                      co_await context_.read_database(accounting::get_restore_state));
  wire::OpenAccountResponse response;
  response.set_is_restore_pending(state != accounting::RestoreState::kNone);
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
  CO_ASSIGN_OR_RETURN(const std::string name, co_await read_account_name(context_, incoming));
  co_return co_await context_.read_database(accounting::list_history, name, request);
}

Task<Result<wire::PutEntryResponse>> AccountService::put_entry(const wire::PutEntryRequest& request,
                                                               IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const std::string name, co_await read_account_name(context_, incoming));
  co_return co_await context_.write_database(accounting::put_entry, name, request,
                                             context_.get_parameters().price_floor);
}

Task<Result<wire::ListEntriesResponse>> AccountService::list_entries(
    const wire::ListEntriesRequest& request, IncomingRequest& incoming) {
  CO_ASSIGN_OR_RETURN(const std::string name, co_await read_account_name(context_, incoming));
  co_return co_await context_.read_database(accounting::list_entries, name, request);
}

}  // namespace larkspur::ledger
