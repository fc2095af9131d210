#pragma once

#include <map>

#include "core/signature.hpp"
#include "ledger/accounting/schema.hpp"
#include "wire/checkpoint.pb.h"

// The recent points in the history of the books. Books that lack a checkpoint which the ledger has
// signed are an old copy, or have diverged from another copy. `secret` is the key of the tags and
// sealed accounts.
namespace larkspur::accounting {

inline constexpr std::string_view kLastCheckpointTimeQuery =
    "SELECT unix_time_s FROM checkpoints ORDER BY number DESC LIMIT 1";

Result<wire::Checkpoint> create_checkpoint(Connection& connection, int64_t id,
                                           const KeySeed& secret, int64_t unix_time_s);
// Returns whether the books have a later checkpoint than `number`, or have a journal entry or
// sanction without one. The latter does not count during a restore, so that an old copy which
// runs by mistake, and which nobody uses, does not disturb the current books.
Result<bool> needs_checkpoint(Connection& connection, int64_t number);

Result<bool> has_checkpoint(Connection& connection, const wire::Checkpoint& checkpoint);
// Unless the books have `checkpoint`, marks them as restored and records what it states.
Result<> adopt_checkpoint(Connection& connection, const wire::Checkpoint& checkpoint,
                          const KeySeed& secret);

enum class WitnessState {
  kAssumed,  // It has stored no checkpoint yet, as a node of release 0.2.0.
  kIntact,
  kErased  // It has lost a checkpoint, so it cannot tell whether the books are current.
};
using WitnessMap = std::map<NodeId, WitnessState>;

// The recorded witnesses, of which a payout needs a majority. The list omits revoked nodes.
Result<WitnessMap> list_witnesses(Connection& connection);
Result<> replace_witnesses(Connection& connection, const WitnessMap& witnesses);
// Has no effect unless the node is an intact witness.
Result<> mark_witness_erased(Connection& connection, const NodeId& id);

// Whether nodes store checkpoints of these books, so that a new process has to ask some.
Result<bool> has_witnesses(Connection& connection);
// Whether that is only assumed, because the books were converted from format version 1.
Result<bool> has_assumed_witnesses(Connection& connection);
Result<> set_has_witnesses(Connection& connection, bool value);

}  // namespace larkspur::accounting
