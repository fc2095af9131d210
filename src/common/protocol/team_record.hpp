#pragma once

#include "common/protocol/signing.hpp"
#include "wire/team.pb.h"

// What the ledger and the clients both know of a team's roster and records.
namespace larkspur {

inline constexpr int kMaxTeamMemberCount = 200;
inline constexpr uint32_t kMaxTeamGeneration = 2000;
inline constexpr size_t kMaxTeamNameSize = 64;

// Returns "reader", "writer" or "owner".
std::string_view get_role_name(wire::TeamRole role);
Result<wire::TeamRole> parse_role(std::string_view text);
// Returns kPermissionDenied unless `role` includes `required_role`, which `action` needs.
Result<> check_role(wire::TeamRole role, wire::TeamRole required_role, std::string_view action);

// Returns null unless `account` is a member.
const wire::TeamMember* find_member(const wire::TeamRoster& roster, const AccountId& account);
// Returns how often the catalog secret has been replaced.
uint32_t get_generation(const wire::TeamRoster& roster);

// Returns the stored form of `record`.
std::string sign_team_record(const StatementCodec& codec, const KeyPair& ledger_key,
                             const AccountId& team, wire::TeamRecord record);
// Accepts only the result of sign_team_record for `team`, and its variants.
Result<wire::TeamRecord> verify_team_record(const StatementCodec& codec, const AccountId& team,
                                            std::string_view value);
// Returns `value`, followed by the other variants of that record.
std::vector<std::string> list_team_record_variants(const std::string& value);

}  // namespace larkspur
