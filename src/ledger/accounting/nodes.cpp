#include "ledger/accounting/nodes.hpp"

#include "ledger/accounting/invitations.hpp"
#include "ledger/accounting/node_scan.hpp"
#include "ledger/accounting/registration_limits.hpp"
#include "ledger/accounting/sanctions.hpp"

namespace larkspur::accounting {
namespace {

Result<std::vector<NodeId>> select_node_ids(Connection& connection, std::string_view condition) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows(fmt::format(
                       "SELECT node_id FROM nodes WHERE {} ORDER BY node_id", condition)));
  std::vector<NodeId> ids(rows.size());
  std::ranges::transform(rows, ids.begin(),
                         [](const sql::Row& row) { return row[0].get_id<NodeId>(); });
  return ids;
}

uint64_t get_invitation_prefix(std::string_view invitation_id) {
  const std::string bytes = decode_hex(invitation_id).value_or("");
  return bytes.size() < sizeof(uint64_t) ? 0 : decode_big_endian<uint64_t>(bytes.data());
}

Result<> insert_node(Connection& connection, const Registration& registration,
                     std::string_view invitation_id, int64_t unix_time_s,
                     NodeScanState scan_state) {
  const std::string account = registration.payout_account.to_text();
  RETURN_IF_ERROR(create_account(connection, account));
  return connection.execute(
      "INSERT INTO nodes (node_id, public_key, payout_account, invitation_id, "
      "registration_unix_time_s, installation_id, position_limit, is_reconciled) "
      "VALUES ($1, $2, $3, $4, $5, $6, $7, $8) ON CONFLICT DO NOTHING",
      {registration.id, registration.key, account, invitation_id, unix_time_s,
       sql::Blob{registration.installation_id}, registration.position_limit, scan_state});
}

// A node whose disk is not mounted has no identity, and repeats its first registration with a new
// key. Only the ledger can tell that from a first start.
Result<> check_new_installation(Connection& connection, const Registration& registration,
                                std::string_view invitation_id) {
  const std::string& id = registration.installation_id;
  if (id.empty()) return {};
  // A container that is created again has another host name, and may have another machine id.
  const std::string machine_part = registration.is_implicit ? id.substr(0, 8) : "none";
  const std::string endpoint_part = registration.is_implicit ? id.substr(8, 8) : "none";
  const std::string host_part = id.substr(16);
  constexpr std::string_view kQuery = R"(
    SELECT node_id FROM nodes WHERE invitation_id = $1 AND substr(installation_id, 1, 8) = $2
    UNION ALL
    SELECT node_id FROM nodes WHERE invitation_id = $1 AND substr(installation_id, 9, 8) = $3
    UNION ALL
    SELECT node_id FROM nodes WHERE invitation_id = $1 AND substr(installation_id, 17) = $4)";
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row(kQuery, {invitation_id, sql::Blob{machine_part},
                                                sql::Blob{endpoint_part}, sql::Blob{host_part}}));
  if (!row) return {};
  return make_error(
      ErrorCode::kInvalidDataDirectory,
      "this invitation has registered node {} with the same data directory on the same machine or "
      "endpoint; check that the disk is mounted, or restore identity.json. A new node needs a new "
      "invitation, or `larkspur-node init` on another machine or under another host name",
      row->front().get_id<NodeId>().to_hex());
}

Result<wire::ListNodesResponse> select_summaries(Connection& connection,
                                                 std::string_view comparison,
                                                 const std::string& id_bytes) {
  constexpr std::string_view kQuery = R"(
    SELECT node_id, payout_account, invitation_id, registration_unix_time_s,
           COALESCE((SELECT kind FROM sanctions WHERE sanctions.node_id = nodes.node_id
                     ORDER BY sequence DESC LIMIT 1), $3),
           earned_amount, passed_audit_count, failed_audit_count, state, version,
           last_seen_unix_time_s, COALESCE(recent_audits, ''), COALESCE(contact, ''),
           COALESCE((
             SELECT observation_unix_time_s FROM log_state
             WHERE failure_unix_time_s BETWEEN 1 AND observation_unix_time_s AND NOT EXISTS (
               SELECT 1 FROM node_alerts
               WHERE node_alerts.node_id = nodes.node_id AND kind = 0 AND is_open = 1)),
             failure_unix_time_s),
           has_departed, outage_unix_time_s
    FROM nodes LEFT JOIN earnings USING (node_id) LEFT JOIN node_contacts USING (node_id)
    WHERE node_id {} $1 ORDER BY node_id LIMIT $2)";
  ASSIGN_OR_RETURN(const auto rows, connection.query_rows(fmt::format(kQuery, comparison),
                                                          {sql::Blob{id_bytes}, kPageSize,
                                                           wire::SANCTION_KIND_REINSTATED}));
  wire::ListNodesResponse response;
  for (const sql::Row& row : rows) {
    wire::NodeSummary& item = *response.add_items();
    item.set_node_id(row[0].get_bytes());
    item.set_payout_account(row[1].get_text());
    item.set_invitation_id(row[2].get_text());
    item.set_registration_unix_time_s(row[3].get_integer());
    item.set_is_revoked(row[4].get_integer() == wire::SANCTION_KIND_REVOKED);
    item.set_earned_amount(row[5].get_integer());
    item.set_passed_audit_count(row[6].get_integer());
    item.set_failed_audit_count(row[7].get_integer());
    item.set_state(item.is_revoked() ? "revoked" : row[8].get_text());
    if (row[4].get_integer() == wire::SANCTION_KIND_SUSPENDED) item.set_state("suspended");
    item.set_version(row[9].get_text());
    item.set_last_seen_unix_time_s(row[10].get_integer());
    item.set_recent_audits(row[11].get_text());
    item.set_contact(row[12].get_text());
    item.set_failure_unix_time_s(row[13].get_integer());
    item.set_has_departed(row[14].get_integer() != 0);
    item.set_outage_unix_time_s(row[15].get_integer());
  }
  return response;
}

// The ledger itself may be cut off, so this records no failure, on which alerts and quorums depend.
Result<> record_outage(Connection& connection, int64_t start_unix_time_s) {
  return connection.execute(R"(
    UPDATE nodes SET outage_unix_time_s = (
      SELECT MAX(unix_time_s) FROM (
        SELECT observation_unix_time_s AS unix_time_s FROM log_state
        UNION ALL SELECT last_seen_unix_time_s UNION ALL SELECT failure_unix_time_s
        UNION ALL SELECT CASE failure_unix_time_s WHEN 0 THEN $1 ELSE 0 END) AS times)
    WHERE outage_unix_time_s = 0 AND last_seen_unix_time_s > 0)",
                            {start_unix_time_s});
}

}  // namespace

Result<std::vector<Registration>> find_registrations(Connection& connection,
                                                     std::span<const NodeId> ids) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_by_keys(
          "SELECT node_id, public_key, payout_account, "
          "position_limit, certificate_sequence, invitation_id FROM nodes WHERE node_id IN {}",
          sql::Row(ids.begin(), ids.end())));
  std::vector<Registration> registrations;
  for (const sql::Row& row : rows) {
    ASSIGN_OR_RETURN(const AccountId account, AccountId::from_text(row[2].get_text()));
    registrations.push_back({row[0].get_id<NodeId>(), row[1].get_id<PublicKey>(), account,
                             static_cast<uint32_t>(row[3].get_integer()), "", row[4].get_integer(),
                             get_invitation_prefix(row[5].get_text())});
  }
  return registrations;
}

Result<Registration> register_node(Connection& connection, const Registration& registration,
                                   std::string_view invitation_id,
                                   const NetworkParameters& parameters, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const auto standing, get_last_sanction(connection, registration.id));
  if (standing == wire::SANCTION_KIND_REVOKED) {
    return make_error(ErrorCode::kPermissionDenied, "node {} is revoked", registration.id.to_hex());
  }
  ASSIGN_OR_RETURN(const auto earlier, find_registrations(connection, {&registration.id, 1}));
  if (earlier.empty()) {
    RETURN_IF_ERROR(check_new_installation(connection, registration, invitation_id));
    RETURN_IF_ERROR(redeem_invitation(connection, invitation_id, unix_time_s));
    Registration limited = registration;
    ASSIGN_OR_RETURN(limited.position_limit, check_registration_limits(connection, registration,
                                                                       invitation_id, parameters));
    RETURN_IF_ERROR(
        insert_node(connection, limited, invitation_id, unix_time_s, NodeScanState::kReported));
    limited.invitation_prefix = get_invitation_prefix(invitation_id);
    return limited;
  }
  if (earlier.front().payout_account == registration.payout_account) {
    return earlier.front();
  }
  return make_error(ErrorCode::kAlreadyExists, "node {} is registered with payout account {}",
                    registration.id.to_hex(), earlier.front().payout_account.to_text());
}

Result<> recover_registrations(Connection& connection, std::span<const Registration> registrations,
                               int64_t unix_time_s) {
  for (const Registration& registration : registrations) {
    ASSIGN_OR_RETURN(const auto known, find_registrations(connection, {&registration.id, 1}));
    if (!known.empty()) continue;
    constexpr std::string_view kStatement = R"(
      UPDATE invitations
      SET remaining_use_count = remaining_use_count - CASE remaining_use_count WHEN 0 THEN 0 ELSE 1 END
      WHERE substr(id, 1, 16) = $1 RETURNING id)";
    const std::string prefix = fmt::format("{:016x}", registration.invitation_prefix);
    ASSIGN_OR_RETURN(const auto invitation, connection.find_row(kStatement, {prefix}));
    RETURN_IF_ERROR(insert_node(connection, registration,
                                invitation ? invitation->front().get_text() : "", unix_time_s,
                                NodeScanState::kUnscanned));
  }
  return {};
}

Result<wire::SetPayoutAccountResponse> set_payout_account(
    Connection& connection, const wire::SetPayoutAccountRequest& request, int64_t unix_time_s) {
  ASSIGN_OR_RETURN(const NodeId id, resolve_node(connection, request.node_id()));
  ASSIGN_OR_RETURN(const std::string account, resolve_account(connection, request.account()));
  // The sequence is at least the time, so that it exceeds those that a restore has forgotten.
  RETURN_IF_ERROR(connection.execute(
      "UPDATE nodes SET payout_account = $1, certificate_sequence = CASE "
      "WHEN certificate_sequence < $2 THEN $2 ELSE certificate_sequence + 1 END WHERE node_id = $3",
      {account, unix_time_s, id}));
  wire::SetPayoutAccountResponse response;
  response.set_account(account);
  return response;
}

Result<> recover_payout_account(Connection& connection, const Registration& registration) {
  const std::string account = registration.payout_account.to_text();
  RETURN_IF_ERROR(create_account(connection, account));
  return connection.execute(
      "UPDATE nodes SET payout_account = $1, certificate_sequence = $2 "
      "WHERE node_id = $3 AND certificate_sequence < $2",
      {account, registration.certificate_sequence, registration.id});
}

Result<std::vector<NodeId>> list_recertified_nodes(Connection& connection) {
  return select_node_ids(connection, "certificate_sequence > 0");
}

Result<std::vector<NodeId>> list_upgrading_nodes(Connection& connection) {
  return select_node_ids(connection, "is_upgrading = 1");
}

Result<> set_departed(Connection& connection, const NodeId& id, bool has_departed) {
  return connection.execute("UPDATE nodes SET has_departed = $1 WHERE node_id = $2",
                            {has_departed, id});
}

Result<> record_departure(Connection& connection, const NodeId& id, bool has_departed) {
  // A node that keeps leaving and returning must not fill the log.
  constexpr int64_t kMaxDepartureCount = 8;
  RETURN_IF_ERROR(resolve_node(connection, id.get_view()));
  if (!has_departed) return set_departed(connection, id, false);
  return connection.execute(
      "UPDATE nodes SET has_departed = 1, departure_count = departure_count + 1 "
      "WHERE node_id = $1 AND has_departed = 0 AND departure_count < $2",
      {id, kMaxDepartureCount});
}

Result<std::vector<NodeId>> list_departed_nodes(Connection& connection) {
  return select_node_ids(connection, "has_departed = 1");
}

Result<bool> has_seen_node(Connection& connection) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.find_row(
          "SELECT 1 FROM nodes WHERE last_seen_unix_time_s > 0 ORDER BY node_id LIMIT 1"));
  return row.has_value();
}

Result<int64_t> get_last_census_time(Connection& connection) {
  // A census gives all nodes that it reaches one time.
  return connection.query_integer(
      "SELECT last_seen_unix_time_s FROM nodes WHERE state <> 'offline' ORDER BY node_id LIMIT 1");
}

Result<NodeId> resolve_node(Connection& connection, std::string_view id_bytes) {
  ASSIGN_OR_RETURN(const auto id, parse_id<NodeId>(id_bytes, "node_id"));
  ASSIGN_OR_RETURN(const auto registrations, find_registrations(connection, {&id, 1}));
  if (!registrations.empty()) return id;
  return make_error(ErrorCode::kNotFound, "node {} is not registered", id.to_hex());
}

Result<> restart_observation(Connection& connection, int64_t unix_time_s) {
  return connection.execute("UPDATE log_state SET observation_unix_time_s = $1", {unix_time_s});
}

Result<> discard_outages(Connection& connection) {
  return connection.execute(
      "UPDATE nodes SET outage_unix_time_s = 0 WHERE outage_unix_time_s <> 0");
}

Result<> record_observations(Connection& connection, std::span<const NodeObservation> observations,
                             int64_t unix_time_s, int64_t start_unix_time_s) {
  std::vector<sql::Row> rows;
  for (const auto& [id, state, version, is_syncing] : observations)
    rows.push_back({id, state, version, unix_time_s, is_syncing});
  RETURN_IF_ERROR(
      connection.execute("UPDATE nodes SET state = 'offline' WHERE state <> 'offline'"));
  if (rows.empty()) return record_outage(connection, start_unix_time_s);
  // Several times the interval of the census at 30,000 nodes.
  constexpr Duration kMaxCensusGap = 6h;
  ASSIGN_OR_RETURN(const int64_t previous_time,
                   connection.query_integer("SELECT MAX(last_seen_unix_time_s) FROM nodes"));
  if (unix_time_s - previous_time > kMaxCensusGap / 1s)
    RETURN_IF_ERROR(restart_observation(connection, unix_time_s));
  RETURN_IF_ERROR(connection.insert_rows(
      "UPDATE nodes SET state = column2, version = column3, last_seen_unix_time_s = column4, "
      "is_upgrading = is_upgrading * column5, failure_unix_time_s = 0, "
      "outage_unix_time_s = 0 "
      "FROM (VALUES {}) AS observations WHERE node_id = column1",
      rows));
  return connection.execute(
      "UPDATE nodes SET failure_unix_time_s = $1 "
      "WHERE state = 'offline' AND failure_unix_time_s = 0",
      {unix_time_s});
}

Result<> record_probe(Connection& connection, const NodeId& id, bool has_answered,
                      int64_t unix_time_s) {
  if (has_answered)
    return connection.execute(
        "UPDATE nodes SET failure_unix_time_s = 0, outage_unix_time_s = 0 WHERE node_id = $1",
        {id});
  return connection.execute(
      "UPDATE nodes SET failure_unix_time_s = $1 WHERE node_id = $2 AND failure_unix_time_s = 0",
      {unix_time_s, id});
}

Result<std::map<NodeId, int64_t>> list_failure_times(Connection& connection) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows("SELECT node_id, failure_unix_time_s FROM nodes "
                            "WHERE failure_unix_time_s > 0 AND last_seen_unix_time_s > 0"));
  std::map<NodeId, int64_t> times;
  for (const sql::Row& row : rows) times[row[0].get_id<NodeId>()] = row[1].get_integer();
  return times;
}

Result<int64_t> count_nodes(Connection& connection) {
  return connection.query_integer("SELECT COUNT(*) FROM nodes");
}

Result<wire::ListNodesResponse> list_nodes(Connection& connection,
                                           const wire::ListNodesRequest& request) {
  return select_summaries(connection, ">", request.after_node_id());
}

Result<wire::NodeSummary> get_node_summary(Connection& connection, const NodeId& id) {
  ASSIGN_OR_RETURN(const auto page, select_summaries(connection, "=", id.to_bytes()));
  if (!page.items().empty()) return page.items(0);
  return make_error(ErrorCode::kNotFound, "node {} is not registered", id.to_hex());
}

Result<std::vector<PublicKey>> list_recent_nodes(Connection& connection, int64_t min_unix_time_s) {
  // Audits and registrations are logged, so they also cover the nodes that are newer than a backup.
  constexpr std::string_view kQuery = R"(
    SELECT public_key FROM nodes LEFT JOIN earnings USING (node_id)
    WHERE (last_seen_unix_time_s > 0 OR passed_audit_count > 0 OR registration_unix_time_s > $1)
      AND (failure_unix_time_s = 0 OR failure_unix_time_s > $1) AND has_departed = 0
      AND node_id NOT IN (SELECT node_id FROM sanctions WHERE kind = 0)
    ORDER BY registration_unix_time_s, node_id)";
  return connection.query_ids<PublicKey>(kQuery, {min_unix_time_s});
}

}  // namespace larkspur::accounting
