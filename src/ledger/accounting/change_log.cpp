#include "ledger/accounting/change_log.hpp"

#include "core/hash.hpp"
#include "rpc/rpc.hpp"

namespace larkspur::accounting {
namespace {

constexpr int64_t kReplicatedChangeCount = 16384;
constexpr int64_t kBatchSize = 256;

std::string get_subject(const wire::Change& change) {
  if (change.has_freeze()) return "freeze " + change.freeze().account();
  if (change.has_departure()) return "departure " + encode_hex(change.departure().node_id());
  if (change.has_payout())
    return fmt::format("payout {} {}", change.payout().account(), change.payout().reference());
  return change.has_label() ? "label " + change.label().account() : "";
}

}  // namespace

Result<> record_change(Connection& connection, wire::Change change, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const int64_t last_version,
                   connection.query_integer("SELECT MAX(version) FROM change_log"));
  change.set_unix_time_s(unix_time_s);
  change.set_version(std::max<int64_t>(last_version + 1, unix_time_s * (1s / 1us)));
  RETURN_IF_ERROR(append_change(connection, change));
  return {};
}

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

Result<int64_t> count_related_changes(Connection& connection, const wire::Change& change) {
  return connection.query_integer("SELECT COUNT(*) FROM change_log WHERE subject = $1",
                                  {get_subject(change)});
}

Result<std::optional<int64_t>> find_change_cursor(Connection& connection,
                                                  const std::string& cursor) {
  if (cursor.empty()) return 0;
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row("SELECT sequence FROM change_log WHERE digest = $1",
                                       {sql::Blob{cursor}}));
  if (!row) return std::nullopt;
  return row->front().get_integer();
}

Result<ChangeBatch> list_changes(Connection& connection, int64_t after_sequence) {
  ASSIGN_OR_RETURN(const int64_t length,
                   connection.query_integer("SELECT MAX(sequence) FROM change_log"));
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(
                       "SELECT sequence, digest, content FROM change_log WHERE sequence > $1 ORDER "
                       "BY 1 LIMIT $2",
                       {std::max(after_sequence, length - kReplicatedChangeCount), kBatchSize}));
  ChangeBatch batch;
  for (const sql::Row& row : rows) {
    batch.is_last = row[0].get_integer() == length;
    batch.cursor = row[1].get_bytes();
    batch.contents.push_back(row[2].get_bytes());
  }
  return batch;
}

}  // namespace larkspur::accounting
