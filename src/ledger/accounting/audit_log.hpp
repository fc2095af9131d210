#pragma once

#include "ledger/accounting/commands.hpp"
#include "wire/access.pb.h"

// The record of who has sent which administrative request. No request removes an entry.
namespace larkspur::accounting {

// The outcome of a request that is running, or was interrupted and may have taken effect.
inline constexpr std::string_view kUnknownOutcome = "unknown";

// Appends `entry` with kUnknownOutcome, unless one of the last hour has that outcome and the same
// action_hash: a retry continues that one. Returns its sequence, or 0 if an earlier attempt of
// `command` has made the change.
Result<int64_t> start_action(Connection& connection, const wire::AuditLogEntry& entry,
                             const Command& command);
// Gives that entry the outcome "ok", in the transaction that makes the change.
Result<> confirm_action(Connection& connection, const Command& command);
Result<> finish_action(Connection& connection, int64_t sequence, const std::string& outcome);
// Appends `entry` with its outcome, unless one of the last hour has that outcome and
// `request_hash`.
Result<> record_action(Connection& connection, const wire::AuditLogEntry& entry,
                       int64_t request_hash);

Result<wire::ListAuditLogResponse> list_audit_log(Connection& connection,
                                                  const wire::ListAuditLogRequest& request);

}  // namespace larkspur::accounting
