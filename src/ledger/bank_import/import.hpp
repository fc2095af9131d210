#pragma once

#include <functional>
#include <set>
#include <span>

#include "ledger/bank_import/entry.hpp"

namespace larkspur::bank_import {

// Rows by their numbers, or all those that may repeat an earlier deposit.
struct RowSelection {
  std::set<size_t> numbers{};
  bool has_all = false;
};

struct ImportOptions {
  bool is_dry_run = false;
  bool is_repeated = false;  // As in DepositRequest.
  Date today = Date::max();  // A row that is booked later is held back.
  // The treasurer's decisions on rows that may repeat an earlier deposit.
  RowSelection new_rows{};
  RowSelection recorded_rows{};
};

using LedgerCall =
    std::function<Result<wire::ImportDepositsResponse>(const wire::ImportDepositsRequest&)>;

// Sends the deposits of `rows` to the ledger in batches, and returns one outcome per row.
Result<std::vector<wire::DepositOutcome>> import_rows(std::span<const BankRow> rows,
                                                      const ImportOptions& options,
                                                      const LedgerCall& call_ledger);

}  // namespace larkspur::bank_import
