#pragma once

#include "session/session.hpp"

namespace larkspur::client_app {

// Checks the home and the way to the ledger and the nodes, and names the cause of each failure.
Task<Result<>> run_doctor(Session& session);

}  // namespace larkspur::client_app
