#include "apps/ledger/admin_client.hpp"
#include "apps/ledger/commands.hpp"
#include "apps/ledger/formatting.hpp"
#include "ledger/accounting/text.hpp"

namespace larkspur::ledger_app {
namespace {

struct AccountOptions {
  AccountId account;
};

struct ReferenceOptions {
  std::string reference;
};

struct DepositOptions : AccountOptions, ReferenceOptions {
  int64_t amount = 0;
};

Result<CommandOutput> run_deposit(const AdminOptions& admin, const DepositOptions& options) {
  wire::DepositRequest request;
  request.set_account(options.account.to_text());
  request.set_amount(options.amount);
  request.set_reference(options.reference);
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, request));
  return make_record_output({{"account", request.account()},
                             {"amount", request.amount()},
                             {"reference", request.reference()},
                             {"is_new", response.is_new()},
                             {"balance", response.balance()}});
}

Result<CommandOutput> run_reverse(const AdminOptions& admin, const ReferenceOptions& options) {
  wire::ReverseDepositRequest request;
  request.set_reference(options.reference);
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, request));
  return make_record_output({{"account", response.account()},
                             {"amount", response.amount()},
                             {"reference", request.reference()},
                             {"is_new", response.is_new()},
                             {"balance", response.balance()}});
}

template <bool kIsFrozen>
Result<CommandOutput> run_freeze(const AdminOptions& admin, const AccountOptions& options) {
  wire::FreezeAccountRequest request;
  request.set_account(options.account.to_text());
  request.set_is_frozen(kIsFrozen);
  RETURN_IF_ERROR(call_ledger(admin, request));
  return make_record_output({{"account", request.account()}, {"is_frozen", kIsFrozen}});
}

Result<CommandOutput> run_accounts(const AdminOptions& admin, const NoOptions& /*options*/) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  const auto advance = [](auto& request, const auto& item) {
    request.set_after_account(item.account());
  };
  ASSIGN_OR_RETURN(const auto items, client->list_items(wire::ListAccountsRequest(), advance));
  Json rows = Json::array();
  for (const wire::AccountSummary& item : items) {
    rows.push_back({{"account", item.account()},
                    {"balance", item.balance()},
                    {"unpaid_earnings", item.unpaid_earnings()},
                    {"is_frozen", item.is_frozen()}});
  }
  return make_table_output("accounts", rows);
}

void add_account_argument(AddedCommand<AccountOptions> added) {
  add_parsed_option(added.command, "ACCOUNT", added.options.account, AccountId::from_text,
                    "The account, as `larkspur wallet balance` prints it")
      ->required();
}

void add_reference_option(AddedCommand<ReferenceOptions> added) {
  const auto parse_reference = [](std::string_view text) -> Result<std::string> {
    RETURN_IF_ERROR(accounting::validate_text(trim_text(text), "the reference"));
    return std::string(trim_text(text));
  };
  add_parsed_option(added.command, "--reference", added.options.reference, parse_reference,
                    "The deposit's unique id, such as that of the bank transfer")
      ->type_name("ID")
      ->required();
}

}  // namespace

void add_account_commands(CommandLine& command_line) {
  const auto [command, options] =
      command_line.add_command("deposit", "Credit an account, once per reference",
                               "3b6a... 5000000 --reference bank-1042", run_deposit);
  add_account_argument({command, options});
  add_integer_option(command, "AMOUNT", options.amount, "In the smallest unit")->required();
  add_reference_option({command, options});
  add_reference_option(command_line.add_command(
      "reverse", "Take a deposit back; a spent one leaves a negative balance",
      "--reference bank-1042", run_reverse));
  add_account_argument(command_line.add_command("freeze", "Stop an account's payments and payouts",
                                                "3b6a...", run_freeze<true>));
  add_account_argument(command_line.add_command(
      "unfreeze", "Allow an account's payments and payouts again", "3b6a...", run_freeze<false>));
  command_line.add_command("accounts", "List the accounts", "--json", run_accounts);
}

}  // namespace larkspur::ledger_app
