#pragma once

#include "ledger/accounting/check.hpp"

namespace larkspur::accounting {

inline constexpr int64_t kCheckPageSize = 1 << 20;

// Verifies the rules of check_accounts in pages, each of about `page_size` journal entries and as
// many payments, in a transaction of its own and without sorting. Those rows never change. Each
// rule's equations are multiplied by pseudorandom weights and added up, and only if that sum is
// wrong does the last page call check_accounts. That page also checks the structure of the other
// tables. Only the payments of entries that are added after the first page stay unchecked.
Result<wire::CheckBooksResponse> check_page(Connection& connection,
                                            const wire::CheckBooksRequest& request,
                                            int64_t page_size = kCheckPageSize);

}  // namespace larkspur::accounting
