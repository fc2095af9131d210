#pragma once

#include <functional>

#include "ledger/node_registry.hpp"

namespace larkspur::ledger {

struct CrawlCounts {
  int64_t visited_count = 0;
  int64_t failed_count = 0;
};

using NodeVisitor = std::function<Task<Result<>>(RecordPtr)>;

// Finds every node with a position by lookups that cover the key space, about one per node, and
// visits each of them, `concurrency` at a time. Fails if a lookup keeps failing.
Task<Result<CrawlCounts>> crawl_nodes(const Context& context, NodeRegistry& registry,
                                      size_t concurrency, NodeVisitor visit);

}  // namespace larkspur::ledger
