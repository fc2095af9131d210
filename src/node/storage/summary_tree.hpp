#pragma once

#include <array>
#include <memory>
#include <optional>

#include "common/protocol/chunk_store.hpp"

namespace larkspur::storage {

// Sums over rows of the index. All wrap around, so a value can also be a difference.
struct RowTotals {
  RangeSummary summary;
  uint64_t checksum = 0;

  RowTotals& operator+=(const RowTotals& other) {
    summary += other.summary;
    checksum += other.checksum;
    return *this;
  }
  RowTotals operator-() const { return {RangeSummary{} -= summary, -checksum}; }
  bool operator==(const RowTotals&) const = default;
};

// The RowTotals of address ranges, as a binary trie whose leaves cover the key space.
class SummaryTree {
 public:
  struct Leaf {
    AddressRange range;
    RowTotals totals;
    bool is_verified = false;  // Its rows have been compared with `totals`.
  };

  const RowTotals& get_totals() const { return root_.totals; }
  Leaf find_leaf(Position position) const;
  // Returns nothing if `range` is a part of a leaf with rows.
  std::optional<RangeSummary> find_summary(AddressRange range) const;

  // Splits the empty leaf that contains `leaf`. Returns false if there is none.
  bool insert_leaf(const Leaf& leaf);
  // Both apply to the leaf that contains `position`.
  void add_totals(Position position, const RowTotals& change);
  void set_verified(Position position, bool is_verified);

 private:
  struct Node {
    RowTotals totals;
    std::unique_ptr<std::array<Node, 2>> children;
    bool is_verified = false;
  };

  // Returns the node of `range`, or else the leaf that contains it, and its depth.
  template <typename TreeNode>
  static std::pair<TreeNode*, int> find_node(TreeNode& root, AddressRange range);

  Node root_;
};

}  // namespace larkspur::storage
