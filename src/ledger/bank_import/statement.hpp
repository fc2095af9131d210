#pragma once

#include "ledger/bank_import/entry.hpp"

namespace larkspur::bank_import {

// Reads a file in camt.053, MT940 or OFX. Fails with kCorruptData if it is none of them, is cut
// off, or contradicts its own balances or totals.
Result<BankExport> parse_statement_file(std::string_view bytes, const Currency& currency);

}  // namespace larkspur::bank_import
