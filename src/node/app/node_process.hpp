#pragma once

#include <functional>
#include <memory>

#include "common/rpc/network_context.hpp"
#include "node/app/settings.hpp"

namespace larkspur::node_app {

// Returns the transport that the node uses instead of `context.transport`, which outlives it.
using TransportDecorator =
    std::function<std::unique_ptr<Transport>(NetworkContext context, const NodeIdentity& identity)>;

// Runs a node until SIGINT or SIGTERM. `decorate_transport` may be empty.
Result<> run_node(const NodeConfig& config, const TransportDecorator& decorate_transport);

}  // namespace larkspur::node_app
