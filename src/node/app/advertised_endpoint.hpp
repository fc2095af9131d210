#pragma once

#include "node/app/port_mapper.hpp"
#include "node/services/node.hpp"

// Keeps the endpoint that a node advertises current.
namespace larkspur::node_app {

// Logs a failure.
Task<std::optional<Endpoint>> resolve_name(EventLoop& loop, HostPort name);
// Retries without a timeout, because a machine often starts its services before its name server
// answers.
Task<Endpoint> wait_for_name(EventLoop& loop, HostPort name);

// Advertises each new address of a dynamic DNS name, until it is cancelled.
Task<> follow_advertised_name(EventLoop& loop, Node& node, HostPort name,
                              std::optional<Endpoint> advertised_endpoint);

PortMapperHooks make_port_mapper_hooks(Node& node);

}  // namespace larkspur::node_app
