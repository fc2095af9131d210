#pragma once

#include <string>

#include "apps/client/session.hpp"

namespace larkspur::client_app {

// Rebuilds the missing chunks of `link`, or with `repairs_all` of every upload, and stores them
// again at no cost. A listed upload without parity gets it, and with it a new link.
Task<Result<>> run_repair(Session& session, std::optional<std::string> link, bool repairs_all);

}  // namespace larkspur::client_app
