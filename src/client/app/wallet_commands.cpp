#include "client/app/wallet_commands.hpp"

#include "client/account_api/statement.hpp"
#include "client/app/account_commands.hpp"
#include "common/cli/options.hpp"

namespace larkspur::client_app {
namespace {

struct Arguments {
  std::string account;
  std::string amount;
  std::string reference;
  std::string since;
  std::string until;
  std::string grouping;
  bool is_csv = false;
};

Task<Result<>> run_transfer(CommandContext& context, Arguments arguments) {
  Job& job = context.job;
  CO_ASSIGN_OR_RETURN(const Amount amount,
                      parse_amount(arguments.amount, job.get_network().parameters.currency));
  CO_ASSIGN_OR_RETURN(const auto transfer,
                      co_await transfer_funds(job, arguments.account, amount, arguments.reference));
  context.report.get_output() = {
      {{"account", transfer.destination()},
       {"amount", amount.value},
       {"balance", transfer.balance()},
       {"is_new", transfer.is_new()}},
      fmt::format("{} {} to {}.\nBalance: {}\n",
                  transfer.is_new()
                      ? "Transferred"
                      : "Nothing was transferred now: this reference has already sent",
                  job.format_amount(amount), transfer.destination(),
                  job.format_amount({transfer.balance()}))};
  co_return {};
}

std::string describe_row(const StatementRow& row, bool shows_member) {
  std::vector<std::string> path;
  for (const std::string& part : {row.project, row.directory, row.name}) {
    if (!part.empty() && path != std::vector{part}) path.push_back(part);
  }
  std::vector<std::string> parts{fmt::to_string(fmt::join(path, "/")), row.reference};
  if (row.chunk_count > 0) parts.push_back(format_count(row.chunk_count, "chunk"));
  if (!row.other_account.empty())
    parts.push_back((row.amount < Amount() ? "to " : "from ") + row.other_account);
  if (shows_member && !row.member.empty()) parts.push_back(fmt::format("by {:.12}", row.member));
  std::erase(parts, "");
  return escape_text(fmt::to_string(fmt::join(parts, ", ")));
}

Task<Result<>> run_statement(CommandContext& context, Arguments arguments) {
  if (arguments.is_csv && context.report.is_json())
    co_return make_error(ErrorCode::kInvalidArgument, "--csv excludes --json");
  Job& job = context.job;
  CO_ASSIGN_OR_RETURN(
      const auto options,
      StatementOptions::from_text(arguments.since, arguments.until, arguments.grouping));
  CO_ASSIGN_OR_RETURN(const auto statement,
                      co_await fetch_statement(context.account, job, options));
  CommandOutput& output = context.report.get_output();
  output.json = statement.to_json();
  if (arguments.is_csv) {
    output.text = statement.to_csv(job.get_network().parameters.currency);
    co_return {};
  }
  const auto add_sum = [&](std::string_view title, Amount amount) {
    output.text += fmt::format("{:26}  {:>16}\n", title, job.format_amount(amount));
  };
  const bool shows_member =
      job.get_session().get_team() != nullptr || options.grouping == StatementGrouping::kMember;
  const std::optional<Amount>& balance = statement.closing_balance;
  if (balance) add_sum("Opening balance", *balance - statement.get_total());
  for (const StatementRow& row : statement.rows) {
    output.text += fmt::format("{}  {:8}  {:>16}  {}\n", format_local_time(row.unix_time_s),
                               escape_text(row.kind), job.format_amount(row.amount),
                               describe_row(row, shows_member));
  }
  add_sum(balance ? "Closing balance" : "Total of this member",
          balance.value_or(statement.get_total()));
  co_return {};
}

}  // namespace

void add_wallet_commands(CommandBuilder& builder) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& wallet = builder.add_group("wallet", "Show and move the account's money", "balance");
  const auto add_action = [&](const std::string& name, const std::string& description,
                              const std::string& example, auto function,
                              auto... values) -> CLI::App& {
    CLI::App& command = builder.add_action(wallet, name, description, example, [=, &builder] {
      return builder.run(Access::kAccount, function, *values...);
    });
    builder.add_retry_option(command);
    return command;
  };
  add_action("balance", "Show the account id and its balance", "", run_balance);
  add_action("history", "List deposits and payments", "", run_history);

  CLI::App& transfer =
      add_action("transfer", "Send money to another account or a team; it cannot be undone",
                 "ACCOUNT 'EUR 50' --reference invoice-17", run_transfer, arguments);
  transfer.add_option("ACCOUNT", arguments->account, "An account, or its payment code")->required();
  transfer.add_option("AMOUNT", arguments->amount, "In units, or such as 'EUR 4.20'")->required();
  transfer
      .add_option("--reference", arguments->reference,
                  "Names the transfer; a repeated command with it transfers nothing")
      ->type_name("ID")
      ->required();

  CLI::App& statement = add_action(
      "statement", "List what each upload has cost, and all other changes of the balance",
      "--since 2027-01 --until 2027-03 --by project --csv", run_statement, arguments);
  add_parsed_option(statement, "--since", arguments->since, parse_nonempty_text,
                    "The first day or month, in local time")
      ->type_name("DATE");
  add_parsed_option(statement, "--until", arguments->until, parse_nonempty_text,
                    "The last day or month, which is included")
      ->type_name("DATE");
  statement.add_option("--by", arguments->grouping, "Show one sum for each")
      ->check(CLI::IsMember({"project", "member"}));
  statement.add_flag("--csv", arguments->is_csv, "Print CSV for a spreadsheet");
}

}  // namespace larkspur::client_app
