#pragma once

#include <functional>
#include <optional>
#include <string>

#include "common/core/endpoint.hpp"
#include "common/core/result.hpp"

// Blocking requests to the local IPv4 router, each of a few seconds at most.
namespace larkspur::node_app {

struct MappingRequest {
  Endpoint listen_endpoint;
  // A preference: the router may assign another.
  uint16_t external_port = 0;
  Duration lifetime{};
};

struct PortMapping {
  std::string protocol_name;
  uint16_t external_port = 0;
  std::optional<IpAddress> external_address;
  Duration lifetime{};
  // Asks the router to delete the mapping.
  std::function<void()> release;
};

// Each creates or renews a TCP mapping.
Result<PortMapping> map_port_by_nat_pmp(const MappingRequest& request);
Result<PortMapping> map_port_by_upnp(const MappingRequest& request);

}  // namespace larkspur::node_app
