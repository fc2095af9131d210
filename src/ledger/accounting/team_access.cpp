#include "ledger/accounting/team_access.hpp"

#include <set>

#include "common/rpc/catalog_rpc.hpp"
#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {
namespace {

// A member's quota grows with what that member has spent. So half of the quota that the team's
// credits earn is left to the owners, and no member uses what another one earns.
constexpr int64_t kBaseMemberQuota = kBaseEntryQuota / 8;
constexpr int64_t kMemberQuotaPerChunk = kEntryQuotaPerChunk / 2;
// An addition pays for at least a manifest chunk and its mirror.
static_assert(2 * kMemberQuotaPerChunk >= kMaxCatalogValueSize + kEntryOverhead);

// By the team's name. The default value is that of a team without a roster.
using RosterMap = std::map<std::string, Result<StoredRoster>>;

Result<StoredRoster> decode_roster(const sql::Row& row) {
  StoredRoster stored;
  ASSIGN_OR_RETURN(stored.envelope, parse_message<wire::Signed>(row[1].get_bytes()));
  ASSIGN_OR_RETURN(stored.roster, parse_message<wire::TeamRoster>(stored.envelope.body()));
  const int64_t min_version = row[2].get_integer();
  stored.is_outdated = stored.roster.version() < std::abs(min_version);
  stored.admits_owners = min_version < 0;
  return stored;
}

Result<RosterMap> read_rosters(Connection& connection, const std::set<AccountId>& teams) {
  sql::Row names;
  for (const AccountId& team : teams) names.emplace_back(team.to_text());
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_by_keys("SELECT account, roster, min_version FROM teams JOIN "
                                            "team_counters USING (account) WHERE account IN {}",
                                            names));
  RosterMap rosters;
  for (const sql::Row& row : rows) rosters[row[0].get_text()] = decode_roster(row);
  return rosters;
}

Result<Actor> resolve_member(const AccountKey& key, const Account& own_account,
                             const AccountId& team, const StoredRoster& stored) {
  const wire::TeamMember* member = find_member(stored.roster, key.account);
  if (stored.is_outdated &&
      !(stored.admits_owners && member != nullptr && member->role() == wire::TEAM_ROLE_OWNER)) {
    return make_error(ErrorCode::kUnavailable,
                      "a restore has lost the last change of the team's members; a member who "
                      "has used the team since must run `larkspur team list` in that home{}",
                      stored.admits_owners ? ", or an owner must repeat that change" : "");
  }
  if (member == nullptr) {
    return make_error(ErrorCode::kPermissionDenied,
                      "account {} is no member of team {}; an owner has removed it, or must first "
                      "add it with `larkspur team add`",
                      key.account.to_text(), team.to_text());
  }
  // The key of a frozen account may be stolen.
  if (own_account.is_frozen) RETURN_IF_ERROR(check_spendable(own_account, {}));
  return Actor{key,
               team,
               member->role(),
               member->has_budget() ? std::optional(Amount{member->budget()}) : std::nullopt,
               member->number(),
               get_generation(stored.roster),
               stored.roster.version()};
}

}  // namespace

Result<StoredRoster> read_roster(Connection& connection, const AccountId& team) {
  ASSIGN_OR_RETURN(RosterMap rosters, read_rosters(connection, {team}));
  return rosters[team.to_text()];
}

// The sign of `min_version` stores it, so that a further lost roster resets it.
Result<> admit_owners(Connection& connection, const std::string& account) {
  return connection.execute(
      "UPDATE team_counters SET min_version = -ABS(min_version) WHERE account = $1", {account});
}

Result<Actor> resolve_actor(Connection& connection, const Credential& credential) {
  ASSIGN_OR_RETURN(const auto actors, resolve_actors(connection, {&credential, 1}));
  return actors.front();
}

Result<std::vector<Result<Actor>>> resolve_actors(Connection& connection,
                                                  std::span<const Credential> credentials) {
  std::vector<PublicKey> public_keys(credentials.size());
  std::ranges::transform(credentials, public_keys.begin(), &Credential::public_key);
  ASSIGN_OR_RETURN(const auto keys, resolve_callers(connection, public_keys));
  std::set<AccountId> teams;
  sql::Row member_names;
  for (size_t index = 0; index < credentials.size(); ++index) {
    if (credentials[index].team.empty() || !keys[index]) continue;
    if (const auto team_key = parse_id<PublicKey>(credentials[index].team, "team"))
      teams.insert({*team_key});
    member_names.emplace_back(keys[index]->account.to_text());
  }
  ASSIGN_OR_RETURN(RosterMap rosters, read_rosters(connection, teams));
  ASSIGN_OR_RETURN(AccountMap member_accounts, find_accounts(connection, member_names));

  const auto resolve_credential = [&](size_t index) -> Result<Actor> {
    const Credential& credential = credentials[index];
    ASSIGN_OR_RETURN(const AccountKey key, keys[index]);
    RETURN_IF_ERROR(check_rotation_known(key, credential.is_rotated_key));
    if (credential.team.empty()) return Actor{key, key.account};
    ASSIGN_OR_RETURN(const auto team_key, parse_id<PublicKey>(credential.team, "team"));
    const AccountId team{team_key};
    const Result<StoredRoster>& stored = rosters[team.to_text()];
    if (!stored) return std::unexpected(stored.error());
    return resolve_member(key, member_accounts[key.account.to_text()], team, *stored);
  };
  std::vector<Result<Actor>> actors;
  while (actors.size() < credentials.size()) actors.push_back(resolve_credential(actors.size()));
  return actors;
}

Result<wire::TeamState::Spending> get_spending(Connection& connection, const AccountId& team,
                                               const AccountId& member) {
  constexpr std::string_view kQuery = R"(
    SELECT spent_amount, recovered_amount FROM team_members, team_counters
    WHERE member = $1 AND team = $2 AND account = $2)";
  ASSIGN_OR_RETURN(const auto row, connection.find_row(kQuery, {member.to_text(), team.to_text()}));
  wire::TeamState::Spending spending;
  spending.set_account(member.key.to_bytes());
  if (!row) return spending;
  spending.set_recovered_amount(std::max<int64_t>((*row)[1].get_integer(), 0));
  spending.set_amount((*row)[0].get_integer() + spending.recovered_amount());
  return spending;
}

Result<std::optional<Amount>> get_remaining_budget(Connection& connection, const Actor& actor) {
  if (!actor.budget) return std::nullopt;
  ASSIGN_OR_RETURN(const auto spending, get_spending(connection, actor.account, actor.key.account));
  return std::max(*actor.budget - Amount{spending.amount()}, Amount());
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

Result<> charge_member_quota(Connection& connection, const Actor& actor, size_t value_size,
                             Amount price_floor) {
  if (actor.role == wire::TEAM_ROLE_OWNER) return {};
  constexpr std::string_view kStatement = R"(
    UPDATE team_members SET entry_bytes = entry_bytes + $1 WHERE member = $2 AND team = $3
    RETURNING entry_bytes, spent_amount)";
  ASSIGN_OR_RETURN(const auto row, connection.find_row(kStatement, {kEntryOverhead + value_size,
                                                                    actor.key.account.to_text(),
                                                                    actor.account.to_text()}));
  const int64_t entry_bytes = row.value()[0].get_integer();
  if ((entry_bytes - kBaseMemberQuota) / kMemberQuotaPerChunk <=
      row.value()[1].get_integer() / price_floor.value)
    return {};
  return make_error(ErrorCode::kSpendingLimit,
                    "{} bytes of catalog records exceed the quota of this member, which grows with "
                    "each chunk that the member pays for; other members are not affected",
                    entry_bytes);
}

Result<> add_recovered_spending(Connection& connection, const AccountId& payer, Amount amount) {
  return connection.execute(
      "UPDATE team_counters SET recovered_amount = recovered_amount + $1 WHERE account = $2",
      {amount.value, payer.to_text()});
}

Result<> offset_missing_spending(Connection& connection) {
  return connection.execute(R"(
    UPDATE team_counters SET recovered_amount = amount FROM (
      SELECT account AS team_account,
             (SELECT COALESCE(SUM(amount), 0) FROM journal WHERE kind = 'payment'
                AND substr(debit_account, 1, 8) = substr(account, 1, 8)
                AND debit_account || '' = account) +
             (SELECT COALESCE(SUM(amount), 0) FROM account_transfers CROSS JOIN journal
              WHERE account_transfers.account = team_counters.account AND id = journal_id) -
             (SELECT COALESCE(SUM(spent_amount), 0) FROM team_members WHERE team = account) AS amount
      FROM team_counters) AS unattributed
    WHERE account = team_account AND amount < recovered_amount)");
}

Result<> clear_spending_offsets(Connection& connection) {
  return connection.execute(
      "UPDATE team_counters SET recovered_amount = 0 WHERE recovered_amount < 0");
}

}  // namespace larkspur::accounting
