#include "ledger/accounting/account_keys.hpp"

#include <map>
#include <set>

#include "ledger/accounting/accounts.hpp"
#include "ledger/accounting/restore.hpp"

namespace larkspur::accounting {
namespace {

// A rotation is free, so this bounds what an account can store beyond its quota.
constexpr int64_t kMaxGeneration = 100;

// A key without a row is generation 0 of its own account.
Result<std::vector<AccountKey>> look_up_keys(Connection& connection,
                                             std::span<const PublicKey> public_keys) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_by_keys(
          "SELECT public_key, account, generation FROM account_keys WHERE public_key IN {}",
          sql::Row(public_keys.begin(), public_keys.end())));
  std::map<PublicKey, AccountKey> stored_keys;
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text(row[1].get_text()));
    const auto public_key = row[0].get_id<PublicKey>();
    stored_keys.emplace(public_key, AccountKey{account, public_key, row[2].get_integer()});
  }
  std::vector<AccountKey> keys;
  for (const PublicKey& public_key : public_keys) {
    const auto found = stored_keys.find(public_key);
    keys.push_back(found == stored_keys.end() ? AccountKey{{public_key}, public_key}
                                              : found->second);
  }
  return keys;
}

Result<AccountKey> look_up_key(Connection& connection, const PublicKey& public_key) {
  ASSIGN_OR_RETURN(const auto keys, look_up_keys(connection, {&public_key, 1}));
  return keys.front();
}

Result<> check_rotation_allowed(Connection& connection, const AccountId& account) {
  // Restored ledger tables may lack a rotation, and then take a replaced key for the newest one.
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state == RestoreState::kRestored) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the ledger was restored from a backup, and rotates no key until its "
                      "`reconcile` has ended; ask the collective to freeze the account meanwhile");
  }
  // Anyone can open an account, and each rotation gets a free chunk on the nodes.
  ASSIGN_OR_RETURN(const bool has_credit, has_had_credit(connection, account.to_text()));
  constexpr std::string_view kFundedTeamQuery = R"(
    SELECT 1 FROM team_members CROSS JOIN journal
    WHERE member = $1 AND credit_account = team AND kind <> 'payment' LIMIT 1)";
  ASSIGN_OR_RETURN(const auto funded_team,
                   connection.find_row(kFundedTeamQuery, {account.to_text()}));
  if (has_credit || funded_team) return {};
  return make_error(
      ErrorCode::kInsufficientFunds,
      "account {} has never had a balance or a team with one, so it has nothing to protect; run "
      "`larkspur init` with a new --home instead",
      account.to_text());
}

Result<> add_new_key(Connection& connection, const AccountKey& key) {
  RETURN_IF_ERROR(check_rotation_allowed(connection, key.account));
  ASSIGN_OR_RETURN(const AccountKey existing, look_up_key(connection, key.public_key));
  ASSIGN_OR_RETURN(const auto other_account, find_account(connection, existing.account.to_text()));
  if (other_account) {
    return make_error(ErrorCode::kAlreadyExists, "the new key already belongs to an account");
  }
  return record_key(connection, key);
}

}  // namespace

Result<bool> is_team_account(Connection& connection, const AccountId& account) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row("SELECT 1 FROM team_counters WHERE account = $1", {account.to_text()}));
  return row.has_value();
}

Result<std::vector<Result<AccountKey>>> resolve_callers(Connection& connection,
                                                        std::span<const PublicKey> public_keys) {
  ASSIGN_OR_RETURN(const auto keys, look_up_keys(connection, public_keys));
  sql::Row names;
  for (const AccountKey& key : keys) names.emplace_back(key.account.to_text());
  ASSIGN_OR_RETURN(
      const auto team_rows,
      connection.query_by_keys("SELECT account FROM team_counters WHERE account IN {}", names));
  std::set<std::string> team_names;
  for (const sql::Row& row : team_rows) team_names.insert(row[0].get_text());
  ASSIGN_OR_RETURN(
      const auto generation_rows,
      connection.query_by_keys(
          "SELECT account, MAX(generation) FROM account_keys WHERE account IN {} GROUP BY account",
          names));
  std::map<std::string, int64_t> newest_generations;
  for (const sql::Row& row : generation_rows)
    newest_generations[row[0].get_text()] = row[1].get_integer();

  std::vector<Result<AccountKey>> callers(keys.begin(), keys.end());
  for (size_t index = 0; index < keys.size(); ++index) {
    const std::string& name = names[index].get_text();
    if (team_names.contains(name)) {
      callers[index] =
          make_error(ErrorCode::kPermissionDenied,
                     "a team's own key is no credential; each member uses that of their account");
    } else if (newest_generations[name] > keys[index].generation) {
      callers[index] = make_error(
          ErrorCode::kPermissionDenied,
          "`larkspur key rotate` has replaced this secret; run `larkspur init "
          "--recovery-key` with the new recovery kit, or repeat an interrupted rotation");
    }
  }
  return callers;
}

Result<AccountKey> resolve_caller(Connection& connection, const PublicKey& public_key) {
  ASSIGN_OR_RETURN(const auto callers, resolve_callers(connection, {&public_key, 1}));
  return callers.front();
}

Result<> check_rotation_known(const AccountKey& key, bool is_rotated_key) {
  if (!is_rotated_key || key.generation > 0) return {};
  return make_error(
      ErrorCode::kNotFound,
      "the ledger lacks the `larkspur key rotate` that created this secret, as after a restore "
      "from an earlier backup; repeat that command in the home that ran it, or run `larkspur init "
      "--recovery-key` with the previous recovery kit and a new --home");
}

Result<bool> rotate_key(Connection& connection, const PublicKey& caller, const AccountId& account,
                        const PublicKey& new_key) {
  ASSIGN_OR_RETURN(const AccountKey old_key, look_up_key(connection, caller));
  if (old_key.account != account) {
    return make_error(ErrorCode::kPermissionDenied, "the caller is no key of account {}",
                      account.to_text());
  }
  const AccountKey next_key{account, new_key, old_key.generation + 1};
  ASSIGN_OR_RETURN(const AccountKey existing, look_up_key(connection, new_key));
  if (existing.account == account && existing.generation > old_key.generation) {
    RETURN_IF_ERROR(resolve_caller(connection, new_key));
    return false;
  }
  RETURN_IF_ERROR(resolve_caller(connection, caller));
  if (next_key.generation > kMaxGeneration) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the account has reached the limit of {} key rotations", kMaxGeneration);
  }
  ASSIGN_OR_RETURN(const auto state, find_account(connection, account.to_text()));
  if (state && state->is_frozen) RETURN_IF_ERROR(check_spendable(*state, {}));
  RETURN_IF_ERROR(add_new_key(connection, next_key));
  return true;
}

Result<> assign_key(Connection& connection, const AccountId& account, const PublicKey& new_key) {
  ASSIGN_OR_RETURN(const int64_t generation,
                   connection.query_integer(
                       "SELECT COALESCE(MAX(generation), 0) FROM account_keys WHERE account = $1",
                       {account.to_text()}));
  ASSIGN_OR_RETURN(const AccountKey existing, look_up_key(connection, new_key));
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (existing.generation > 0 && existing.account == account &&
      (existing.generation == generation || state != RestoreState::kNone)) {
    return {};
  }
  return add_new_key(connection, {account, new_key, generation + 1});
}

Result<> record_key(Connection& connection, const AccountKey& key) {
  if (key.generation == 0) return {};
  return connection.execute("INSERT INTO account_keys VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
                            {key.public_key, key.account.to_text(), key.generation});
}

}  // namespace larkspur::accounting
