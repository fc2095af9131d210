#pragma once

#include "ledger/witness_import.hpp"

namespace larkspur::ledger {

// Closes each epoch when it is due, forever. Several processes may do so: the books decide.
Task<> run_epochs(const Context& context, WitnessImport& witnesses);

}  // namespace larkspur::ledger
