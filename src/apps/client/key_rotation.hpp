#pragma once

#include "apps/client/runner.hpp"
#include "session/session.hpp"

namespace larkspur::client_app {

// Replaces the home's secret, at the ledger and in the recovery kit. Until it has reported its
// success, the same command completes the same rotation. The ledger learns of the new secret only
// once a kit with it is durable in `kit_copy`, a file or directory outside the home.
Task<Result<>> run_rotate_key(Session& session, std::string kit_copy);

// Runs `command` with the secret that the home has now, and gives `session` its output.
Task<Result<>> run_with_current_secret(Session& session, Command command);

}  // namespace larkspur::client_app
