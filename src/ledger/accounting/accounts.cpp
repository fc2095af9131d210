#include "ledger/accounting/accounts.hpp"

#include "common/protocol/payment_code.hpp"
#include "common/rpc/transport.hpp"
#include "ledger/accounting/account_keys.hpp"
#include "ledger/accounting/team_access.hpp"
#include "ledger/accounting/text.hpp"

namespace larkspur::accounting {
namespace {

constexpr size_t kEntryKeySize = 32;
constexpr size_t kMaxEntryValueSize = 8 * kKiB;
constexpr size_t kEntryPageSize = 48;
static_assert(kEntryPageSize * (kMaxEntryValueSize + kKiB) <= kMaxBodySize);

Result<> validate_entry(const wire::PutEntryRequest& request) {
  if (wire::Collection_IsValid(request.collection()) && request.key().size() == kEntryKeySize &&
      request.value().size() <= kMaxEntryValueSize) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "an entry needs a known collection, a key of {} bytes and a value of at most "
                    "{} bytes; the key has {} and the value {}",
                    kEntryKeySize, kMaxEntryValueSize, request.key().size(),
                    request.value().size());
}

constexpr std::string_view kSelectSummaries =
    "SELECT account, balance, unpaid_earnings, is_frozen, label FROM accounts";

wire::AccountSummary decode_summary(const sql::Row& row) {
  wire::AccountSummary summary;
  summary.set_account(row[0].get_text());
  summary.set_balance(row[1].get_integer());
  summary.set_unpaid_earnings(row[2].get_integer());
  summary.set_is_frozen(row[3].get_integer() != 0);
  summary.set_label(row[4].get_text());
  return summary;
}

Result<std::string> resolve_payment_code(Connection& connection, std::string_view text) {
  ASSIGN_OR_RETURN(const std::string prefix, parse_payment_code(text));
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          "SELECT account FROM accounts WHERE substr(account, 1, 15) = $1 LIMIT 2", {prefix}));
  if (rows.size() == 1) return rows[0][0].get_text();
  if (rows.empty()) return make_error(ErrorCode::kNotFound, "no account has payment code {}", text);
  return make_error(ErrorCode::kInvalidArgument,
                    "several accounts have payment code {}; use the whole account instead", text);
}

// A restored freeze is the account's last known state, so each repeated `unfreeze` preceded it.
Result<> check_unfreeze_allowed(Connection& connection, std::string_view name) {
  ASSIGN_OR_RETURN(const auto is_restored,
                   connection.find_row("SELECT 1 FROM accounts, books WHERE account = $1 AND "
                                       "is_freeze_restored = 1 AND restore_state <> 'none'",
                                       {name}));
  if (!is_restored) return {};
  return make_error(
      ErrorCode::kPermissionDenied,
      "account {} was still frozen before the restore, so a repeated `unfreeze` would "
      "end a later freeze; to end it anyway, run `freeze` or `reconcile` first",
      name);
}

}  // namespace

Result<> create_account(Connection& connection, std::string_view name) {
  return connection.execute(
      "INSERT INTO accounts (account, balance, unpaid_earnings) VALUES ($1, 0, 0) "
      "ON CONFLICT DO NOTHING",
      {name});
}

Result<AccountMap> find_accounts(Connection& connection, std::span<const sql::Value> names) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_by_keys(
          "SELECT account, balance, unpaid_earnings, is_frozen FROM accounts WHERE account IN {}",
          names));
  AccountMap accounts;
  for (const sql::Row& row : rows) {
    accounts[row[0].get_text()] = {
        {row[1].get_integer()}, {row[2].get_integer()}, row[3].get_integer() != 0};
  }
  return accounts;
}

Result<std::optional<Account>> find_account(Connection& connection, std::string_view name) {
  ASSIGN_OR_RETURN(const AccountMap accounts, find_accounts(connection, sql::Row{name}));
  return accounts.empty() ? std::nullopt : std::optional(accounts.begin()->second);
}

Result<Account> get_account(Connection& connection, std::string_view name) {
  ASSIGN_OR_RETURN(const auto account, find_account(connection, name));
  if (account) return *account;
  return make_error(ErrorCode::kNotFound,
                    "account {} is unknown; its owner opens it with `larkspur init`", name);
}

Result<std::string> resolve_account(Connection& connection, std::string_view text) {
  if (has_payment_code_prefix(text)) return resolve_payment_code(connection, text);
  ASSIGN_OR_RETURN(const AccountId id, AccountId::from_text(text));
  RETURN_IF_ERROR(get_account(connection, id.to_text()));
  return id.to_text();
}

Result<bool> has_had_credit(Connection& connection, std::string_view name) {
  ASSIGN_OR_RETURN(
      const auto credit,
      connection.find_row(
          "SELECT 1 FROM journal WHERE credit_account = $1 AND kind <> 'payment' LIMIT 1", {name}));
  return credit.has_value();
}

Result<> check_spendable(const Account& account, Amount amount) {
  if (account.is_frozen) {
    return make_error(ErrorCode::kAccountFrozen, "the administrator has frozen the account");
  }
  if (account.balance >= amount) return {};
  return make_error(ErrorCode::kInsufficientFunds, "the balance {} does not cover the amount {}",
                    account.balance.value, amount.value);
}

Result<wire::FreezeAccountResponse> freeze_account(Connection& connection,
                                                   const wire::FreezeAccountRequest& request) {
  ASSIGN_OR_RETURN(const std::string name, resolve_account(connection, request.account()));
  if (!request.is_frozen()) RETURN_IF_ERROR(check_unfreeze_allowed(connection, name));
  // This is the last resort for a team whose lost roster no home has either. An unfreeze that ends
  // a freeze, as one that is repeated after a restore, does not mean that.
  ASSIGN_OR_RETURN(const auto previous, find_account(connection, name));
  if (!request.is_frozen() && previous && !previous->is_frozen)
    RETURN_IF_ERROR(admit_owners(connection, name));
  if (request.has_new_key()) {
    ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text(name));
    ASSIGN_OR_RETURN(const AccountId new_key, AccountId::from_text(request.new_key()));
    RETURN_IF_ERROR(assign_key(connection, account, new_key.key));
  }
  RETURN_IF_ERROR(connection.execute(
      "UPDATE accounts SET is_frozen = $1, is_freeze_restored = 0 WHERE account = $2",
      {request.is_frozen(), name}));
  wire::FreezeAccountResponse response;
  // Each unfreeze can admit a team's owners.
  response.set_is_new(!request.is_frozen() || !previous || !previous->is_frozen ||
                      request.has_new_key());
  response.set_account(name);
  return response;
}

Result<wire::LabelAccountResponse> label_account(Connection& connection,
                                                 const wire::LabelAccountRequest& request) {
  RETURN_IF_ERROR(validate_text(request.label(), "the label"));
  ASSIGN_OR_RETURN(const std::string name, resolve_account(connection, request.account()));
  RETURN_IF_ERROR(connection.execute("UPDATE accounts SET label = $1 WHERE account = $2",
                                     {request.label(), name}));
  wire::LabelAccountResponse response;
  response.set_account(name);
  return response;
}

Result<wire::AccountSummary> summarize_account(Connection& connection, std::string_view name) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(fmt::format("{} WHERE account = $1", kSelectSummaries), {name}));
  if (row) return decode_summary(*row);
  return make_error(ErrorCode::kNotFound, "account {} is unknown", name);
}

Result<wire::ListAccountsResponse> list_accounts(Connection& connection,
                                                 const wire::ListAccountsRequest& request) {
  const std::string query = fmt::format("{} WHERE account > $1 AND {} ORDER BY account LIMIT $2",
                                        kSelectSummaries, kUserAccountCondition);
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(query, {request.after_account(), kPageSize}));
  wire::ListAccountsResponse response;
  for (const sql::Row& row : rows) *response.add_items() = decode_summary(row);
  return response;
}

Result<int64_t> sum_net_credits(Connection& connection, std::string_view name) {
  // Money that left by a reversal, transfer or payout has bought no chunk and earns no quota.
  constexpr std::string_view kNetCreditQuery = R"(
    SELECT CAST(SUM(amount) AS BIGINT) FROM (
      SELECT amount FROM journal WHERE credit_account = $1 AND kind <> 'payment' AND kind <> 'refund'
      UNION ALL
      SELECT -amount FROM journal WHERE debit_account = $1 AND kind <> 'payment' AND kind <> 'refund'
    ) AS postings)";
  return connection.query_integer(kNetCreditQuery, {name});
}

bool is_within_entry_quota(int64_t entry_bytes, int64_t credited_amount, Amount price_floor) {
  return (entry_bytes - kBaseEntryQuota) / kEntryQuotaPerChunk <=
         credited_amount / price_floor.value;
}

Result<> charge_entry(Connection& connection, std::string_view name, size_t value_size,
                      Amount price_floor) {
  ASSIGN_OR_RETURN(const Account account, get_account(connection, name));
  if (account.is_frozen) return check_spendable(account, {});
  ASSIGN_OR_RETURN(const int64_t credited_amount, sum_net_credits(connection, name));
  if (credited_amount <= 0) {
    return make_error(ErrorCode::kInsufficientFunds, "account {} has not had a deposit yet", name);
  }
  ASSIGN_OR_RETURN(const int64_t entry_bytes,
                   connection.query_integer("UPDATE accounts SET entry_bytes = entry_bytes + $1 "
                                            "WHERE account = $2 RETURNING entry_bytes",
                                            {kEntryOverhead + value_size, name}));
  if (is_within_entry_quota(entry_bytes, credited_amount, price_floor)) return {};
  return make_error(ErrorCode::kInsufficientFunds,
                    "{} bytes of catalog and variant entries exceed the quota of account {}; a "
                    "deposit raises it",
                    entry_bytes, name);
}

Result<wire::PutEntryResponse> put_entry(Connection& connection, std::string_view name,
                                         const wire::PutEntryRequest& request, Amount price_floor) {
  RETURN_IF_ERROR(validate_entry(request));
  sql::Row entry = {name, static_cast<int>(request.collection()), sql::Blob{request.key()}};
  ASSIGN_OR_RETURN(const auto stored,
                   connection.find_row("SELECT entry_value FROM account_entries "
                                       "WHERE account = $1 AND collection = $2 AND entry_key = $3",
                                       entry));
  wire::PutEntryResponse response;
  response.set_value(stored ? stored->front().get_bytes() : request.value());
  if (stored) return response;
  RETURN_IF_ERROR(charge_entry(connection, name, request.value().size(), price_floor));
  entry.emplace_back(sql::Blob{request.value()});
  RETURN_IF_ERROR(connection.execute("INSERT INTO account_entries VALUES ($1, $2, $3, $4)", entry));
  return response;
}

Result<wire::ListEntriesResponse> list_entries(Connection& connection, std::string_view name,
                                               const wire::ListEntriesRequest& request) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT entry_key, entry_value FROM account_entries "
                                         "WHERE account = $1 AND collection = $2 "
                                         "AND entry_key > $3 ORDER BY entry_key LIMIT $4",
                                         {name, static_cast<int>(request.collection()),
                                          sql::Blob{request.after_key()}, kEntryPageSize}));
  wire::ListEntriesResponse response;
  for (const sql::Row& row : rows) {
    wire::AccountEntry& entry = *response.add_entries();
    entry.set_key(row[0].get_bytes());
    entry.set_value(row[1].get_bytes());
  }
  return response;
}

}  // namespace larkspur::accounting
