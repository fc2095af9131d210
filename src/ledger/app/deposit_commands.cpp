#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/app/import_command.hpp"

namespace larkspur::ledger_app {
namespace {

struct DepositOptions {
  std::string account;
  std::string amount;
  std::string reference;
  bool undoes_reversal = false;
  bool ignores_absent_nodes = false;
  uint32_t undone_number = 0;
  ImportCommandOptions file;
};

struct ReverseOptions {
  std::string reference;
  uint32_t number = 0;
  std::string account;
  std::string amount;
};

Result<CommandOutput> run_deposit(const AdminOptions& admin, const DepositOptions& options) {
  const bool is_import = !options.file.get_path().empty();
  if (options.ignores_absent_nodes && !options.file.import.is_dry_run) {
    ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
    RETURN_IF_ERROR(client->waive_node_poll(is_import));
  }
  if (is_import) return run_import(admin, options.file);
  if (options.amount.empty() || options.reference.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "give ACCOUNT, AMOUNT and --reference, or --statement FILE, or --csv FILE");
  }
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  ASSIGN_OR_RETURN(const Amount amount, parse_amount(options.amount, client->get_currency()));
  wire::DepositRequest request;
  request.set_account(options.account);
  request.set_amount(amount.value);
  request.set_reference(options.reference);
  request.set_is_repeated(options.file.import.is_repeated);
  request.set_undoes_reversal(options.undoes_reversal);
  request.set_undone_number(options.undone_number);
  ASSIGN_OR_RETURN(const auto response, client->call(request));
  return make_record_output({{"account", response.account()},
                             {"amount", request.amount()},
                             {"reference", request.reference()},
                             {"is_new", response.is_new()},
                             {"balance", response.balance()}},
                            client->get_currency());
}

// A ledger of 0.2.0 ignores the account and amount of a reversal. It also lacks CountLiveNodes.
Result<> check_conditional_reversal_supported(AdminClient& client) {
  wire::CountLiveNodesRequest probe;
  probe.set_is_version_probe(true);
  const auto response = client.call(probe);
  if (response) return {};
  if (response.error().code != ErrorCode::kUnsupportedVersion)
    return std::unexpected(response.error());
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the running ledger is of release 0.2.0, which cannot check --account and "
                    "--amount; restart it with this release");
}

Result<CommandOutput> run_reverse(const AdminOptions& admin, const ReverseOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  wire::ReverseDepositRequest request;
  request.set_reference(options.reference);
  request.set_number(options.number);
  request.set_account(options.account);
  if (!options.amount.empty()) {
    ASSIGN_OR_RETURN(const Amount amount, parse_amount(options.amount, client->get_currency()));
    request.set_amount(amount.value);
  }
  if (!options.account.empty() || !options.amount.empty())
    RETURN_IF_ERROR(check_conditional_reversal_supported(*client));
  ASSIGN_OR_RETURN(const auto response, client->call(request));
  return make_record_output({{"account", response.account()},
                             {"amount", response.amount()},
                             {"reference", request.reference()},
                             {"is_new", response.is_new()},
                             {"balance", response.balance()}},
                            client->get_currency());
}

}  // namespace

void add_deposit_commands(CommandLine& command_line) {
  const auto [command, options] = command_line.add_command(
      "deposit", "Credit an account, or all transfers of a bank's file, each only once",
      "3b6a... 'EUR 50' --reference bank-1042", run_deposit);
  auto* const account = add_account_argument(command, "ACCOUNT", options.account);
  auto* const amount = add_amount_argument(command, options.amount);
  auto* const reference = add_reference_option(command, options.reference);
  auto* const undo = command.add_flag("--undo-reversal", options.undoes_reversal,
                                      "Credit a reversed deposit again");
  command
      .add_option("--number", options.undone_number,
                  "Which reversed deposit, as given to `reverse`")
      ->needs(undo);
  add_repeated_flag(command, options.file.import.is_repeated);
  add_absent_nodes_flag(command, options.ignores_absent_nodes);
  add_import_options(command, options.file, {account, amount, reference, undo});

  const auto reverse = command_line.add_command(
      "reverse", "Take a deposit back; a spent one leaves a negative balance",
      "--reference bank-1042", run_reverse);
  add_reference_option(reverse.command, reverse.options.reference)->required();
  reverse.command.add_option("--number", reverse.options.number,
                             "Which deposit, from 1, if the reference has several");
  add_account_argument(reverse.command, "--account", reverse.options.account);
  reverse.command
      .add_option("--amount", reverse.options.amount,
                  "Reverse the deposit only if it has this amount and --account")
      ->type_name("AMOUNT");
}

}  // namespace larkspur::ledger_app
