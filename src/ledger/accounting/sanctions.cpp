#include "ledger/accounting/sanctions.hpp"

#include "ledger/accounting/nodes.hpp"
#include "ledger/accounting/restore.hpp"

namespace larkspur::accounting {

Result<wire::SanctionKind> get_last_sanction(Connection& connection, const NodeId& id) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(
          "SELECT kind FROM sanctions WHERE node_id = $1 ORDER BY sequence DESC LIMIT 1", {id}));
  if (!row) return wire::SANCTION_KIND_REINSTATED;
  return static_cast<wire::SanctionKind>(row->front().get_integer());
}

Result<int64_t> append_sanction(Connection& connection, const NodeId& id, wire::SanctionKind kind) {
  ASSIGN_OR_RETURN(const RestoreState state, get_restore_state(connection));
  if (state == RestoreState::kRestored) {
    return make_error(
        ErrorCode::kPermissionDenied,
        "the restored database may lack revocations; run `larkspur-ledger reconcile`");
  }
  ASSIGN_OR_RETURN(const wire::SanctionKind last_kind, get_last_sanction(connection, id));
  if (last_kind != kind && last_kind != wire::SANCTION_KIND_REVOKED) {
    RETURN_IF_ERROR(connection.execute(
        "INSERT INTO sanctions VALUES ((SELECT COUNT(*) + 1 FROM sanctions), $1, $2)", {id, kind}));
  }
  return connection.query_integer("SELECT MAX(sequence) FROM sanctions WHERE node_id = $1", {id});
}

Result<wire::RevokeNodeResponse> revoke_node(Connection& connection,
                                             const wire::RevokeNodeRequest& request) {
  ASSIGN_OR_RETURN(const NodeId id, resolve_node(connection, request.node_id()));
  ASSIGN_OR_RETURN(const int64_t sequence,
                   append_sanction(connection, id, wire::SANCTION_KIND_REVOKED));
  wire::RevokeNodeResponse response;
  response.set_sequence(sequence);
  return response;
}

Result<int64_t> count_revocations(Connection& connection) {
  return connection.query_integer("SELECT COUNT(*) FROM sanctions WHERE kind = $1",
                                  {wire::SANCTION_KIND_REVOKED});
}

Result<> reinstate_absent_nodes(Connection& connection, int64_t unix_time_s) {
  constexpr std::string_view kQuery = R"(
      SELECT node_id FROM ({}) AS sanctioned JOIN nodes USING (node_id)
      WHERE kind = $1 AND state = 'offline' AND last_seen_unix_time_s BETWEEN 1 AND $2)";
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(fmt::format(kQuery, kSanctionedNodesQuery),
                                         {wire::SANCTION_KIND_SUSPENDED, unix_time_s}));
  for (const sql::Row& row : rows) {
    RETURN_IF_ERROR(
        append_sanction(connection, row[0].get_id<NodeId>(), wire::SANCTION_KIND_REINSTATED));
  }
  return {};
}

Result<> recover_sanctions(Connection& connection, std::span<const wire::Revocation> entries) {
  for (const wire::Revocation& entry : entries) {
    RETURN_IF_ERROR(connection.execute(
        "INSERT INTO sanctions SELECT $1, $2, $3 WHERE $1 = (SELECT COUNT(*) + 1 FROM sanctions)",
        {entry.sequence(), sql::Blob{entry.node_id()}, entry.kind()}));
  }
  return {};
}

Result<std::vector<wire::Revocation>> list_sanctions(Connection& connection,
                                                     uint64_t after_sequence) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT sequence, node_id, kind, public_key FROM "
                                         "sanctions LEFT JOIN nodes USING (node_id) "
                                         "WHERE sequence > $1 ORDER BY sequence",
                                         {after_sequence}));
  std::vector<wire::Revocation> entries;
  for (const sql::Row& row : rows) {
    wire::Revocation& entry = entries.emplace_back();
    entry.set_sequence(row[0].get_integer());
    entry.set_node_id(row[1].get_bytes());
    entry.set_kind(static_cast<wire::SanctionKind>(row[2].get_integer()));
    if (entry.kind() == wire::SANCTION_KIND_REVOKED && row[3].find_id<PublicKey>())
      entry.set_public_key(row[3].get_bytes());
  }
  return entries;
}

}  // namespace larkspur::accounting
