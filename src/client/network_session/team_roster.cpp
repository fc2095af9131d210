#include "client/network_session/team_roster.hpp"

#include "client/home/team_files.hpp"
#include "common/rpc/team_rpc.hpp"

namespace larkspur {
namespace {

// Each conflict is the success of another owner.
constexpr int kMaxConflictCount = 20;

// `known` is the home's roster of team `id`, or null.
Task<Result<TeamStatus>> accept_state(Job& job, AccountId id, wire::TeamState state,
                                      const Team* known = nullptr) {
  const Session& session = job.get_session();
  const Secret& secret = session.get_own_secrets().secret;
  CO_ASSIGN_OR_RETURN(Team team, Team::from_roster(state.roster(), secret));
  const int64_t known_version = known == nullptr ? 0 : known->get_roster().version();
  if (team.get_id() != id || team.get_roster().version() < known_version)
    co_return make_error(ErrorCode::kNotFound, "the ledger lacks the team's current roster");
  if (known != nullptr && team.get_roster().version() == known_version)
    co_return TeamStatus{*known, std::move(state)};
  CO_ASSIGN_OR_RETURN(
      team, co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo,
                                   std::bind_front(write_team, session.get_home(), team, secret)));
  co_return TeamStatus{std::move(team), std::move(state)};
}

// The ledger could give a roster from before a removal a later version.
Task<Result<TeamStatus>> accept_successor(Job& job, const Team& known, wire::TeamState state) {
  CO_ASSIGN_OR_RETURN(const auto roster, parse_message<wire::TeamRoster>(state.roster().body()));
  if (get_generation(roster) < get_generation(known.get_roster())) {
    co_return make_error(ErrorCode::kNotFound,
                         "the ledger's roster has a catalog secret that was replaced; if an owner "
                         "confirms its members, run `larkspur team join {}`",
                         known.get_id().to_text());
  }
  co_return co_await accept_state(job, known.get_id(), std::move(state), &known);
}

Task<Result<TeamStatus>> fetch_successor(Job& job, const Team& known, bool sends_roster) {
  wire::GetTeamRequest request;
  request.set_team_account(known.get_roster().team());
  if (sends_roster) *request.mutable_roster() = known.get_envelope();
  request.set_joins_team(sends_roster);
  CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger(request));
  co_return co_await accept_successor(job, known, response.state());
}

// Returns false if this account has left the team, and otherwise updates `status`.
Task<Result<bool>> apply_edit(Job& job, TeamStatus& status, RosterEdit edit) {
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    Team team = status.team;
    CO_ASSIGN_OR_RETURN(const bool is_changed, edit(team));
    if (!is_changed) co_return true;
    wire::UpdateTeamRequest request;
    *request.mutable_roster() = team.get_roster();
    const auto answer = co_await job.call_ledger(request);
    // If the answer to this owner's departure was lost, the repeated request is refused.
    const AccountId own_id = job.get_session().get_own_secrets().secret.derive_account_id();
    if (!answer && answer.error().code == ErrorCode::kPermissionDenied &&
        find_member(team.get_roster(), own_id) == nullptr) {
      CO_ASSIGN_OR_RETURN(const auto joined, co_await job.call_ledger(wire::ListTeamsRequest()));
      if (std::ranges::count(joined.teams(), team.get_roster().team()) == 0) co_return false;
    }
    CO_ASSIGN_OR_RETURN(const wire::UpdateTeamResponse response, answer);
    if (!response.has_state()) co_return false;
    CO_ASSIGN_OR_RETURN(status, co_await accept_successor(job, status.team, response.state()));
    if (response.is_updated()) co_return true;
  }
  co_return make_error(ErrorCode::kBusy, "other owners changed the team {} times in a row",
                       kMaxConflictCount);
}

}  // namespace

wire::TeamState::Spending TeamStatus::get_spending(const wire::TeamMember& member) const {
  const auto spending =
      std::ranges::find(state.spending(), member.account(), &wire::TeamState::Spending::account);
  return spending == state.spending().end() ? wire::TeamState::Spending() : *spending;
}

Task<Result<TeamStatus>> register_team(Job& job, Team team) {
  wire::KeyAcceptance acceptance;
  acceptance.set_account(team.get_roster().members(0).account());
  wire::UpdateTeamRequest request;
  *request.mutable_roster() = team.get_roster();
  *request.mutable_acceptance() = job.get_session().get_codec().sign(
      Secret{team.get_secrets().secret.key}.derive_account_key_pair(), acceptance);
  CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger(request));
  co_return co_await accept_state(job, team.get_id(), response.state());
}

Task<Result<TeamStatus>> join_team(Job& job, AccountId team) {
  wire::GetTeamRequest request;
  request.set_team_account(team.key.to_bytes());
  request.set_joins_team(true);
  CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger(request));
  co_return co_await accept_state(job, team, response.state());
}

Result<> rotate_team_secret(Job& job, Team& team) {
  ASSIGN_OR_RETURN(const auto accounts, team.rotate_secret(job.get_random()));
  for (const AccountId& account : accounts)
    job.log_warning("removing account {}, which no owner has added", account.to_text());
  return {};
}

Task<Result<TeamStatus>> synchronize_team(Job& job, Team known) {
  if (!job.get_session().is_roster_intact(known)) {
    job.log_warning("the home's roster of team '{}' is damaged; fetching it again",
                    known.get_name());
    CO_ASSIGN_OR_RETURN(TeamStatus fetched, co_await join_team(job, known.get_id()));
    known = std::move(fetched.team);
  }
  Result<TeamStatus> result = co_await fetch_successor(job, known, false);
  // A restore can lose the roster, or only that this account has joined.
  if (result ? result->state.needs_join()
             : result.error().code == ErrorCode::kNotFound ||
                   result.error().code == ErrorCode::kPermissionDenied)
    result = co_await fetch_successor(job, known, true);
  CO_ASSIGN_OR_RETURN(TeamStatus status, std::move(result));
  const auto rotate_exposed_secret = [&](Team& team) -> Result<bool> {
    if (!status.state.needs_rotation() || team.get_role() != wire::TEAM_ROLE_OWNER) return false;
    RETURN_IF_ERROR(rotate_team_secret(job, team));
    return true;
  };
  // The roster of a team without money can outgrow its limit, and a removal must stay possible.
  if (const auto rotated = co_await apply_edit(job, status, rotate_exposed_secret); !rotated) {
    if (rotated.error().code != ErrorCode::kInsufficientFunds) CO_RETURN_IF_ERROR(rotated);
    job.log_warning("the team's catalog secret was not replaced: {}", rotated.error().message);
  }
  co_return status;
}

Task<Result<TeamStatus>> synchronize_team(Job& job) {
  Session& session = job.get_session();
  CO_ASSIGN_OR_RETURN(TeamStatus status, co_await synchronize_team(job, *session.get_team()));
  session.update_team(status.team);
  co_return status;
}

Task<Result<bool>> edit_roster(Job& job, RosterEdit edit) {
  Session& session = job.get_session();
  CO_ASSIGN_OR_RETURN(TeamStatus status, co_await synchronize_team(job));
  CO_RETURN_IF_ERROR(session.check_role(wire::TEAM_ROLE_OWNER, "a change of the members"));
  CO_ASSIGN_OR_RETURN(const bool is_member, co_await apply_edit(job, status, std::move(edit)));
  session.update_team(status.team);
  co_return is_member;
}

}  // namespace larkspur
