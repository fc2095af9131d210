#pragma once

#include <map>

#include "common/protocol/types.hpp"
#include "ledger/sql/database.hpp"

namespace larkspur::accounting {

// Returns the last known release of each node that a census has reached since `min_unix_time_s`,
// and that has not departed.
Result<std::map<NodeId, std::string>> list_node_versions(sql::Connection& connection,
                                                         int64_t min_unix_time_s);

}  // namespace larkspur::accounting
