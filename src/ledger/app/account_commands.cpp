#include "common/protocol/payment_code.hpp"
#include "ledger/accounting/text.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/bank_import/csv_table.hpp"

namespace larkspur::ledger_app {
namespace {

struct AccountOptions {
  std::string account;
};

struct FreezeOptions : AccountOptions {
  std::optional<std::string> new_key;
};

struct LabelOptions : AccountOptions {
  std::string label;
};

struct TransferOptions {
  std::string source_account;
  std::string destination_account;
  std::string amount;
  std::string reference;
  bool is_repeated = false;
  bool ignores_absent_nodes = false;
};

struct ListOptions {
  bool prints_csv = false;
};

template <bool kIsFrozen>
Result<CommandOutput> run_freeze(const AdminOptions& admin, const FreezeOptions& options) {
  wire::FreezeAccountRequest request;
  request.set_account(options.account);
  request.set_is_frozen(kIsFrozen);
  if (options.new_key) {
    ASSIGN_OR_RETURN(const AccountId new_key, AccountId::from_text(*options.new_key));
    request.set_new_key(new_key.to_text());
  }
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, request));
  return make_record_output({{"account", response.account()}, {"is_frozen", kIsFrozen}});
}

Result<CommandOutput> run_label(const AdminOptions& admin, const LabelOptions& options) {
  wire::LabelAccountRequest request;
  request.set_account(options.account);
  request.set_label(std::string(trim_text(options.label)));
  RETURN_IF_ERROR(accounting::validate_text(request.label(), "the label"));
  ASSIGN_OR_RETURN(const auto response, call_ledger(admin, request));
  return make_record_output({{"account", response.account()}, {"label", request.label()}});
}

Result<CommandOutput> run_transfer(const AdminOptions& admin, const TransferOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  ASSIGN_OR_RETURN(const Amount amount, parse_amount(options.amount, client->get_currency()));
  if (options.ignores_absent_nodes) RETURN_IF_ERROR(client->waive_node_poll());
  wire::TransferRequest request;
  request.set_is_repeated(options.is_repeated);
  request.set_source_account(options.source_account);
  request.set_destination_account(options.destination_account);
  request.set_amount(amount.value);
  request.set_reference(options.reference);
  ASSIGN_OR_RETURN(const auto response, client->call(request));
  return make_record_output({{"source_account", response.source().account()},
                             {"destination_account", response.destination().account()},
                             {"amount", amount.value},
                             {"reference", options.reference},
                             {"is_new", response.is_new()},
                             {"source_balance", response.source().balance()},
                             {"destination_balance", response.destination().balance()}},
                            client->get_currency());
}

Result<CommandOutput> run_accounts(const AdminOptions& admin, const ListOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  ASSIGN_OR_RETURN(const auto items, client->list_accounts());
  Json rows = Json::array();
  std::string csv = "account,balance,unpaid_earnings,is_frozen,payment_code,label\n";
  for (const wire::AccountSummary& item : items) {
    ASSIGN_OR_RETURN(const AccountId id, AccountId::from_text(item.account()));
    rows.push_back({{"account", item.account()},
                    {"balance", item.balance()},
                    {"unpaid_earnings", item.unpaid_earnings()},
                    {"is_frozen", item.is_frozen()},
                    {"payment_code", format_payment_code(id)},
                    {"label", item.label()}});
    csv += fmt::format("{},{},{},{},{},{}\n", item.account(), item.balance(),
                       item.unpaid_earnings(), item.is_frozen(), format_payment_code(id),
                       bank_import::format_text_cell(item.label()));
  }
  CommandOutput output = make_table_output("accounts", rows, client->get_currency());
  if (options.prints_csv) output.text = csv;
  return output;
}

void add_transfer_command(CommandLine& command_line) {
  const auto [command, options] = command_line.add_command(
      "transfer", "Move money from one account to another, once per reference",
      "3b6a... 91c0... 'EUR 20' --reference gift-7", run_transfer);
  add_account_argument(command, "FROM", options.source_account)->required();
  add_account_argument(command, "TO", options.destination_account)->required();
  add_amount_argument(command, options.amount)->required();
  add_reference_option(command, options.reference)->required();
  add_repeated_flag(command, options.is_repeated);
  add_absent_nodes_flag(command, options.ignores_absent_nodes);
}

}  // namespace

void add_account_commands(CommandLine& command_line) {
  const auto require_account = [](auto added) {
    add_account_argument(added.command, "ACCOUNT", added.options.account)->required();
    return added;
  };
  add_transfer_command(command_line);
  require_account(command_line.add_command("freeze", "Stop an account's payments and payouts",
                                           "3b6a...", run_freeze<true>));
  const auto unfreeze = require_account(command_line.add_command(
      "unfreeze", "Allow an account's payments and payouts again", "3b6a...", run_freeze<false>));
  unfreeze.command
      .add_option(
          "--key", unfreeze.options.new_key,
          "Also disable all its secrets but the one for which `larkspur key rotate` has named KEY")
      ->type_name("KEY");
  const auto label = require_account(
      command_line.add_command("label", "Name an account's owner in lists and payouts",
                               "3b6a... 'Harbour Films'", run_label));
  label.command.add_option("LABEL", label.options.label, "Any text; '' removes it")->required();
  const auto list =
      command_line.add_command("accounts", "List the accounts", "--json", run_accounts);
  list.command.add_flag("--csv", list.options.prints_csv, "Print CSV, for a spreadsheet");
}

}  // namespace larkspur::ledger_app
