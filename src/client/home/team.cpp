#include "client/home/team.hpp"

#include "client/home/record_cipher.hpp"
#include "common/core/sealed_box.hpp"
#include "common/core/unicode.hpp"
#include "common/core/utf8.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kEarlierSecretsLabel = "earlier secrets";

RecordCipher make_name_cipher(const Secret& secret) {
  return RecordCipher(derive_key(secret.key, "team name"));
}

Result<> check_name(const std::string& name) {
  if (name.size() <= kMaxTeamNameSize && !clean_pasted_text(name).empty() &&
      escape_text(name) == name)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a team's name must be 1 to {} bytes of UTF-8 without control characters",
                    kMaxTeamNameSize);
}

}  // namespace

Result<Team> Team::create(const std::string& name, const AccountId& owner, Random& random) {
  RETURN_IF_ERROR(check_name(name));
  Team team;
  team.secrets_.secret = {random.generate_id<CipherKey>(), random.generate_id<CipherKey>()};
  team.id_ = team.secrets_.secret.derive_account_id();
  team.name_ = name;
  team.roster_.set_team(team.id_.key.to_bytes());
  team.roster_.set_encrypted_name(make_name_cipher(team.secrets_.secret).encrypt_record(name));
  RETURN_IF_ERROR(team.set_member(owner, wire::TEAM_ROLE_OWNER, std::nullopt));
  return team;
}

Result<Team> Team::from_roster(const wire::Signed& envelope, const Secret& member_secret) {
  Team team;
  team.envelope_ = envelope;
  ASSIGN_OR_RETURN(team.roster_, parse_message<wire::TeamRoster>(envelope.body()));
  ASSIGN_OR_RETURN(team.id_.key, parse_id<PublicKey>(team.roster_.team(), "team"));
  const auto failure = make_error(
      ErrorCode::kCorruptData,
      "the roster of team {} has no valid secrets for this account; an owner must add it again",
      team.id_.to_text());
  const wire::TeamMember* member = find_member(team.roster_, member_secret.derive_account_id());
  if (member == nullptr) return failure;
  team.role_ = member->role();
  const auto keys =
      open_box(Secret{member_secret.key}.derive_account_key_pair(), member->sealed_secrets());
  if (!keys || keys->size() != 2 * CipherKey::kSize) return failure;
  const auto get_key = [](std::string_view bytes, size_t index) {
    return *CipherKey::from_bytes(bytes.substr(index * CipherKey::kSize, CipherKey::kSize));
  };
  const Secret& secret = team.secrets_.secret = {get_key(*keys, 0), get_key(*keys, 1)};
  // Anyone can seal a box, but only a member has the secret from which the id derives.
  const auto name = make_name_cipher(secret).decrypt_record(team.roster_.encrypted_name());
  if (secret.derive_account_id() != team.id_ || !name || !check_name(*name)) return failure;
  team.name_ = *name;
  const Payload earlier_keys = apply_keystream(team.derive_current_key(kEarlierSecretsLabel),
                                               team.roster_.earlier_secrets());
  for (size_t index = 0; index < get_generation(team.roster_); ++index)
    team.secrets_.other_secrets.push_back({secret.key, get_key(earlier_keys.get_bytes(), index)});
  return team;
}

std::vector<Secret> Team::list_absent_secrets(const Team& other) const {
  const std::vector<Secret> own_secrets = secrets_.list_secrets();
  std::vector<Secret> secrets = other.secrets_.list_secrets();
  std::erase_if(secrets,
                [&](const Secret& secret) { return std::ranges::count(own_secrets, secret) > 0; });
  return secrets;
}

void Team::add_retired_secrets(const Team& other) {
  for (const Secret& secret : list_absent_secrets(other)) {
    if (std::ranges::count(retired_secrets_, secret) == 0) retired_secrets_.push_back(secret);
  }
}

std::string Team::compute_admission_tag(const AccountId& account) const {
  return derive_key(derive_current_key("admission"), account.key.get_view()).to_bytes();
}

Result<> Team::admit_member(const AccountId& account, wire::TeamMember& member) const {
  const Secret& secret = secrets_.secret;
  member.set_account(account.key.to_bytes());
  member.set_admission_tag(compute_admission_tag(account));
  ASSIGN_OR_RETURN(*member.mutable_sealed_secrets(),
                   seal_box(account.key, secret.key.to_bytes() + secret.rotated_key->to_bytes()));
  return {};
}

Result<> Team::set_member(const AccountId& account, wire::TeamRole role,
                          std::optional<Amount> budget) {
  auto& members = *roster_.mutable_members();
  const auto known = std::ranges::find(members, account.key.get_view(), &wire::TeamMember::account);
  wire::TeamMember& member = known == members.end() ? *members.Add() : *known;
  member.set_role(role);
  member.clear_budget();
  if (budget) member.set_budget(budget->value);
  return admit_member(account, member);
}

void Team::remove_member(const AccountId& account) {
  auto& members = *roster_.mutable_members();
  const auto known = std::ranges::find(members, account.key.get_view(), &wire::TeamMember::account);
  if (known != members.end()) members.erase(known);
}

Result<std::vector<AccountId>> Team::rotate_secret(Random& random) {
  std::vector<AccountId> unadmitted_accounts;
  for (const wire::TeamMember& member : roster_.members()) {
    ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(member.account(), "account"));
    if (member.admission_tag() != compute_admission_tag({key}))
      unadmitted_accounts.push_back({key});
  }
  for (const AccountId& account : unadmitted_accounts) remove_member(account);

  secrets_.other_secrets.push_back(secrets_.secret);
  secrets_.secret.rotated_key = random.generate_id<CipherKey>();
  std::string earlier_keys;
  for (const Secret& secret : secrets_.other_secrets)
    earlier_keys += secret.rotated_key->get_view();
  apply_keystream(derive_current_key(kEarlierSecretsLabel), earlier_keys, earlier_keys.data());
  roster_.set_earlier_secrets(earlier_keys);
  for (wire::TeamMember& member : *roster_.mutable_members())
    RETURN_IF_ERROR(admit_member({*PublicKey::from_bytes(member.account())}, member));
  return unadmitted_accounts;
}

}  // namespace larkspur
