#pragma once

#include "client/network_session/job.hpp"

// Keeps a team's roster equal in the home and at the ledger.
namespace larkspur {

struct TeamStatus {
  Team team;
  wire::TeamState state;

  wire::TeamState::Spending get_spending(const wire::TeamMember& member) const;
};

// Both add the team to the home, and to those that a recovery of the account finds.
Task<Result<TeamStatus>> register_team(Job& job, Team team);
Task<Result<TeamStatus>> join_team(Job& job, AccountId team);

// Fetches the successor of `known`, or gives that to a ledger that has lost it. For an owner, it
// also replaces a catalog secret that somebody else may have.
Task<Result<TeamStatus>> synchronize_team(Job& job, Team known);
// Applies synchronize_team to the session's team.
Task<Result<TeamStatus>> synchronize_team(Job& job);

// Changes a Team, and returns whether it has.
using RosterEdit = std::function<Result<bool>(Team&)>;
// Applies `edit` to the session's team by compare-and-swap. Returns false if this account is then
// no member any more.
Task<Result<bool>> edit_roster(Job& job, RosterEdit edit);
// Team::rotate_secret, with a warning for each member that it removes.
Result<> rotate_team_secret(Job& job, Team& team);

}  // namespace larkspur
