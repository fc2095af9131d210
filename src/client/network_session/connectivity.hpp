#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/transport/asio_loop.hpp"
#include "common/transport/transport_options.hpp"

namespace larkspur {

struct HostProbe {
  HostPort host;
  bool is_ledger = false;
  std::optional<Endpoint> endpoint;  // Absent if the name does not resolve.
  bool is_proxied = false;
  // The time until an authenticated answer.
  Result<Duration> latency;
};

struct Connectivity {
  std::vector<HostProbe> probes;
  // Set if no host has answered: the most likely cause, and what the user can do about it.
  std::optional<std::string> failure_cause;
};

// Calls the ledger and the first bootstrap nodes of `network` over new connections. If none
// answers, it also tries their ports 80 and 443, which firewalls and captive portals treat
// specially. It contacts no other host.
Task<Connectivity> check_connectivity(AsioLoop& loop, const NetworkConfig& network,
                                      TransportOptions options);

// Returns the distinct ports in the network file, such as "7400, 7401".
std::string list_ports(const NetworkConfig& network);

}  // namespace larkspur
