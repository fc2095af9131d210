#pragma once

#include <set>

#include "fuzz_target.hpp"
#include "ledger/accounting/references.hpp"
#include "ledger/bank_import/entry.hpp"

namespace larkspur::fuzz {

// Returns whether `file` has a deposit.
inline bool check_bank_export(const Result<bank_import::BankExport>& file) {
  if (!file) return false;
  std::set<std::string> hashes;
  for (const bank_import::BankRow& row : file->rows) {
    if (!row.deposit) continue;
    check_invariant(row.deposit->amount() > 0, "a deposit is positive");
    check_invariant(accounting::parse_reference(row.deposit->reference()).has_value(),
                    "a deposit has a valid reference");
    check_invariant(hashes.insert(row.deposit->alternative_reference()).second,
                    "no two rows have one hash");
  }
  return !hashes.empty();
}

}  // namespace larkspur::fuzz
