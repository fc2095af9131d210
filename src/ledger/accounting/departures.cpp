#include "ledger/accounting/departures.hpp"

#include "ledger/accounting/change_log.hpp"
#include "ledger/accounting/nodes.hpp"

namespace larkspur::accounting {
namespace {

// A node that keeps leaving and returning must not displace the deposits from the witnesses' logs.
constexpr int64_t kMaxChangeCountPerNode = 16;

}  // namespace

Result<> record_departure(Connection& connection, const NodeId& id, bool has_departed,
                          int64_t unix_time_s) {
  RETURN_IF_ERROR(resolve_node(connection, id.get_view()));
  ASSIGN_OR_RETURN(
      const int64_t stored_value,
      connection.query_integer("SELECT has_departed FROM nodes WHERE node_id = $1", {id}));
  if ((stored_value != 0) == has_departed) return {};
  wire::Change change;
  change.mutable_departure()->set_node_id(id.to_bytes());
  change.mutable_departure()->set_has_departed(has_departed);
  ASSIGN_OR_RETURN(const int64_t change_count, count_related_changes(connection, change));
  if (has_departed && change_count >= kMaxChangeCountPerNode) return {};
  RETURN_IF_ERROR(set_departed(connection, id, has_departed));
  return record_change(connection, std::move(change), unix_time_s);
}

Result<> set_departed(Connection& connection, const NodeId& id, bool has_departed) {
  return connection.execute("UPDATE nodes SET has_departed = $1 WHERE node_id = $2",
                            {has_departed, id});
}

}  // namespace larkspur::accounting
