#include "ledger/accounting/node_versions.hpp"

namespace larkspur::accounting {

Result<std::map<NodeId, std::string>> list_node_versions(sql::Connection& connection,
                                                         int64_t min_unix_time_s) {
  ASSIGN_OR_RETURN(const auto rows,
                   connection.query_rows("SELECT node_id, version FROM nodes WHERE "
                                         "last_seen_unix_time_s > 0 AND has_departed = 0 AND "
                                         "(failure_unix_time_s = 0 OR failure_unix_time_s >= $1)",
                                         {min_unix_time_s}));
  std::map<NodeId, std::string> versions;
  for (const sql::Row& row : rows) versions[row[0].get_id<NodeId>()] = row[1].get_text();
  return versions;
}

}  // namespace larkspur::accounting
