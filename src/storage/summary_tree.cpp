#include "storage/summary_tree.hpp"

#include <limits>

namespace larkspur::storage {
namespace {

constexpr int kMaxDepth = std::numeric_limits<Position>::digits;
constexpr size_t kNoLimit = std::numeric_limits<size_t>::max();

unsigned get_bit(Position position, int depth) { return position >> (kMaxDepth - 1 - depth) & 1; }

RangeSummary sum_entries(const std::vector<ChunkEntry>& entries) {
  RangeSummary summary;
  for (const ChunkEntry& entry : entries) summary += RangeSummary::from_entry(entry);
  return summary;
}

}  // namespace

Result<RangeSummary> SummaryTree::summarize_range(AddressRange range) {
  Node* node = &root_;
  for (int depth = 0; depth < range.prefix_length; ++depth) {
    if (!node->children) {
      // This splits a leaf that has outgrown kMaxLeafSize.
      RETURN_IF_ERROR(refresh_node(*node, AddressRange::from_prefix(range.first, depth)));
    }
    if (!node->children) {
      ASSIGN_OR_RETURN(const auto entries, list_entries_(range, kNoLimit));
      return sum_entries(entries);
    }
    node = &(*node->children)[get_bit(range.first, depth)];
  }
  return refresh_node(*node, range);
}

void SummaryTree::invalidate_address(const ChunkAddress& address) {
  Node* node = &root_;
  for (int depth = 0; node->children; ++depth) {
    node->summary.reset();
    node = &(*node->children)[get_bit(address.get_prefix(), depth)];
  }
  node->summary.reset();
}

Result<RangeSummary> SummaryTree::refresh_node(Node& node, AddressRange range) {
  if (node.summary) return *node.summary;
  if (!node.children) {
    const size_t limit = range.prefix_length < kMaxDepth ? kMaxLeafSize + 1 : kNoLimit;
    ASSIGN_OR_RETURN(const auto entries, list_entries_(range, limit));
    if (entries.size() < limit) return node.summary.emplace(sum_entries(entries));
    node.children = std::make_unique<std::array<Node, 2>>();
  }
  RangeSummary summary;
  for (const unsigned bit : {0U, 1U}) {
    ASSIGN_OR_RETURN(const auto half, refresh_node((*node.children)[bit], range.get_half(bit)));
    summary += half;
  }
  return node.summary.emplace(summary);
}

}  // namespace larkspur::storage
