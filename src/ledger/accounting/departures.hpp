#pragma once

#include "ledger/accounting/schema.hpp"

// A node has departed from the end of its `leave` until it has positions again. Other nodes then
// have all its proofs, so restored books do not wait for it.
namespace larkspur::accounting {

// Records and logs the node's state. Has no effect if the books have that state, or for a departure
// beyond the limit per node. Fails with kNotFound if the node is not registered.
Result<> record_departure(Connection& connection, const NodeId& id, bool has_departed,
                          int64_t unix_time_s);
// Sets the state without logging it, for a replay.
Result<> set_departed(Connection& connection, const NodeId& id, bool has_departed);

}  // namespace larkspur::accounting
