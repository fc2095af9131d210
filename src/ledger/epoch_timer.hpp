#pragma once

#include "ledger/witnesses.hpp"

namespace larkspur::ledger {

// Closes each epoch when it is due, forever. Several processes may do so: the books decide.
Task<> run_epochs(const Context& context, Witnesses& witnesses);

}  // namespace larkspur::ledger
