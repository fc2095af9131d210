#include "client/app/linux_commands.hpp"

#include "client/devnet/commands.hpp"

namespace larkspur::client_app {

void add_linux_commands(Program& program) { devnet::add_commands(program); }

}  // namespace larkspur::client_app
