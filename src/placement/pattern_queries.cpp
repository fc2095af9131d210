#include "placement/pattern_queries.hpp"

#include <algorithm>

namespace larkspur::placement {
namespace {

constexpr size_t kScanPageSize = 1024;
// The number of listed chunks that cost about as much as one range summary.
constexpr uint64_t kChunksPerSummary = 16;
// A pattern with at most this many ranges is never scanned.
constexpr uint64_t kFewRangeCount = 8;
constexpr size_t kMaxRangeCountPerQuery = 4096;

Task<Result<RangeSummary>> scan_pattern(ChunkStore& store, KeyPattern pattern) {
  RangeSummary summary;
  std::optional<ChunkAddress> after;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await list_pattern(store, pattern, after, kScanPageSize));
    for (const ChunkEntry& entry : entries) summary += RangeSummary::from_entry(entry);
    if (entries.size() < kScanPageSize) co_return summary;
    after = entries.back().address;
  }
}

// Sums range summaries per pattern, in few queries of the store.
struct RangeBatch {
  std::vector<AddressRange> ranges;
  std::vector<size_t> pattern_indexes;  // One per range.

  void add_pattern(KeyPattern pattern, size_t pattern_index) {
    std::ranges::copy(pattern.to_ranges(), std::back_inserter(ranges));
    pattern_indexes.resize(ranges.size(), pattern_index);
  }

  Task<Result<>> flush(ChunkStore& store, std::vector<RangeSummary>& summaries) {
    if (ranges.empty()) co_return {};
    CO_ASSIGN_OR_RETURN(const auto parts,
                        co_await store.summarize_ranges(std::exchange(ranges, {})));
    for (size_t index = 0; index < parts.size(); ++index) {
      summaries[pattern_indexes[index]] += parts[index];
    }
    pattern_indexes.clear();
    co_return {};
  }
};

}  // namespace

Task<Result<bool>> contains_chunk(ChunkStore& store, ChunkAddress address) {
  constexpr size_t kMaxCollisionCount = 16;
  CO_ASSIGN_OR_RETURN(
      const auto entries,
      co_await store.list_chunks({address.get_prefix(), 64}, std::nullopt, kMaxCollisionCount));
  co_return std::ranges::find(entries, address, &ChunkEntry::address) != entries.end();
}

Task<Result<std::vector<ChunkEntry>>> list_pattern(ChunkStore& store, KeyPattern pattern,
                                                   std::optional<ChunkAddress> after,
                                                   size_t limit) {
  std::vector<ChunkEntry> matches;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await store.list_chunks(pattern.get_enclosing_range(),
                                                                    after, kScanPageSize));
    for (const ChunkEntry& entry : page) {
      if (pattern.matches(entry.address.get_prefix())) matches.push_back(entry);
      if (matches.size() == limit) co_return matches;
    }
    if (page.size() < kScanPageSize) co_return matches;
    after = page.back().address;
  }
}

Task<Result<std::vector<RangeSummary>>> summarize_patterns(ChunkStore& store,
                                                           std::vector<KeyPattern> patterns) {
  std::vector<RangeSummary> summaries(patterns.size());
  if (store.get_usage().chunk_count == 0) co_return summaries;

  std::vector<AddressRange> enclosing_ranges;
  enclosing_ranges.reserve(patterns.size());
  for (const KeyPattern pattern : patterns) {
    enclosing_ranges.push_back(pattern.get_enclosing_range());
  }
  CO_ASSIGN_OR_RETURN(const auto enclosing,
                      co_await store.summarize_ranges(std::move(enclosing_ranges)));

  RangeBatch batch;
  for (size_t index = 0; index < patterns.size(); ++index) {
    const uint64_t range_count = patterns[index].get_range_count();
    const uint64_t scan_cost = enclosing[index].chunk_count / kChunksPerSummary;
    if (range_count == 1 || enclosing[index].chunk_count == 0) {
      summaries[index] = enclosing[index];
    } else if (range_count > std::clamp(scan_cost, kFewRangeCount, kMaxRangeCountPerQuery)) {
      CO_ASSIGN_OR_RETURN(summaries[index], co_await scan_pattern(store, patterns[index]));
    } else {
      batch.add_pattern(patterns[index], index);
    }
    if (batch.ranges.size() >= kMaxRangeCountPerQuery) {
      CO_RETURN_IF_ERROR(co_await batch.flush(store, summaries));
    }
  }
  CO_RETURN_IF_ERROR(co_await batch.flush(store, summaries));
  co_return summaries;
}

}  // namespace larkspur::placement
