#include "client/app/team_commands.hpp"

#include "client/account_api/teams.hpp"
#include "common/cli/options.hpp"
#include "common/protocol/payment_code.hpp"

namespace larkspur::client_app {
namespace {

struct Arguments {
  std::string name;
  std::string account;
  std::string role;
  std::string budget;
};

std::string describe_team(const Team& team) {
  return fmt::format("Team: {}\nAccount: {}\nPayment code: {}\nYour role: {}\n", team.get_name(),
                     team.get_id().to_text(), format_payment_code(team.get_id()),
                     get_role_name(team.get_role()));
}

Task<Result<>> run_create(CommandContext& context, Arguments arguments) {
  CO_ASSIGN_OR_RETURN(const TeamStatus status, co_await create_team(context.job, arguments.name));
  context.report.get_output() = {
      format_team(status.team),
      describe_team(status.team) +
          "\nFund it with `larkspur wallet transfer`, or by a bank transfer with its payment "
          "code.\n"
          "Add members with `larkspur team add`. A second owner protects it against a lost kit.\n"};
  co_return {};
}

Task<Result<>> run_join(CommandContext& context, Arguments arguments) {
  CO_ASSIGN_OR_RETURN(const AccountId team, AccountId::from_text(arguments.account));
  CO_ASSIGN_OR_RETURN(const TeamStatus status, co_await join_team(context.job, team));
  context.report.get_output() = {
      format_team(status.team), describe_team(status.team) + "\nAdd --team NAME to any command.\n"};
  co_return {};
}

Task<Result<>> run_list_teams(CommandContext& context) {
  const TeamListing listing = co_await synchronize_teams(context.job);
  CommandOutput& output = context.report.get_output();
  output.json["teams"] = Json::array();
  for (const Team& team : listing.teams) {
    output.json["teams"].push_back(format_team(team));
    output.text += fmt::format("{}  {:6}  {}\n", team.get_id().to_text(),
                               get_role_name(team.get_role()), team.get_name());
  }
  if (listing.teams.empty() && listing.result) output.text = "No teams.";
  co_return listing.result;
}

Task<Result<>> run_list_members(CommandContext& context) {
  CommandOutput& output = context.report.get_output();
  CO_ASSIGN_OR_RETURN(output.json, co_await describe_members(context.account, context.job));
  const auto format_value = [&](const Json& amount) {
    return amount.is_null() ? "unlimited" : context.job.format_amount({amount.get<int64_t>()});
  };
  for (const Json& member : output.json["members"]) {
    output.text += fmt::format("{}  {:6}  spent {}", member["account"].get<std::string>(),
                               member["role"].get<std::string>(), format_value(member["spent"]));
    if (member.contains("recovered_amount")) {
      output.text += fmt::format(" (with {} that any member may have paid before a restore)",
                                 format_value(member["recovered_amount"]));
    }
    if (member["role"] != "reader") output.text += ", budget " + format_value(member["budget"]);
    for (const auto& [key, label] : {std::pair("rejected_record_count", "REJECTED"),
                                     std::pair("detached_record_count", "detached"),
                                     std::pair("undecided_record_count", "not checked")}) {
      if (const auto count = member.value(key, uint64_t{0}); count > 0)
        output.text += fmt::format("; {}: {}", label, format_count(count, "catalog record"));
    }
    output.text += "\n";
  }
  co_return {};
}

Task<Result<>> run_list(CommandContext& context, Arguments arguments) {
  if (arguments.name.empty()) co_return co_await run_list_teams(context);
  co_return co_await run_list_members(context);
}

Task<Result<>> run_add(CommandContext& context, Arguments arguments) {
  CO_ASSIGN_OR_RETURN(const auto change,
                      MemberChange::from_text(arguments.account, arguments.role, arguments.budget,
                                              context.job.get_network().parameters.currency));
  CO_RETURN_IF_ERROR(co_await set_member(context.account, context.job, change));
  CO_RETURN_IF_ERROR(co_await run_list_members(context));
  context.report.get_output().text += fmt::format(
      "\nA new member now runs: larkspur team join {}\n", context.account.get_id().to_text());
  co_return {};
}

Task<Result<>> run_remove(CommandContext& context, Arguments arguments) {
  CO_ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text(arguments.account));
  CO_ASSIGN_OR_RETURN(const bool was_member,
                      co_await remove_member(context.account, context.job, account));
  context.report.get_output() = {
      {{"account", account.to_text()}, {"was_member", was_member}},
      was_member
          ? "Removed. That account can no longer spend, write, or read later uploads.\n"
            "The links that it has already seen STILL WORK."
          : "That account is NO MEMBER, so nobody was removed; see `larkspur team list NAME`."};
  co_return {};
}

}  // namespace

void add_team_commands(CommandBuilder& builder) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& group =
      builder.add_group("team", "Share projects and a balance with other accounts", "create Film");
  // `opens_team` tells whether the command acts on the team NAME, or on the home's own account.
  const auto add_action = [&](const std::string& name, const std::string& description,
                              const std::string& example, auto function,
                              bool opens_team) -> CLI::App& {
    CLI::App& command = builder.add_action(group, name, description, example, [=, &builder] {
      std::string& team = builder.get_options().team;
      if (arguments->name.empty()) arguments->name = team;
      team = opens_team ? arguments->name : "";
      return builder.run(Access::kAccount, function, *arguments);
    });
    builder.add_retry_option(command);
    return command;
  };
  const auto add_name = [&](CLI::App& command) {
    return add_parsed_option(command, "NAME", arguments->name, parse_nonempty_text,
                             "The team's name");
  };

  add_name(add_action("create", "Create a team that this account owns", "Film", run_create, false))
      ->required();
  add_name(add_action("list", "List this account's teams, or the members of one", "Film", run_list,
                      true));
  CLI::App& add = add_action("add", "Add a member, or change a member's role or budget",
                             "Film ACCOUNT --role writer --budget 'EUR 200'", run_add, true);
  CLI::App& remove = add_action("remove", "Remove a member, who then cannot read later uploads",
                                "Film ACCOUNT", run_remove, true);
  for (CLI::App* command : {&add, &remove}) {
    add_name(*command)->required();
    command->add_option("ACCOUNT", arguments->account, "From the member's `wallet balance`")
        ->required();
  }
  add.add_option("--role", arguments->role,
                 "A reader reads, a writer also adds and pays, and an owner may do everything")
      ->type_name("reader|writer|owner")
      ->required();
  add_parsed_option(
      add, "--budget", arguments->budget, parse_nonempty_text,
      "The most that the member may spend in all, or 'none' (default: unchanged, or none)")
      ->type_name("AMOUNT");
  add_action("join", "Accept a membership that an owner has added", "TEAM_ACCOUNT", run_join, false)
      .add_option("TEAM_ACCOUNT", arguments->account, "From the owner's `team add`")
      ->required();
}

}  // namespace larkspur::client_app
