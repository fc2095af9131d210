#include "apps/client/linux_commands.hpp"

namespace larkspur::client_app {

void add_linux_commands(Program& program) {
  for (const std::string name : {"devnet", "mount"}) {
    const auto refuse = [name] {
      return make_error(ErrorCode::kInvalidArgument, "`larkspur {}` works only on Linux", name);
    };
    program.add_command(program.get_root(), name, "Only on Linux", "larkspur " + name, refuse)
        .prefix_command()
        ->fallthrough(false);
  }
}

}  // namespace larkspur::client_app
