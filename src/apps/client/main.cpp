#include "apps/client/command_line.hpp"
#include "apps/devnet/commands.hpp"
#include "archive/link.hpp"

int main(int argument_count, char** arguments) {
  larkspur::Program program("larkspur", "Saves footage on a Larkspur network and fetches it again");
  program.set_action(program.get_root(), "larkspur put /media/CARD_A --verify", {});
  larkspur::client_app::add_commands(program);
  larkspur::devnet::add_commands(program);
  return program.run(argument_count, arguments, [](std::string_view argument) {
    return larkspur::LinkPath::from_text(argument).has_value();
  });
}
