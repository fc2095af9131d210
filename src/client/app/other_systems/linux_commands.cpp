#include "client/app/linux_commands.hpp"

namespace larkspur::client_app {

void add_linux_commands(Program& program) {
  const auto refuse = [] { return make_error(ErrorCode::kInvalidArgument, "devnet needs Linux"); };
  program
      .add_command(program.get_root(), "devnet", "Run a local network (Linux only)",
                   "larkspur devnet", refuse)
      .prefix_command()
      ->fallthrough(false);
}

}  // namespace larkspur::client_app
