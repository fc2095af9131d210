#include "client/account_api/teams.hpp"

#include "client/home/team_files.hpp"
#include "common/core/unicode.hpp"
#include "common/protocol/payment_code.hpp"
#include "common/rpc/team_rpc.hpp"

namespace larkspur {
namespace {

Task<Result<>> update_home_teams(Job& job) {
  const Home& home = job.get_session().get_home();
  CO_ASSIGN_OR_RETURN(const std::vector<Team> known_teams, read_teams(home));
  // This also shows that a later kPermissionDenied concerns the team, and not the account's key.
  CO_ASSIGN_OR_RETURN(const auto joined, co_await job.call_ledger(wire::ListTeamsRequest()));
  Result<> result;
  for (const Team& known : known_teams) {
    const Result<TeamStatus> status = co_await synchronize_team(job, known);
    if (status) continue;
    if (status.error().code == ErrorCode::kPermissionDenied &&
        std::ranges::count(joined.teams(), known.get_roster().team()) == 0) {
      job.log_warning("this account is no longer a member of team '{}'", known.get_name());
      CO_RETURN_IF_ERROR(remove_team(home, known.get_id()));
    } else {
      result = make_error(status.error().code, "team '{}': {}", known.get_name(),
                          status.error().message);
    }
  }
  for (const std::string& bytes : joined.teams()) {
    CO_ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(bytes, "teams"));
    if (std::ranges::count(known_teams, AccountId{key}, &Team::get_id) > 0) continue;
    if (const auto status = co_await join_team(job, {key}); !status)
      result = std::unexpected(status.error());
  }
  co_return result;
}

// The ledger has appended a record to the catalog, and `load_snapshot` stores that on the nodes.
Task<Result<>> replicate_roster_change(Account& team, Job& job) {
  const auto snapshot = co_await team.get_catalog().load_snapshot(job);
  Result<> result = snapshot ? snapshot->check_replicated() : std::unexpected(snapshot.error());
  if (!result) {
    result.error().message.insert(
        0, "the change is in force, but the nodes have not recorded it yet; repeat this command: ");
  }
  co_return result;
}

}  // namespace

Task<TeamListing> synchronize_teams(Job& job) {
  const Result<> result = co_await update_home_teams(job);
  auto teams = read_teams(job.get_session().get_home());
  if (!teams) co_return TeamListing{{}, std::unexpected(teams.error())};
  co_return TeamListing{*std::move(teams), result};
}

Task<> refresh_teams(Job& job) {
  const TeamListing listing = co_await synchronize_teams(job);
  // A ledger of release 0.3.0 refuses the request.
  if (!listing.result && (!listing.teams.empty() || is_temporary(listing.result.error().code)))
    job.log_warning("run `larkspur team list` later: {}", listing.result.error().message);
}

Task<Result<TeamStatus>> create_team(Job& job, std::string name) {
  const AccountId owner = job.get_session().get_own_secrets().secret.derive_account_id();
  CO_ASSIGN_OR_RETURN(Team team, Team::create(name, owner, job.get_random()));
  CO_RETURN_IF_ERROR(co_await Account::fetch_balance(job));
  const TeamListing listing = co_await synchronize_teams(job);
  if (!listing.result && is_temporary(listing.result.error().code))
    co_return std::unexpected(listing.result.error());
  for (const Team& known : listing.teams) {
    if (!has_team_name(known, name)) continue;
    if (known.get_role() != wire::TEAM_ROLE_OWNER)
      co_return make_error(ErrorCode::kAlreadyExists, "this account has joined a team '{}'", name);
    job.log_notice("this account already owns team '{}'", known.get_name());
    co_return co_await synchronize_team(job, known);
  }
  co_return co_await register_team(job, std::move(team));
}

Result<MemberChange> MemberChange::from_text(std::string_view account, std::string_view role,
                                             std::string_view budget, const Currency& currency) {
  MemberChange change;
  ASSIGN_OR_RETURN(change.account, AccountId::from_text(account));
  ASSIGN_OR_RETURN(change.role, parse_role(role));
  change.keeps_budget = budget.empty();
  if (budget.empty() || fold_case(budget) == "none") return change;
  ASSIGN_OR_RETURN(change.budget, parse_amount(budget, currency));
  return change;
}

Task<Result<>> set_member(Account& team, Job& job, MemberChange change) {
  const auto edit = [&](Team& edited) -> Result<bool> {
    const wire::TeamMember* known = find_member(edited.get_roster(), change.account);
    std::optional<Amount> budget = change.budget;
    if (change.keeps_budget && known != nullptr && known->has_budget()) budget = {known->budget()};
    RETURN_IF_ERROR(edited.set_member(change.account, change.role, budget));
    return true;
  };
  CO_RETURN_IF_ERROR(co_await edit_roster(job, edit));
  co_return co_await replicate_roster_change(team, job);
}

Task<Result<bool>> remove_member(Account& team, Job& job, AccountId account) {
  bool was_member = false;
  const auto edit = [&](Team& edited) -> Result<bool> {
    if (find_member(edited.get_roster(), account) == nullptr) return false;
    was_member = true;
    edited.remove_member(account);
    if (get_generation(edited.get_roster()) < kMaxTeamGeneration) {
      RETURN_IF_ERROR(rotate_team_secret(job, edited));
    } else {
      job.log_warning("after {} rotations the catalog secret stays; create a new team",
                      kMaxTeamGeneration);
    }
    return true;
  };
  CO_ASSIGN_OR_RETURN(const bool has_access, co_await edit_roster(job, edit));
  if (has_access) {
    CO_RETURN_IF_ERROR(co_await replicate_roster_change(team, job));
  } else {
    CO_RETURN_IF_ERROR(remove_team(team.get_home(), team.get_id()));
  }
  co_return was_member;
}

Json format_team(const Team& team) {
  return {{"name", team.get_name()},
          {"account", team.get_id().to_text()},
          {"payment_code", format_payment_code(team.get_id())},
          {"role", get_role_name(team.get_role())}};
}

Task<Result<Json>> describe_members(Account& team, Job& job) {
  CO_RETURN_IF_ERROR(co_await team.get_catalog().load_snapshot(job));
  CO_ASSIGN_OR_RETURN(const TeamStatus status, co_await synchronize_team(job));
  Json description = format_team(status.team);
  for (const wire::TeamMember& member : status.team.get_roster().members()) {
    CO_ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(member.account(), "account"));
    const wire::TeamState::Spending spending = status.get_spending(member);
    const RecordCounts counts = team.get_catalog().count_member_records(member.number());
    description["members"].push_back(
        {{"account", AccountId{key}.to_text()},
         {"role", get_role_name(member.role())},
         {"budget", member.has_budget() ? Json(member.budget()) : Json()},
         {"spent", spending.amount()},
         {"rejected_record_count", counts.rejected_count}});
    Json& item = description["members"].back();
    if (spending.recovered_amount() != 0) item["recovered_amount"] = spending.recovered_amount();
    if (counts.detached_count > 0) item["detached_record_count"] = counts.detached_count;
    if (counts.undecided_count > 0) item["undecided_record_count"] = counts.undecided_count;
  }
  co_return description;
}

}  // namespace larkspur
