#include "ledger/accounting/team_access.hpp"

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

Result<StoredRoster> read_roster(Connection& connection, const AccountId& team) {
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT roster, min_version FROM teams JOIN team_counters "
                                       "USING (account) WHERE account = $1",
                                       {team.to_text()}));
  StoredRoster stored;
  if (!row) return stored;
  ASSIGN_OR_RETURN(stored.envelope, parse_message<wire::Signed>((*row)[0].get_bytes()));
  ASSIGN_OR_RETURN(stored.roster, parse_message<wire::TeamRoster>(stored.envelope.body()));
  stored.is_outdated = stored.roster.version() < (*row)[1].get_integer();
  return stored;
}

Result<Actor> resolve_actor(Connection& connection, const Credential& credential) {
  ASSIGN_OR_RETURN(const AccountKey key,
                   resolve_owner(connection, credential.public_key, credential.is_rotated_key));
  if (credential.team.empty()) return Actor{key, key.account};
  ASSIGN_OR_RETURN(const auto team_key, parse_id<PublicKey>(credential.team, "team"));
  const AccountId team{team_key};
  ASSIGN_OR_RETURN(const StoredRoster stored, read_roster(connection, team));
  if (stored.is_outdated) {
    return make_error(ErrorCode::kUnavailable,
                      "a restore has lost the last change of the team's members; a member who "
                      "has used the team since must run `larkspur team list` in that home");
  }
  const wire::TeamMember* member = find_member(stored.roster, key.account);
  if (member == nullptr) {
    return make_error(ErrorCode::kPermissionDenied,
                      "account {} is no member of team {}; an owner has removed it, or must first "
                      "add it with `larkspur team add`",
                      key.account.to_text(), team.to_text());
  }
  // The key of a frozen account may be stolen.
  ASSIGN_OR_RETURN(const auto own_account, find_account(connection, key.account.to_text()));
  if (own_account && own_account->is_frozen) RETURN_IF_ERROR(check_spendable(*own_account, {}));
  return Actor{key,
               team,
               member->role(),
               member->has_budget() ? std::optional(Amount{member->budget()}) : std::nullopt,
               member->number(),
               get_generation(stored.roster),
               stored.roster.version()};
}

Result<Amount> get_spending(Connection& connection, const AccountId& team,
                            const AccountId& member) {
  constexpr std::string_view kQuery = R"(
    SELECT spent_amount + recovered_amount - exempt_amount FROM team_members, team_counters
    WHERE member = $1 AND team = $2 AND account = $2)";
  ASSIGN_OR_RETURN(const int64_t amount,
                   connection.query_integer(kQuery, {member.to_text(), team.to_text()}));
  return Amount{amount};
}

Result<std::optional<Amount>> get_remaining_budget(Connection& connection, const Actor& actor) {
  if (!actor.budget) return std::nullopt;
  ASSIGN_OR_RETURN(const Amount spending,
                   get_spending(connection, actor.account, actor.key.account));
  return std::max(*actor.budget - spending, Amount());
}

Result<> charge_budget(Connection& connection, const Actor& actor, Amount amount) {
  if (!actor.is_team()) return {};
  ASSIGN_OR_RETURN(const auto remainder, get_remaining_budget(connection, actor));
  if (remainder && *remainder < amount) {
    return make_error(ErrorCode::kSpendingLimit,
                      "the rest {} of this member's budget {} does not cover the amount {}; an "
                      "owner raises it with `larkspur team add --budget`",
                      remainder->value, actor.budget->value, amount.value);
  }
  return connection.execute(
      "UPDATE team_members SET spent_amount = spent_amount + $1 WHERE member = $2 AND team = $3",
      {amount.value, actor.key.account.to_text(), actor.account.to_text()});
}

Result<> add_recovered_spending(Connection& connection, const AccountId& payer, Amount amount) {
  return connection.execute(
      "UPDATE team_counters SET recovered_amount = recovered_amount + $1 WHERE account = $2",
      {amount.value, payer.to_text()});
}

}  // namespace larkspur::accounting
