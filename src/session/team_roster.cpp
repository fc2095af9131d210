#include "session/team_roster.hpp"

#include "home/team_files.hpp"
#include "rpc/team_rpc.hpp"

namespace larkspur {
namespace {

// Each conflict is the success of another owner.
constexpr int kMaxConflictCount = 20;

Task<Result<TeamStatus>> accept_state(Job& job, AccountId id, wire::TeamState state,
                                      int64_t known_version = 0) {
  const Session& session = job.get_session();
  CO_ASSIGN_OR_RETURN(Team team,
                      Team::from_roster(state.roster(), session.get_own_secrets().secret));
  if (team.get_id() != id || team.get_roster().version() < known_version)
    co_return make_error(ErrorCode::kNotFound, "the ledger lacks the team's current roster");
  if (team.get_roster().version() > known_version) {
    CO_RETURN_IF_ERROR(
        co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo,
                               std::bind_front(write_team, session.get_home(), team)));
  }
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
  co_return co_await accept_state(job, known.get_id(), std::move(state),
                                  known.get_roster().version());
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
    CO_ASSIGN_OR_RETURN(const auto response, co_await job.call_ledger(request));
    if (!response.has_state()) co_return false;
    CO_ASSIGN_OR_RETURN(status, co_await accept_successor(job, status.team, response.state()));
    if (response.is_updated()) co_return true;
  }
  co_return make_error(ErrorCode::kBusy, "other owners changed the team {} times in a row",
                       kMaxConflictCount);
}

}  // namespace

Amount TeamStatus::get_spending(const wire::TeamMember& member) const {
  const auto spending =
      std::ranges::find(state.spending(), member.account(), &wire::TeamState::Spending::account);
  return {spending == state.spending().end() ? 0 : spending->amount()};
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
  Result<TeamStatus> result = co_await fetch_successor(job, known, false);
  if (!result && (result.error().code == ErrorCode::kNotFound ||
                  result.error().code == ErrorCode::kPermissionDenied))
    result = co_await fetch_successor(job, known, true);
  CO_ASSIGN_OR_RETURN(TeamStatus status, std::move(result));
  const auto rotate_exposed_secret = [&](Team& team) -> Result<bool> {
    if (!status.state.needs_rotation() || team.get_role() != wire::TEAM_ROLE_OWNER) return false;
    RETURN_IF_ERROR(rotate_team_secret(job, team));
    return true;
  };
  CO_RETURN_IF_ERROR(co_await apply_edit(job, status, rotate_exposed_secret));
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
