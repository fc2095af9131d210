#include "client/app/command_line.hpp"
#include "client/app/linux_commands.hpp"
#include "client/home/pasted_text.hpp"
#include "client/network_session/proxy_option.hpp"

int main(int argument_count, char** arguments) {
  larkspur::Program program("larkspur", "Saves footage on a Larkspur network and fetches it again");
  program.set_action(program.get_root(), "larkspur put /media/CARD_A --verify", {});
  larkspur::client_app::add_commands(program);
  larkspur::client_app::add_linux_commands(program);
  return program.run(argument_count, arguments, [](std::string_view argument) {
    return larkspur::may_disclose_key(argument) || larkspur::has_proxy_password(argument);
  });
}
