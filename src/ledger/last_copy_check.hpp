#pragma once

#include <optional>

#include "ledger/census.hpp"

namespace larkspur::ledger {

// Tells whether a node has the only copy of a chunk, which its revocation would make unreadable.
class LastCopyCheck {
 public:
  LastCopyCheck(const Context& context, const NodeRegistry& registry, Census& census)
      : context_(context), registry_(registry), census_(census), finished_(context.loop) {}

  // Succeeds if other nodes list all chunks of the node, or if it does not answer, and otherwise
  // fails with kPermissionDenied. A large store takes longer than a request, so the check outlives
  // a cancelled call, and the next call for the node gets its result. Calls must not overlap.
  Task<Result<>> check_node(NodeId id);
  // Call it with each revocation, which may invalidate what a running check has counted.
  void cancel_check() { check_.reset(); }

 private:
  struct Check {
    NodeId id;
    TimePoint call_time{};  // Of the latest call.
    std::optional<Result<>> result{};
    Task<> task{};
  };

  Task<Result<>> run_check(NodeId id);
  Task<Result<std::vector<ChunkAddress>>> list_chunks(RecordPtr node,
                                                      std::optional<ChunkAddress> after);

  const Context& context_;
  const NodeRegistry& registry_;
  Census& census_;
  Condition finished_;
  std::optional<Check> check_;
};

}  // namespace larkspur::ledger
