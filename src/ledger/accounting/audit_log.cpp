#include "ledger/accounting/audit_log.hpp"

#include "ledger/accounting/text.hpp"

namespace larkspur::accounting {
namespace {

constexpr Duration kRepetitionWindow = 1h;

Result<int64_t> append_entry(Connection& connection, const wire::AuditLogEntry& entry,
                             std::string_view outcome, int64_t request_hash) {
  ASSIGN_OR_RETURN(const int64_t earlier_sequence,
                   connection.query_integer(
                       "SELECT sequence FROM audit_log "
                       "WHERE request_hash = $1 AND unix_time_s > $2 AND outcome = $3",
                       {request_hash, entry.unix_time_s() - kRepetitionWindow / 1s, outcome}));
  if (earlier_sequence != 0) return earlier_sequence;
  ASSIGN_OR_RETURN(const int64_t last_sequence,
                   connection.query_integer("SELECT MAX(sequence) FROM audit_log"));
  RETURN_IF_ERROR(connection.execute(
      "INSERT INTO audit_log (sequence, unix_time_s, name, key_role, source_address, action_name, "
      "details, outcome, request_hash) VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)",
      {last_sequence + 1, entry.unix_time_s(), entry.name(), entry.role(), entry.source_address(),
       entry.action(), entry.details(), outcome, request_hash}));
  return last_sequence + 1;
}

}  // namespace

Result<int64_t> start_action(Connection& connection, const wire::AuditLogEntry& entry,
                             const Command& command) {
  ASSIGN_OR_RETURN(const auto response, find_command_response(connection, command));
  if (response) return 0;
  return append_entry(connection, entry, kUnknownOutcome, command.action_hash);
}

Result<> confirm_action(Connection& connection, const Command& command) {
  // An equal request that has changed nothing may have completed the entry that both share.
  constexpr std::string_view kStatement = R"(
    UPDATE audit_log SET outcome = 'ok'
    WHERE sequence = (SELECT MAX(sequence) FROM audit_log WHERE request_hash = $1))";
  return connection.execute(kStatement, {command.action_hash});
}

Result<> finish_action(Connection& connection, int64_t sequence, const std::string& outcome) {
  // Concurrent equal requests share an entry, which must show it if any of them had an effect.
  return connection.execute(
      "UPDATE audit_log SET outcome = $1 WHERE sequence = $2 AND outcome <> 'ok'",
      {outcome, sequence});
}

Result<> record_action(Connection& connection, const wire::AuditLogEntry& entry,
                       int64_t request_hash) {
  RETURN_IF_ERROR(append_entry(connection, entry, entry.outcome(), request_hash));
  return {};
}

Result<wire::ListAuditLogResponse> list_audit_log(Connection& connection,
                                                  const wire::ListAuditLogRequest& request) {
  // The details of an entry have up to 16 KiB, and a response at most kMaxBodySize.
  constexpr size_t kMaxPageBytes = 128 * kKiB;
  constexpr std::string_view kQuery = R"(
    SELECT sequence, unix_time_s, name, key_role, source_address, action_name, details, outcome
    FROM audit_log WHERE sequence > $1 AND unix_time_s >= $2 AND $3 IN (name, '')
    ORDER BY sequence LIMIT $4)";
  RETURN_IF_ERROR(validate_text(request.name(), "name"));
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(kQuery, {request.after_sequence(),
                                                                   request.min_unix_time_s(),
                                                                   request.name(), kPageSize}));
  wire::ListAuditLogResponse response;
  size_t page_bytes = 0;
  for (const sql::Row& row : rows) {
    wire::AuditLogEntry& item = *response.add_items();
    item.set_sequence(row[0].get_integer());
    item.set_unix_time_s(row[1].get_integer());
    item.set_name(row[2].get_text());
    item.set_role(static_cast<wire::AdminRole>(row[3].get_integer()));
    item.set_source_address(row[4].get_text());
    item.set_action(row[5].get_text());
    item.set_details(row[6].get_text());
    item.set_outcome(row[7].get_text());
    page_bytes += item.ByteSizeLong();
    if (page_bytes >= kMaxPageBytes) break;
  }
  return response;
}

}  // namespace larkspur::accounting
