#pragma once

#include "common/core/signature.hpp"
#include "ledger/accounting/schema.hpp"
#include "wire/checkpoint.pb.h"

// The points in the history of the ledger tables that release 0.3.0 has stored on its checkpoint
// holders. Ledger tables that lack a checkpoint which the ledger has signed are an old copy, or
// have diverged from another copy. `secret` is the key of the tags and sealed accounts.
namespace larkspur::accounting {

// Unless the ledger tables have `checkpoint`, marks them as restored and records what it states.
Result<> adopt_checkpoint(Connection& connection, const wire::Checkpoint& checkpoint,
                          const KeySeed& secret);

// Returns the recorded checkpoint holders that have not been read since the conversion.
Result<std::vector<NodeId>> list_checkpoint_holders(Connection& connection);
// Fails with kUnavailable, and names them, if one of those may have a change that no other has.
Result<> check_holders_read(Connection& connection);
// Makes that check succeed. They are still read when they return.
Result<> waive_checkpoint_holders(Connection& connection);
Result<> remove_checkpoint_holder(Connection& connection, const NodeId& id);

// Whether nodes store checkpoints, and none of them has been read since the conversion.
Result<bool> needs_checkpoint_import(Connection& connection);
Result<> finish_checkpoint_import(Connection& connection);
// Whether checkpoints are only assumed, because the ledger tables were converted from format
// version 1.
Result<bool> has_assumed_checkpoints(Connection& connection);

}  // namespace larkspur::accounting
