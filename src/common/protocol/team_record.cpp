#include "common/protocol/team_record.hpp"

#include "common/core/keystream.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

constexpr uint32_t kRecordVariantCount = 8;

}  // namespace

std::string_view get_role_name(wire::TeamRole role) {
  if (role == wire::TEAM_ROLE_OWNER) return "owner";
  return role == wire::TEAM_ROLE_WRITER ? "writer" : "reader";
}

Result<wire::TeamRole> parse_role(std::string_view text) {
  for (const auto role : {wire::TEAM_ROLE_READER, wire::TEAM_ROLE_WRITER, wire::TEAM_ROLE_OWNER}) {
    if (fold_case(text) == get_role_name(role)) return role;
  }
  return make_error(ErrorCode::kInvalidArgument, "the role '{}' is not reader, writer or owner",
                    text);
}

Result<> check_role(wire::TeamRole role, wire::TeamRole required_role, std::string_view action) {
  if (role >= required_role) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "{} needs the role {}, but this account is a {} of the team", action,
                    get_role_name(required_role), get_role_name(role));
}

const wire::TeamMember* find_member(const wire::TeamRoster& roster, const AccountId& account) {
  const auto member =
      std::ranges::find(roster.members(), account.key.get_view(), &wire::TeamMember::account);
  return member == roster.members().end() ? nullptr : &*member;
}

uint32_t get_generation(const wire::TeamRoster& roster) {
  return static_cast<uint32_t>(roster.earlier_secrets().size() / CipherKey::kSize);
}

std::string sign_team_record(const StatementCodec& codec, const KeyPair& ledger_key,
                             const AccountId& team, wire::TeamRecord record) {
  record.set_team(team.key.to_bytes());
  record.set_signature(codec.sign(ledger_key, record).signature());
  record.clear_team();
  return record.SerializeAsString();
}

Result<wire::TeamRecord> verify_team_record(const StatementCodec& codec, const AccountId& team,
                                            std::string_view value) {
  ASSIGN_OR_RETURN(auto record, parse_message<wire::TeamRecord>(value));
  // Each other encoding would be a further free chunk.
  if (record.variant() >= kRecordVariantCount || !record.team().empty() ||
      record.SerializeAsString() != value) {
    return make_error(ErrorCode::kProtocolError, "a team's record is not in its canonical form");
  }
  wire::Signed envelope;
  envelope.set_signature(record.signature());
  record.clear_signature();
  record.clear_variant();
  record.set_team(team.key.to_bytes());
  envelope.set_body(record.SerializeAsString());
  return codec.verify_from_ledger<wire::TeamRecord>(envelope);
}

std::vector<std::string> list_team_record_variants(const std::string& value) {
  std::vector<std::string> variants{value};
  auto record = parse_message<wire::TeamRecord>(value);
  while (record && variants.size() < kRecordVariantCount) {
    record->set_variant((record->variant() + 1) % kRecordVariantCount);
    variants.push_back(record->SerializeAsString());
  }
  return variants;
}

}  // namespace larkspur
