#pragma once

#include "ledger/services/network_publisher.hpp"

namespace larkspur::ledger {

// Closes each epoch when it is due, forever. Several processes may do so: the ledger tables decide.
Task<> run_epochs(const Context& context, NetworkPublisher& publisher,
                  CheckpointImport& checkpoint_import);

}  // namespace larkspur::ledger
