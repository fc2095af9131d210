#pragma once

#include "client/account_api/account.hpp"
#include "client/network_session/team_roster.hpp"
#include "common/core/json.hpp"

// The administration of teams. See docs/design/teams.md.
namespace larkspur {

// Returns the existing team instead, if the account owns one of that name.
Task<Result<TeamStatus>> create_team(Job& job, std::string name);

struct TeamListing {
  std::vector<Team> teams;
  Result<> result;  // Fails if one of them may be outdated or missing.
};

// Gives the home exactly the teams that the account has joined and is a member of.
Task<TeamListing> synchronize_teams(Job& job);

// The same after a recovery or a key rotation, which its failure must not fail.
Task<> refresh_teams(Job& job);

struct MemberChange {
  // `budget` is an amount, "none", or empty to keep that of an existing member.
  static Result<MemberChange> from_text(std::string_view account, std::string_view role,
                                        std::string_view budget, const Currency& currency);

  AccountId account;
  wire::TeamRole role = wire::TEAM_ROLE_READER;
  std::optional<Amount> budget{};
  bool keeps_budget = false;
};

// These two take a team's Account, and return once the change survives even the loss of the
// ledger's log.
Task<Result<>> set_member(Account& team, Job& job, MemberChange change);
// Returns whether `account` was a member.
Task<Result<bool>> remove_member(Account& team, Job& job, AccountId account);

Json format_team(const Team& team);
// Returns format_team with the key "members".
Task<Result<Json>> describe_members(Account& team, Job& job);

}  // namespace larkspur
