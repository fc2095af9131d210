#include "ledger/accounting/commands.hpp"

#include "ledger/accounting/audit_log.hpp"

namespace larkspur::accounting {
namespace {

// Longer than a caller repeats one command, also if its computer sleeps over a weekend.
constexpr Duration kResponseLifetime = 7 * 24h;

}  // namespace

Result<std::optional<std::string>> find_command_response(Connection& connection,
                                                         const Command& command) {
  if (!command.request_hash) return std::nullopt;
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row("SELECT response FROM command_responses WHERE request_hash = $1",
                          {*command.request_hash}));
  return row.transform([](const sql::Row& found) { return found[0].get_bytes(); });
}

Result<> record_command(Connection& connection, const Command& command,
                        const std::string& response) {
  RETURN_IF_ERROR(confirm_action(connection, command));
  if (!command.request_hash) return {};
  RETURN_IF_ERROR(connection.execute("DELETE FROM command_responses WHERE unix_time_s < $1",
                                     {command.unix_time_s - kResponseLifetime / 1s}));
  return connection.execute("INSERT INTO command_responses VALUES ($1, $2, $3)",
                            {*command.request_hash, command.unix_time_s, sql::Blob{response}});
}

}  // namespace larkspur::accounting
