#pragma once

#include <string>
#include <vector>

#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"

namespace larkspur::accounting {

// Recomputes every stored total from the journal, and the journal's payments from the payment
// rows. It reads whole tables, so it needs sql::kScanTimeout.
Result<wire::CheckBooksResponse> check_books(Connection& connection);

// Returns the problems of the payouts alone: missing numbers, and items that miss their total.
Result<std::vector<std::string>> check_payouts(Connection& connection);

}  // namespace larkspur::accounting
