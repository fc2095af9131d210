#pragma once

#include "ledger/accounting/references.hpp"
#include "ledger/accounting/row_matching.hpp"

// Stores and loads what match_rows compares. A deposit that only one row has listed, under the
// deposit's own reference, is indexed by that row's source and date, so that most imports skip it.
namespace larkspur::accounting {

inline constexpr std::string_view kRowHashPrefix = "row:";

// Returns, oldest first, those transfers of `amount` to `account` that can affect a match of
// `rows`.
Result<std::vector<KnownTransfer>> list_known_transfers(Connection& connection,
                                                        std::string_view account, Amount amount,
                                                        std::span<const wire::DepositRequest> rows);

// Adds the origin of `row` to the deposits that have its hash. `is_only_origin` tells that it has
// just created the deposit, with an unchanged reference.
Result<> record_origin(Connection& connection, const wire::DepositRequest& row,
                       bool is_only_origin);

}  // namespace larkspur::accounting
