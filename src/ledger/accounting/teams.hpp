#pragma once

#include "ledger/accounting/team_access.hpp"

// The rosters of teams. See docs/design/teams.md.
namespace larkspur::accounting {

// What a transaction needs to sign a roster or a team's record.
struct TeamSigner {
  StatementCodec codec;
  KeyPair key_pair;
  int64_t unix_time_s = 0;
};

// Returns a number above all earlier ones of `team`, also above those that a restore has lost.
Result<int64_t> take_sequence(Connection& connection, const AccountId& team, int64_t unix_time_s);
// Makes take_sequence exceed `sequence`, which the ledger has signed before a restore.
Result<> raise_sequence(Connection& connection, const AccountId& team, int64_t sequence);
// Records that the author of a returned record has joined the team.
Result<> restore_author(Connection& connection, const AccountId& team, uint32_t member_number);
// Records that `member` has used the team, whose roster a restore may have lost.
Result<> restore_member(Connection& connection, const AccountId& team, const AccountId& member);
// Returns how long ago the caller's team has used `sequence`, which is negative if the clock has
// gone back since. Fails if a later record may get it.
Result<std::chrono::seconds> get_record_age(Connection& connection, const Credential& credential,
                                            int64_t sequence, int64_t unix_time_s);

// Returns kNotFound while the roster is outdated, so that the caller sends its own.
Result<wire::TeamState> get_team_state(Connection& connection, const Credential& credential);
Result<> join_team(Connection& connection, const Credential& credential);
Result<wire::ListTeamsResponse> list_teams(Connection& connection, const PublicKey& caller);

// Also appends a record to the team's catalog, whose proof tells a restored ledger of the change.
Result<wire::UpdateTeamResponse> update_team(Connection& connection, const PublicKey& caller,
                                             const wire::UpdateTeamRequest& request,
                                             const TeamSigner& signer, Amount price_floor);

// Has no effect unless the roster in `envelope` is later than the stored one.
Result<> adopt_roster(Connection& connection, const StatementCodec& codec,
                      const wire::Signed& envelope);
// Makes any roster of `team` before `version` outdated.
Result<> require_roster_version(Connection& connection, const AccountId& team, int64_t version);

}  // namespace larkspur::accounting
