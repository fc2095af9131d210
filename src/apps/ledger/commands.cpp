#include "apps/ledger/commands.hpp"

#include <regex>

namespace larkspur::ledger_app {

CommandLine::CommandLine()
    : program_("larkspur-ledger",
               "Runs and administers the ledger of a Larkspur network: accounts, node "
               "certificates, payments, audits and payouts.") {
  CLI::App& root = program_.get_root();
  program_.set_action(root, "larkspur-ledger status --dir /var/lib/larkspur-ledger", {});
  root.add_option("--dir", admin_options_.directory,
                  "The directory with network.json and the keys (default: the current one)")
      ->type_name("DIR")
      ->envname("LARKSPUR_LEDGER_DIR");
  add_endpoint_option(root, "--connect", admin_options_.endpoint,
                      "The ledger's address, instead of those in network.json");
  add_duration_option(root, "--timeout", admin_options_.timeout,
                      "How long to retry while the ledger is unavailable (default: 30s)");
}

int CommandLine::run(int argument_count, char** arguments) {
  return program_.run(argument_count, arguments, [](std::string_view argument) {
    const std::regex url_with_password("postgres(ql)?://([^/]*:[^/]*@|.*password=)");
    return std::regex_search(argument.begin(), argument.end(), url_with_password);
  });
}

CLI::Option* add_database_option(CLI::App& command, std::string& url) {
  return command
      .add_option("--database", url,
                  "sqlite:PATH or postgresql://... (default: the one that was last served, or "
                  "sqlite:DIR/ledger.sqlite)")
      ->type_name("URL");
}

}  // namespace larkspur::ledger_app
