#include "node/storage/summary_tree.hpp"

#include <limits>

namespace larkspur::storage {
namespace {

constexpr int kMaxDepth = std::numeric_limits<Position>::digits;

unsigned get_bit(Position position, int depth) { return position >> (kMaxDepth - 1 - depth) & 1; }

}  // namespace

template <typename TreeNode>
std::pair<TreeNode*, int> SummaryTree::find_node(TreeNode& root, AddressRange range) {
  TreeNode* node = &root;
  int depth = 0;
  for (; depth < range.prefix_length && node->children; ++depth)
    node = &(*node->children)[get_bit(range.first, depth)];
  return {node, depth};
}

SummaryTree::Leaf SummaryTree::find_leaf(Position position) const {
  const auto [node, depth] = find_node(root_, {position, kMaxDepth});
  return {AddressRange::from_prefix(position, depth), node->totals, node->is_verified};
}

std::optional<RangeSummary> SummaryTree::find_summary(AddressRange range) const {
  const auto [node, depth] = find_node(root_, range);
  if (depth < range.prefix_length && node->totals.summary.chunk_count > 0) return std::nullopt;
  return node->totals.summary;
}

bool SummaryTree::insert_leaf(const Leaf& leaf) {
  auto [node, depth] = find_node(root_, leaf.range);
  if (node->children || node->totals != RowTotals{}) return false;
  for (; depth < leaf.range.prefix_length; ++depth) {
    node->children = std::make_unique<std::array<Node, 2>>();
    for (Node& child : *node->children) child.is_verified = node->is_verified;
    node = &(*node->children)[get_bit(leaf.range.first, depth)];
  }
  node->is_verified = leaf.is_verified;
  add_totals(leaf.range.first, leaf.totals);
  return true;
}

void SummaryTree::add_totals(Position position, const RowTotals& change) {
  Node* node = &root_;
  for (int depth = 0; node->children; ++depth) {
    node->totals += change;
    node = &(*node->children)[get_bit(position, depth)];
  }
  node->totals += change;
}

void SummaryTree::set_verified(Position position, bool is_verified) {
  find_node(root_, {position, kMaxDepth}).first->is_verified = is_verified;
}

}  // namespace larkspur::storage
