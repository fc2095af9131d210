#include "ledger/accounting/change_log.hpp"

#include "common/core/hash.hpp"
#include "common/rpc/rpc.hpp"

namespace larkspur::accounting {
namespace {

std::string get_subject(const wire::Change& change) {
  if (change.has_freeze()) return "freeze " + change.freeze().account();
  if (change.has_departure()) return "departure " + encode_hex(change.departure().node_id());
  if (change.has_payout())
    return fmt::format("payout {} {}", change.payout().account(), change.payout().reference());
  return change.has_label() ? "label " + change.label().account() : "";
}

}  // namespace

Result<bool> append_change(Connection& connection, const wire::Change& change) {
  const std::string content = change.SerializeAsString();
  ASSIGN_OR_RETURN(const auto last,
                   connection.find_row(
                       "SELECT sequence, digest FROM change_log ORDER BY sequence DESC LIMIT 1"));
  const sql::Row previous = last.value_or(sql::Row{0, sql::Blob()});
  ASSIGN_OR_RETURN(
      const auto inserted,
      connection.find_row("INSERT INTO change_log VALUES ($1, $2, $3, $4, $5, $6) "
                          "ON CONFLICT DO NOTHING RETURNING sequence",
                          {previous[0].get_integer() + 1, compute_sha256({content}),
                           compute_sha256({previous[1].get_bytes(), content}), change.version(),
                           get_subject(change), sql::Blob{content}}));
  return inserted.has_value();
}

Result<wire::Change> get_latest_change(Connection& connection, const wire::Change& change) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          "SELECT content FROM change_log WHERE subject = $1 ORDER BY version DESC LIMIT 1",
          {get_subject(change)}));
  if (rows.empty()) return change;
  return parse_message<wire::Change>(rows[0][0].get_bytes());
}

Result<bool> has_change_cursor(Connection& connection, const std::string& cursor) {
  ASSIGN_OR_RETURN(const auto row, connection.find_row("SELECT 1 FROM change_log WHERE digest = $1",
                                                       {sql::Blob{cursor}}));
  return cursor.empty() || row.has_value();
}

}  // namespace larkspur::accounting
