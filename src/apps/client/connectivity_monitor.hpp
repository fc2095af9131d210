#pragma once

#include "apps/client/session.hpp"

namespace larkspur::client_app {

// Runs `command`, and checks the connectivity while it waits for the network. Its progress and its
// error then name a local cause instead of blaming the ledger or the nodes.
Task<Result<>> run_with_diagnosis(Session& session, Task<Result<>> command);

}  // namespace larkspur::client_app
