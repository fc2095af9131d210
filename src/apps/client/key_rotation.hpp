#pragma once

#include "apps/client/session.hpp"

namespace larkspur::client_app {

// Replaces the home's secret, at the ledger and in the recovery kit. After an interruption, the
// same command completes the rotation.
Task<Result<>> run_rotate_key(Session& session);

}  // namespace larkspur::client_app
