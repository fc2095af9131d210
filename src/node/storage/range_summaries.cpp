#include "node/storage/range_summaries.hpp"

#include <algorithm>

namespace larkspur::storage {
namespace {

using Leaf = SummaryTree::Leaf;

constexpr int kMaxPrefixLength = 64;

RowTotals sum_rows(std::span<const RecordLocation> rows) {
  RowTotals totals;
  for (const RecordLocation& row : rows)
    totals += {RangeSummary::from_entry(row.get_entry()), compute_row_checksum(row)};
  return totals;
}

uint64_t compute_leaf_checksum(AddressRange range, const RangeSummary& summary) {
  return compute_field_checksum({range.first, static_cast<uint64_t>(range.prefix_length),
                                 summary.chunk_count, summary.byte_count, summary.fingerprint[0],
                                 summary.fingerprint[1]});
}

bool is_oversized(AddressRange range, size_t row_count) {
  return row_count > RangeSummaries::kMaxLeafSize && range.prefix_length < kMaxPrefixLength;
}

void append_leaves(AddressRange range, std::span<const RecordLocation> rows,
                   std::vector<Leaf>& leaves) {
  if (rows.empty()) return;
  if (!is_oversized(range, rows.size())) return leaves.push_back({range, sum_rows(rows), true});
  const AddressRange lower_half = range.get_half(0);
  const auto middle = std::ranges::partition_point(rows, [&](const RecordLocation& row) {
    return lower_half.contains(row.address.get_prefix());
  });
  append_leaves(lower_half, {rows.begin(), middle}, leaves);
  append_leaves(range.get_half(1), {middle, rows.end()}, leaves);
}

}  // namespace

Result<bool> RangeSummaries::load_leaves() {
  bool is_valid = true;
  RETURN_IF_ERROR(
      database_.for_each_row("SELECT * FROM range_summaries", {}, [&](const sqlite::Row& row) {
        const auto get_field = [&](int index) {
          return static_cast<uint64_t>(row.get_integer(index));
        };
        const AddressRange range{get_field(0), static_cast<int>(get_field(1))};
        const RangeSummary summary{get_field(2), get_field(3), {get_field(4), get_field(5)}};
        is_valid = is_valid && get_field(1) <= kMaxPrefixLength &&
                   tree_.insert_leaf(
                       {range, {summary, get_field(6) - compute_leaf_checksum(range, summary)}});
      }));
  return is_valid;
}

Result<> RangeSummaries::delete_leaves() {
  tree_ = {};
  return database_.execute("DELETE FROM range_summaries");
}

void RangeSummaries::add_change(const RecordLocation& location, RowChange change) {
  const RowTotals totals = sum_rows({&location, 1});
  changes_[tree_.find_leaf(location.address.get_prefix()).range] +=
      change == RowChange::kInsertion ? totals : -totals;
}

Result<> RangeSummaries::write_changes() {
  for (const auto& [range, change] : changes_)
    RETURN_IF_ERROR(write_leaf(range, tree_.find_leaf(range.first).totals += change));
  return {};
}

void RangeSummaries::finish_changes(bool is_committed) {
  oversized_leaves_.clear();
  if (!is_committed) changes_.clear();
  for (const auto& [range, change] : std::exchange(changes_, {})) {
    tree_.add_totals(range.first, change);
    if (is_oversized(range, tree_.find_leaf(range.first).totals.summary.chunk_count))
      oversized_leaves_.push_back(range);
  }
}

Result<> RangeSummaries::split_leaves() {
  const std::vector<AddressRange> ranges = std::exchange(oversized_leaves_, {});
  if (ranges.empty()) return {};
  std::vector<Leaf> leaves;
  RETURN_IF_ERROR(database_.run_transaction([&]() -> Result<> {
    for (const AddressRange range : ranges) {
      const Leaf leaf = tree_.find_leaf(range.first);
      ASSIGN_OR_RETURN(const auto rows, read_rows(leaf, leaf.totals.summary.chunk_count));
      append_leaves(range, rows, leaves);
      RETURN_IF_ERROR(write_leaf(range, {}));
    }
    for (const Leaf& leaf : leaves) RETURN_IF_ERROR(write_leaf(leaf.range, leaf.totals));
    return {};
  }));
  for (const AddressRange range : ranges)
    tree_.add_totals(range.first, -tree_.find_leaf(range.first).totals);
  for (const Leaf& leaf : leaves) tree_.insert_leaf(leaf);
  return {};
}

Result<std::vector<RecordLocation>> RangeSummaries::verify_leaf(const Leaf& leaf) {
  auto rows = read_rows(leaf, leaf.totals.summary.chunk_count + 1);
  tree_.set_verified(leaf.range.first, rows.has_value());
  return rows;
}

Result<> RangeSummaries::ensure_verified(Position first, Position last,
                                         std::span<const RecordLocation> rows) {
  for (Position position = first;;) {
    const Leaf leaf = tree_.find_leaf(position);
    if (!leaf.is_verified) {
      first_use_count_ += leaf.totals.summary.chunk_count;
      const auto leaf_rows =
          std::ranges::equal_range(rows, leaf.range, {}, [&](const RecordLocation& row) {
            return AddressRange::from_prefix(row.address.get_prefix(), leaf.range.prefix_length);
          });
      if (first < leaf.range.first && leaf.range.get_last() < last && !rows.empty() &&
          sum_rows(leaf_rows) == leaf.totals) {
        tree_.set_verified(position, true);
      } else {
        RETURN_IF_ERROR(verify_leaf(leaf));
      }
    }
    if (leaf.range.get_last() >= last) return {};
    position = leaf.range.get_last() + 1;
  }
}

Result<> RangeSummaries::write_leaf(AddressRange range, const RowTotals& totals) {
  const RangeSummary& summary = totals.summary;
  if (summary.chunk_count == 0)
    return database_.execute("DELETE FROM range_summaries WHERE first = ?", {range.first});
  return database_.execute("REPLACE INTO range_summaries VALUES (?, ?, ?, ?, ?, ?, ?)",
                           {range.first, range.prefix_length, summary.chunk_count,
                            summary.byte_count, summary.fingerprint[0], summary.fingerprint[1],
                            totals.checksum + compute_leaf_checksum(range, summary)});
}

Result<std::vector<RecordLocation>> RangeSummaries::read_rows(const Leaf& leaf, size_t limit) {
  auto rows = select_rows(database_, {.range = leaf.range, .limit = limit});
  if (!rows || sum_rows(*rows) == leaf.totals) return rows;
  return make_error(ErrorCode::kCorruptData, "the rows of the chunk index have a wrong checksum");
}

}  // namespace larkspur::storage
