#pragma once

#include <functional>

#include "node/app/node_process.hpp"

namespace CLI {
class App;
}

namespace larkspur::node_app {

// What a test program adds to larkspur-node. Both members are optional.
struct ProgramExtension {
  std::function<void(CLI::App& root_command)> add_options;
  TransportDecorator decorate_transport;
};

// The body of larkspur-node. Returns the exit status.
int run_node_program(int argument_count, char** arguments, const ProgramExtension& extension = {});

}  // namespace larkspur::node_app
