#pragma once

#include "ledger/context.hpp"

namespace larkspur::ledger {

// Replays the changes that `node` has and the books lack. `cursor` is the one that it has reported.
// With `sends_changes`, it then stores the changes of the books on the node.
Task<Result<>> exchange_changes(const Context& context, RecordPtr node, std::string cursor,
                                bool sends_changes);

}  // namespace larkspur::ledger
