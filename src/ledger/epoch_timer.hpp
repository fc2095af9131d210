#pragma once

#include "ledger/network_publisher.hpp"

namespace larkspur::ledger {

// Closes each epoch when it is due, forever. Several processes may do so: the books decide.
Task<> run_epochs(const Context& context, NetworkPublisher& publisher, WitnessImport& witnesses);

}  // namespace larkspur::ledger
