#pragma once

#include <string>

#include "session/session.hpp"

namespace larkspur::client_app {

// Rebuilds the missing chunks of `link`, or with `repairs_all` of every upload, and stores them
// again at no cost. A listed upload without parity gets it, and with it a new link.
// `accepts_lost_records` requires `repairs_all`; see Catalog::accept_lost_records.
Task<Result<>> run_repair(Session& session, std::optional<std::string> link, bool repairs_all,
                          bool accepts_lost_records);

}  // namespace larkspur::client_app
