#pragma once

#include "ledger/bank_import/entry.hpp"

namespace larkspur::bank_import {

// Sets the defect of each credit in `entries` that a debit may take back, or that may return a
// debit. Banks mark a return in many ways or not at all, and add or subtract their fees.
void hold_returned_transfers(std::vector<Entry>& entries);

}  // namespace larkspur::bank_import
