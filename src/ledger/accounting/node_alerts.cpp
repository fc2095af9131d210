#include "ledger/accounting/node_alerts.hpp"

namespace larkspur::accounting {

Result<AlertStates> list_alert_states(Connection& connection, const NodeId& first_id,
                                      const NodeId& last_id) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT node_id, kind, is_open, subject, change_unix_time_s "
                            "FROM node_alerts WHERE node_id BETWEEN $1 AND $2",
                            {first_id, last_id}));
  AlertStates states;
  for (const sql::Row& row : rows) {
    states[{row[0].get_id<NodeId>(), row[1].get_integer()}] = {
        row[2].get_integer() != 0, row[3].get_text(), row[4].get_integer()};
  }
  return states;
}

Result<> store_alert_states(Connection& connection, const AlertStates& states) {
  constexpr std::string_view kStatement = R"(
    INSERT INTO node_alerts (node_id, kind, is_open, subject, change_unix_time_s, due_unix_time_s)
    VALUES {}
    ON CONFLICT (node_id, kind) DO UPDATE SET
      is_open = excluded.is_open, subject = excluded.subject, attempt_count = 0,
      change_unix_time_s = excluded.change_unix_time_s, due_unix_time_s = excluded.due_unix_time_s
    WHERE node_alerts.change_unix_time_s < excluded.change_unix_time_s
      AND (node_alerts.is_open <> excluded.is_open OR node_alerts.subject <> excluded.subject))";
  std::vector<sql::Row> rows;
  rows.reserve(states.size());
  for (const auto& [key, state] : states) {
    rows.push_back({key.node_id, key.kind, state.is_open, state.subject, state.change_unix_time_s,
                    state.is_open ? state.change_unix_time_s : 0});
  }
  return connection.insert_rows(kStatement, rows);
}

Result<std::optional<DueAlert>> find_due_alert(Connection& connection, int64_t unix_time_s) {
  constexpr std::string_view kQuery = R"(
    SELECT node_id, kind, change_unix_time_s, attempt_count FROM node_alerts
    WHERE due_unix_time_s > 0 AND due_unix_time_s <= $1 ORDER BY due_unix_time_s LIMIT 1)";
  ASSIGN_OR_RETURN(const auto found, connection.find_row(kQuery, {unix_time_s}));
  return found.transform([](const sql::Row& row) {
    return DueAlert{{row[0].get_id<NodeId>(), row[1].get_integer()},
                    row[2].get_integer(),
                    row[3].get_integer()};
  });
}

Result<bool> claim_alert(Connection& connection, const DueAlert& alert, int64_t retry_unix_time_s) {
  constexpr std::string_view kStatement = R"(
    UPDATE node_alerts SET due_unix_time_s = $1, attempt_count = attempt_count + 1
    WHERE node_id = $2 AND kind = $3 AND change_unix_time_s = $4 AND attempt_count = $5
      AND due_unix_time_s > 0
    RETURNING kind)";
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(kStatement, {retry_unix_time_s, alert.key.node_id, alert.key.kind,
                                       alert.change_unix_time_s, alert.attempt_count}));
  return row.has_value();
}

Result<> mark_alert_delivered(Connection& connection, const DueAlert& alert) {
  return connection.execute(
      "UPDATE node_alerts SET due_unix_time_s = 0 "
      "WHERE node_id = $1 AND kind = $2 AND change_unix_time_s = $3",
      {alert.key.node_id, alert.key.kind, alert.change_unix_time_s});
}

Result<int64_t> count_pending_alerts(Connection& connection) {
  return connection.query_integer("SELECT COUNT(*) FROM node_alerts WHERE due_unix_time_s > 0");
}

}  // namespace larkspur::accounting
