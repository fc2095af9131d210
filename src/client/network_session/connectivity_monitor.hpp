#pragma once

#include "client/network_session/job.hpp"
#include "client/network_session/socket_transports.hpp"

namespace larkspur {

// Runs `command`, and checks the connectivity while it waits for the network. Its progress and its
// error then name a local cause instead of blaming the ledger or the nodes.
Task<Result<>> run_with_diagnosis(const SocketTransports& transports, Job& job,
                                  Task<Result<>> command);

// For a server: logs a local cause while its reads wait for the network, until it is cancelled.
Task<> log_delay_causes(const SocketTransports& transports, Job& job);

}  // namespace larkspur
