#pragma once

#include "apps/client/runner.hpp"
#include "apps/client/session.hpp"

namespace larkspur::client_app {

// Replaces the home's secret, at the ledger and in the recovery kit. After an interruption, the
// same command completes the rotation. The ledger learns of the new secret only once a kit with it
// is durable in `kit_copy`, a file or directory outside the home.
Task<Result<>> run_rotate_key(Session& session, std::string kit_copy);

// For a home whose secret the ledger refuses: completes the rotation to one of its pending secrets.
// Returns `refusal` if the ledger accepts none. `session` keeps the old secret.
Task<Result<>> resume_rotation(Session& session, Error refusal);

// Runs `command` with the secret that the home has now, and gives `session` its output.
Task<Result<>> run_with_current_secret(Session& session, Command command);

}  // namespace larkspur::client_app
