// Teams, transfers and statements.

#include "client/account_api/statement.hpp"
#include "client/account_api/teams.hpp"
#include "client/daemon/api.hpp"

namespace larkspur::user_daemon {
namespace {

Task<Result<Json>> list_teams(ApiContext& context, const ApiArguments& /*arguments*/) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context));
  const TeamListing listing = co_await synchronize_teams(*request.job);
  Json teams = Json::array();
  for (const Team& team : listing.teams) teams.push_back(format_team(team));
  co_return Json{{"teams", std::move(teams)},
                 {"warning", listing.result ? "" : listing.result.error().message}};
}

Task<Result<Json>> add_team(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context));
  CO_ASSIGN_OR_RETURN(const TeamStatus status,
                      co_await create_team(*request.job, arguments.get_text("name")));
  co_return format_team(status.team);
}

Task<Result<Json>> accept_membership(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context));
  CO_ASSIGN_OR_RETURN(const auto team, AccountId::from_text(arguments.get_text("account")));
  CO_ASSIGN_OR_RETURN(const TeamStatus status, co_await join_team(*request.job, team));
  co_return format_team(status.team);
}

Result<RequestJob> create_team_job(const ApiContext& context, const ApiArguments& arguments) {
  RETURN_IF_ERROR(arguments.require_text("team"));
  return RequestJob::create(context, arguments);
}

Task<Result<Json>> list_members(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, create_team_job(context, arguments));
  co_return co_await describe_members(request.account, *request.job);
}

// An empty role or budget stays as it is. A new member is a reader by default.
Task<Result<Json>> change_member(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, create_team_job(context, arguments));
  CO_ASSIGN_OR_RETURN(const auto account, AccountId::from_text(arguments.get_text("account")));
  CO_ASSIGN_OR_RETURN(const Json team, co_await describe_members(request.account, *request.job));
  Json previous = {{"role", "reader"}, {"budget", nullptr}};
  for (const Json& member : team["members"]) {
    if (member["account"] == account.to_text()) previous = member;
  }
  std::string role = arguments.get_text("role");
  if (role.empty()) role = previous["role"];
  CO_ASSIGN_OR_RETURN(const auto change,
                      MemberChange::from_text(account.to_text(), role, arguments.get_text("budget"),
                                              request.account.get_network().parameters.currency));
  if (role != "reader" && previous["role"] == "reader" && previous["budget"].is_null() &&
      change.keeps_budget) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "a new {} can spend the team's balance; type a budget, or \"none\" for no limit", role);
  }
  CO_RETURN_IF_ERROR(co_await set_member(request.account, *request.job, change));
  co_return Json::object();
}

Task<Result<Json>> end_membership(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, create_team_job(context, arguments));
  CO_ASSIGN_OR_RETURN(const auto account, AccountId::from_text(arguments.get_text("account")));
  CO_RETURN_IF_ERROR(co_await remove_member(request.account, *request.job, account));
  co_return Json::object();
}

Task<Result<Json>> send_transfer(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const Amount amount,
                      parse_amount(arguments.get_text("amount"),
                                   request.account.get_network().parameters.currency));
  CO_ASSIGN_OR_RETURN(const auto transfer,
                      co_await transfer_funds(*request.job, arguments.get_text("account"), amount,
                                              arguments.get_text("reference")));
  co_return Json{{"amount", amount.value}, {"is_new", transfer.is_new()}};
}

Task<Result<Json>> get_statement(ApiContext& context, const ApiArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const RequestJob request, RequestJob::create(context, arguments));
  CO_ASSIGN_OR_RETURN(const auto options, StatementOptions::from_text(arguments.get_text("since"),
                                                                      arguments.get_text("until"),
                                                                      arguments.get_text("by")));
  CO_ASSIGN_OR_RETURN(const auto statement,
                      co_await fetch_statement(request.account, *request.job, options));
  Json result = statement.to_json();
  result["csv"] = statement.to_csv(request.account.get_network().parameters.currency);
  co_return result;
}

}  // namespace

ApiMethods list_team_methods() {
  return {{"list-teams", list_teams},        {"create-team", add_team},
          {"join-team", accept_membership},  {"list-members", list_members},
          {"set-member", change_member},     {"remove-member", end_membership},
          {"transfer-funds", send_transfer}, {"get-statement", get_statement}};
}

}  // namespace larkspur::user_daemon
