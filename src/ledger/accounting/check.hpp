#pragma once

#include <string>
#include <vector>

#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"

namespace larkspur::accounting {

// A backup of an earlier format version lacks these two columns.
inline std::string_view get_spent_earnings_expression(int64_t format_version) {
  return format_version < 3 ? "0" : "spent_earnings";
}
inline std::string_view get_unused_id_expression(int64_t format_version) {
  return format_version < kLogFormatVersion ? "0" : "unused_journal_id_count";
}

// Recomputes every stored total from the journal, and the journal's payments from the payment
// rows. It sorts whole tables, so it needs sql::kScanTimeout.
Result<wire::CheckBooksResponse> check_accounts(Connection& connection);

// Returns the problems of the payouts alone: missing numbers, and items that miss their total.
Result<std::vector<std::string>> check_payouts(Connection& connection);

}  // namespace larkspur::accounting
