#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/chunk_store.hpp"

namespace larkspur::storage {

// Caches RangeSummary values in a binary trie that is as deep as the chunks are dense. A query
// costs one descent, and one listing of at most kMaxLeafSize entries per leaf that changed.
class SummaryTree {
 public:
  static constexpr size_t kMaxLeafSize = 256;

  // Returns the first `limit` entries of a range.
  using ListFunction = std::function<Result<std::vector<ChunkEntry>>(AddressRange, size_t limit)>;

  explicit SummaryTree(ListFunction list_entries) : list_entries_(std::move(list_entries)) {}

  Result<RangeSummary> summarize_range(AddressRange range);
  // Call this when the chunk at `address` is added or removed.
  void invalidate_address(const ChunkAddress& address);
  void invalidate_all() { root_ = {}; }

 private:
  struct Node {
    std::optional<RangeSummary> summary;
    std::unique_ptr<std::array<Node, 2>> children;
  };

  Result<RangeSummary> refresh_node(Node& node, AddressRange range);

  ListFunction list_entries_;
  Node root_;
};

}  // namespace larkspur::storage
