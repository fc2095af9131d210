#pragma once

#include "session/session.hpp"

namespace larkspur {

// Runs `command`, and checks the connectivity while it waits for the network. Its progress and its
// error then name a local cause instead of blaming the ledger or the nodes.
Task<Result<>> run_with_diagnosis(Session& session, Task<Result<>> command);

// For a server: logs a local cause while its reads wait for the network, until it is cancelled.
Task<> log_delay_causes(Session& session);

}  // namespace larkspur
