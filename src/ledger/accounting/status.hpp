#pragma once

#include "ledger/accounting/schema.hpp"
#include "wire/admin.pb.h"

// Summaries whose cost does not grow with the number of payments.
namespace larkspur::accounting {

Result<wire::BookTotals> get_totals(Connection& connection);
Result<wire::BooksStatus> get_status(Connection& connection, int64_t unix_time_s);

}  // namespace larkspur::accounting
