#pragma once

#include <map>
#include <optional>
#include <string>

#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"
#include "wire/ledger.pb.h"

namespace larkspur::accounting {

// An account's name is the text form of an AccountId, or one of these.
inline constexpr std::string_view kDepositsAccount = "system:deposits";
inline constexpr std::string_view kEscrowAccount = "system:escrow";
inline constexpr std::string_view kPayoutsAccount = "system:payouts";
// Selects the rows of the table accounts that belong to users.
inline constexpr std::string_view kUserAccountCondition = "account NOT LIKE 'system:%'";

inline constexpr size_t kEntryOverhead = 128;
// The quota grows with each chunk that the account's credits buy at the floor price. An upload
// needs at most one catalog entry and 15 variant entries of one byte per chunk.
inline constexpr int64_t kBaseEntryQuota = kMiB;
inline constexpr int64_t kEntryQuotaPerChunk = 4 * kKiB;

// Returns the amount that earns the account `name` its quota.
Result<int64_t> sum_net_credits(Connection& connection, std::string_view name);
bool is_within_entry_quota(int64_t entry_bytes, int64_t credited_amount, Amount price_floor);

struct Account {
  Amount balance;
  // The earnings that are neither spent nor paid out. Only this part of the balance is paid out.
  Amount unpaid_earnings{};
  bool is_frozen = false;
};

using AccountMap = std::map<std::string, Account>;  // By name.

// Has no effect if the account exists.
Result<> create_account(Connection& connection, std::string_view name);
Result<AccountMap> find_accounts(Connection& connection, std::span<const sql::Value> names);
Result<std::optional<Account>> find_account(Connection& connection, std::string_view name);
// Returns kNotFound if the account does not exist.
Result<Account> get_account(Connection& connection, std::string_view name);
// Returns the name for `text`, or an error unless it is an existing account's id or payment code.
Result<std::string> resolve_account(Connection& connection, std::string_view text);

Result<bool> has_had_credit(Connection& connection, std::string_view name);
// Returns kAccountFrozen or kInsufficientFunds unless `account` may spend `amount`.
Result<> check_spendable(const Account& account, Amount amount);

Result<wire::FreezeAccountResponse> freeze_account(Connection& connection,
                                                   const wire::FreezeAccountRequest& request);
Result<wire::LabelAccountResponse> label_account(Connection& connection,
                                                 const wire::LabelAccountRequest& request);
Result<wire::AccountSummary> summarize_account(Connection& connection, std::string_view name);
Result<wire::ListAccountsResponse> list_accounts(Connection& connection,
                                                 const wire::ListAccountsRequest& request);

// Only an account that has ever been credited stores entries, since anyone can open an account.
// Its quota grows with its credits; past it the error is kInsufficientFunds.
Result<> charge_entry(Connection& connection, std::string_view name, size_t value_size,
                      Amount price_floor);
// Counts a new entry with charge_entry.
Result<wire::PutEntryResponse> put_entry(Connection& connection, std::string_view name,
                                         const wire::PutEntryRequest& request, Amount price_floor);
Result<wire::ListEntriesResponse> list_entries(Connection& connection, std::string_view name,
                                               const wire::ListEntriesRequest& request);

}  // namespace larkspur::accounting
