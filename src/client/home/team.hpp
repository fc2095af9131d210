#pragma once

#include "client/home/recovery_kit.hpp"
#include "common/core/random.hpp"
#include "common/protocol/team_record.hpp"

namespace larkspur {

// One version of a team's roster, with the secrets that it gives to one member. See
// docs/design/teams.md.
class Team {
 public:
  // Returns a team that the ledger does not know yet, with `owner` as its only member.
  static Result<Team> create(const std::string& name, const AccountId& owner, Random& random);
  // Accepts any secret of the member's account. It does not verify the ledger's signature.
  static Result<Team> from_roster(const wire::Signed& envelope, const Secret& member_secret);

  const AccountId& get_id() const { return id_; }
  const std::string& get_name() const { return name_; }
  wire::TeamRole get_role() const { return role_; }
  const wire::TeamRoster& get_roster() const { return roster_; }
  // Lacks the changes of the methods below.
  const wire::Signed& get_envelope() const { return envelope_; }
  // Returns the secrets in the form of an account's. That of generation i is other_secrets[i].
  const RecoveryKit& get_secrets() const { return secrets_; }

  // Returns the catalog secrets that only other rosters of this home have had, because a restore of
  // the ledger has lost those.
  const std::vector<Secret>& get_retired_secrets() const { return retired_secrets_; }
  // Returns the catalog secrets of the roster of `other` that this roster lacks.
  std::vector<Secret> list_absent_secrets(const Team& other) const;
  void add_retired_secrets(const Team& other);

  // Adds `account`, or changes its role and budget.
  Result<> set_member(const AccountId& account, wire::TeamRole role, std::optional<Amount> budget);
  void remove_member(const AccountId& account);
  // Gives the members a new catalog secret. It first removes, and then returns, those whom no owner
  // has admitted.
  Result<std::vector<AccountId>> rotate_secret(Random& random);

 private:
  Team() = default;

  CipherKey derive_current_key(std::string_view label) const {
    return derive_key(*secrets_.secret.rotated_key, label);
  }
  std::string compute_admission_tag(const AccountId& account) const;
  Result<> admit_member(const AccountId& account, wire::TeamMember& member) const;

  AccountId id_;
  std::string name_;
  wire::TeamRole role_ = wire::TEAM_ROLE_OWNER;
  wire::Signed envelope_;
  wire::TeamRoster roster_;
  RecoveryKit secrets_;
  std::vector<Secret> retired_secrets_;
};

}  // namespace larkspur
