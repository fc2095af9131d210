#pragma once

#include "client/home/home.hpp"
#include "client/home/team.hpp"

// The last roster that a home has seen of each team that it has joined. All functions block.
namespace larkspur {

// Each team has a state database of its own.
std::filesystem::path get_team_state_path(const Home& home, const AccountId& team);

// Returns `team` with the home's retired secrets. It retires the previous roster instead of
// replacing it, if `team` lacks one of its secrets.
Result<Team> write_team(const Home& home, Team team, const Secret& member_secret);
// Retires the roster, and keeps the state database, which has receipts.
Result<> remove_team(const Home& home, const AccountId& team);
// Returns them by name. It skips a damaged file, which `team list` replaces.
Result<std::vector<Team>> read_teams(const Home& home);

bool has_team_name(const Team& team, std::string_view name);
// `text` is a team's name in any letter case, or its account.
Result<Team> find_team(const Home& home, std::string_view text);

}  // namespace larkspur
