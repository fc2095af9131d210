#pragma once

#include <span>
#include <string>

#include "ledger/accounting/accounts.hpp"

namespace larkspur::accounting {

enum class TransferKind { kDeposit, kReversal, kPayment, kEarnings, kPayout, kTransfer, kRefund };

std::string_view get_kind_name(TransferKind kind);

// One journal entry. It moves a positive `amount` from `debit_account` to `credit_account`.
struct Transfer {
  int64_t unix_time_s = 0;
  TransferKind kind = TransferKind::kDeposit;
  std::string debit_account;
  std::string credit_account;
  Amount amount;
  std::string reference;
  int64_t chunk_count = 0;
};

// Appends `transfers` with consecutive ids and returns the first id. It creates missing accounts
// and allows negative balances. Only this function and the next one change a balance.
Result<int64_t> post_transfers(Connection& connection, std::span<const Transfer> transfers);

// A payment entry can grow until the next multiple of this Unix time, so it lies within one day.
inline constexpr int64_t kPaymentPeriodS = 120;

struct PostedEntry {
  int64_t id = 0;
  int64_t unix_time_s = 0;
};

// Adds each payment to a recent entry with its payer, reference and period, unless that precedes a
// restored backup or an entry of another kind for the payer. Otherwise appends it. No two of
// `payments` have the same payer and reference.
Result<std::vector<PostedEntry>> post_payments(Connection& connection,
                                               std::span<const Transfer> payments);

Result<wire::ListHistoryResponse> list_history(Connection& connection, std::string_view name,
                                               const wire::ListHistoryRequest& request);

}  // namespace larkspur::accounting
