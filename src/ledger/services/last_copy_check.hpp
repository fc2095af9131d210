#pragma once

#include <optional>

#include "ledger/services/census.hpp"

namespace larkspur::ledger {

// Tells whether a node has the only copy of a chunk, which its revocation would make unreadable.
class LastCopyCheck {
 public:
  LastCopyCheck(const Context& context, NodeRegistry& registry, Census& census)
      : context_(context), registry_(registry), census_(census), finished_(context.loop) {}

  // Succeeds if other nodes have all chunks of the node, or, if it cannot list them, all chunks
  // that it may hold. Otherwise fails with kPermissionDenied. A large store takes longer than a
  // request, so the check outlives a cancelled call, and the next call for the node gets its
  // result. Calls must not overlap. Returns the number of revocations that the check has
  // considered.
  Task<Result<int64_t>> check_node(NodeId id);

 private:
  struct Check {
    NodeId id;
    int64_t revocation_count = 0;
    TimePoint call_time{};  // Of the latest call.
    std::optional<Result<>> result{};
    Task<> task{};
  };

  Task<Result<>> run_check(NodeId id);
  Task<Result<std::vector<ChunkAddress>>> list_chunks(RecordPtr node,
                                                      std::optional<ChunkAddress> after);

  const Context& context_;
  NodeRegistry& registry_;
  Census& census_;
  Condition finished_;
  std::optional<Check> check_;
};

}  // namespace larkspur::ledger
