#include "ledger/app/commands.hpp"

#include <fmt/format.h>

#include <regex>

#include "common/protocol/payment_code.hpp"
#include "ledger/accounting/references.hpp"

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

CLI::App& CommandLine::add_group(const std::string& name, const std::string& description,
                                 const std::string& example_arguments) {
  return program_.add_command(program_.get_root(), name, description,
                              fmt::format("larkspur-ledger {} {}", name, example_arguments), {});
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

CLI::Option* add_account_argument(CLI::App& command, const std::string& name,
                                  std::string& account) {
  const auto parse_account = [](std::string_view text) -> Result<std::string> {
    if (has_payment_code_prefix(text)) {
      RETURN_IF_ERROR(parse_payment_code(text));
      return std::string(text);
    }
    ASSIGN_OR_RETURN(const AccountId id, AccountId::from_text(text));
    return id.to_text();
  };
  return add_parsed_option(
      command, name, account, parse_account,
      "An account or its payment code, as `larkspur wallet balance` prints them");
}

CLI::Option* add_amount_argument(CLI::App& command, std::string& amount) {
  // Without quotes, the currency and the number are two arguments.
  const auto join_words = [&amount](const std::vector<std::string>& words) {
    amount = fmt::to_string(fmt::join(words, " "));
  };
  return command.add_option_function<std::vector<std::string>>(
      "AMOUNT", join_words, "Such as EUR 4.20; a bare integer counts the smallest unit");
}

CLI::Option* add_reference_option(CLI::App& command, std::string& reference) {
  return add_parsed_option(command, "--reference", reference, accounting::parse_reference,
                           "A unique id, such as that of the bank transfer")
      ->type_name("ID");
}

CLI::Option* add_absent_nodes_flag(CLI::App& command, bool& ignores_absent_nodes) {
  return command.add_flag(
      "--ignore-absent-nodes", ignores_absent_nodes,
      "Continue although absent nodes may know of changes that this ledger lacks");
}

CLI::Option* add_repeated_flag(CLI::App& command, bool& is_repeated) {
  return command.add_flag(
      "--repeated", is_repeated,
      "Before `reconcile`: the restore has lost this command, which is not a new one");
}

}  // namespace larkspur::ledger_app
