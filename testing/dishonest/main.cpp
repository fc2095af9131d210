#include <CLI/CLI.hpp>

#include "node/app/node_program.hpp"
#include "testing/dishonest/dishonest_transport.hpp"

int main(int argument_count, char** arguments) {
  using namespace larkspur;
  const auto& behaviors = dishonest::get_behaviors_by_name();
  std::string name;
  const auto add_options = [&](CLI::App& command) {
    command.add_option("--behavior", name, "How this test-only node misbehaves")
        ->required()
        ->check(CLI::IsMember(behaviors));
  };
  const auto decorate_transport = [&](NetworkContext context, const NodeIdentity& identity) {
    return dishonest::make_transport(context, identity, behaviors.at(name));
  };
  return node_app::run_node_program(argument_count, arguments, {add_options, decorate_transport});
}
