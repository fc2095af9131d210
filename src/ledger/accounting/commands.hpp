#pragma once

#include "common/core/hash.hpp"
#include "ledger/accounting/schema.hpp"

// Remembers the response to each command that has changed something, for its further attempts.
namespace larkspur::accounting {

struct Command {
  // Of the caller, the request and its wire::CommandSuffix. It is absent without a suffix.
  std::optional<Digest> request_hash;
  int64_t action_hash = 0;  // Without the suffix, as the audit log has it.
  int64_t unix_time_s = 0;
};

// Returns the serialized response to an earlier attempt, unless that has changed nothing.
Result<std::optional<std::string>> find_command_response(Connection& connection,
                                                         const Command& command);
// In the transaction of the change: stores `response`, and completes the entry in the audit log.
Result<> record_command(Connection& connection, const Command& command,
                        const std::string& response);

}  // namespace larkspur::accounting
