#pragma once

#include <functional>

#include "ledger/services/node_registry.hpp"
#include "ledger/services/node_snapshot.hpp"

namespace larkspur::ledger {

using NodeMap = std::map<NodeId, RecordPtr>;
using NodeVisitor = std::function<Task<Result<>>(RecordPtr)>;

// Adds every node with a position to `nodes`, by listing each section. Fails if a
// lookup keeps failing, after it has added the results of the others.
Task<Result<>> find_all_nodes(const Context& context, NodeMap& nodes);
// Returns the sources that the directories among `nodes` list, such as leaving nodes. Lookups omit
// them.
Task<NodeMap> find_sources(const Context& context, const NodeSnapshot& nodes);

// Visits each of `nodes`, `concurrency` at a time, and returns the number of failed visits.
Task<int64_t> visit_nodes(const Context& context, NodeRegistry& registry, const NodeMap& nodes,
                          size_t concurrency, NodeVisitor visit);

}  // namespace larkspur::ledger
