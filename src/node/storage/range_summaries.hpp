#pragma once

#include "node/storage/chunk_rows.hpp"
#include "node/storage/summary_tree.hpp"

namespace larkspur::storage {

// A SummaryTree of the index's rows, whose leaves are stored in the table `range_summaries`. So a
// start reads no row, and each leaf can be verified alone. Blocking and not thread-safe.
class RangeSummaries {
 public:
  static constexpr size_t kMaxLeafSize = 256;

  explicit RangeSummaries(sqlite::Database& database) : database_(database) {}

  // Returns false if the leaves overlap. Other damage changes the checksum of the whole tree.
  Result<bool> load_leaves();
  Result<> delete_leaves();
  const SummaryTree& get_tree() const { return tree_; }

  // Call these in this order around each transaction, write_changes inside it.
  void add_change(const RecordLocation& location, RowChange change);
  Result<> write_changes();
  void finish_changes(bool is_committed);

  // Splits the leaves that have outgrown kMaxLeafSize, in a transaction of its own. It ignores rows
  // above those that it was told of.
  Result<> split_leaves();

  // Returns the rows of `leaf`, or kCorruptData if they differ from its totals.
  Result<std::vector<RecordLocation>> verify_leaf(const SummaryTree::Leaf& leaf);
  // Verifies those leaves from `first` to `last` that this process has not verified.
  // `rows` are empty, or all rows between the two positions.
  Result<> ensure_verified(Position first, Position last, std::span<const RecordLocation> rows);
  // Returns the number of rows in the leaves that ensure_verified has found unverified.
  uint64_t get_first_use_count() const { return first_use_count_; }

 private:
  Result<> write_leaf(AddressRange range, const RowTotals& totals);
  Result<std::vector<RecordLocation>> read_rows(const SummaryTree::Leaf& leaf, size_t limit);

  sqlite::Database& database_;
  SummaryTree tree_;
  uint64_t first_use_count_ = 0;
  std::map<AddressRange, RowTotals> changes_;  // By leaf.
  std::vector<AddressRange> oversized_leaves_;
};

}  // namespace larkspur::storage
