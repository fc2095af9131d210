#include "ledger/app/commands.hpp"

int main(int argument_count, char** arguments) {
  using namespace larkspur::ledger_app;
  CommandLine command_line;
  add_setup_commands(command_line);
  add_node_commands(command_line);
  add_replica_commands(command_line);
  add_access_commands(command_line);
  add_deposit_commands(command_line);
  add_account_commands(command_line);
  add_payout_commands(command_line);
  add_report_commands(command_line);
  add_check_command(command_line);
  add_at_risk_command(command_line);
  return command_line.run(argument_count, arguments);
}
