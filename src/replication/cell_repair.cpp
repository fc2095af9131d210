#include "replication/cell_repair.hpp"

#include <algorithm>

#include "core/async.hpp"
#include "placement/pattern_queries.hpp"

namespace larkspur::replication {
namespace {

constexpr int kSplitBitCount = 4;
// Lists are exchanged for at most this many chunks; the larger limit applies when most are missing.
constexpr uint64_t kMaxSparseListSize = 64;
constexpr uint64_t kMaxDenseListSize = kMaxListedAddressCount / 2;
// The next list is requested while earlier batches are still being fetched.
constexpr size_t kMaxBatchCount = 4;
constexpr size_t kMaxCriticalCopyCount = 2;

bool is_short_list(const Comparison& comparison) {
  const uint64_t own_count = comparison.own_summary.chunk_count;
  const uint64_t deficit = comparison.estimate_deficit().chunk_count;
  return own_count + deficit <= (deficit > own_count ? kMaxDenseListSize : kMaxSparseListSize);
}

}  // namespace

CellRepair::CellRepair(RepairServices services, Comparison comparison, RepairOptions options,
                       Condition& finished)
    : services_(services),
      options_(options),
      fetches_(services.context.loop),
      tasks_(services.context.loop) {
  tasks_.spawn(run_repair(std::move(comparison), finished));
}

Task<> CellRepair::run_repair(Comparison comparison, Condition& finished) {
  std::vector<NodeId> unanswered_ids = std::move(comparison.unanswered_ids);
  co_await repair_pattern(std::move(comparison));
  co_await fetches_.wait_for_all();
  const bool has_missing_chunks = outcome_ != RepairOutcome::kComplete || skipped_copy_count_;
  if (!unanswered_ids.empty()) degrade_outcome(RepairOutcome::kUnverified);
  if (!has_missing_chunks) retry_peer_ids_ = std::move(unanswered_ids);
  final_outcome_ = outcome_;
  finished.notify_all();
}

Task<> CellRepair::repair_pattern(Comparison comparison) {
  if (comparison.differing.empty()) co_return;
  // With no free bit left, the list exposes a false count.
  if (!is_short_list(comparison) && ~comparison.pattern.mask != 0) {
    auto parts = co_await split_comparison(std::move(comparison));
    if (!parts) co_return degrade_outcome(RepairOutcome::kIncomplete);
    for (Comparison& part : *parts) co_await repair_pattern(std::move(part));
    co_return;
  }
  auto missing = co_await list_missing_chunks(comparison);
  if (!missing) co_return degrade_outcome(RepairOutcome::kIncomplete);
  for (auto& [peer_indexes, addresses] : *missing) {
    std::vector<RecordPtr> sources;
    for (const size_t index : peer_indexes) sources.push_back(comparison.differing[index].peer);
    fetches_.spawn(fetch_chunks(std::move(addresses), std::move(sources)));
  }
  co_await fetches_.wait_until_fewer_than(kMaxBatchCount);
}

Task<Result<std::vector<Comparison>>> CellRepair::split_comparison(Comparison comparison) {
  const std::vector<placement::KeyPattern> patterns = comparison.pattern.split(kSplitBitCount);
  std::vector<Task<Result<std::vector<RangeSummary>>>> queries;
  queries.reserve(comparison.differing.size());
  for (const PeerSummary& whole : comparison.differing) {
    queries.push_back(summarize_parts(whole, patterns));
  }
  const auto answers = co_await gather(services_.context.loop, std::move(queries));
  CO_ASSIGN_OR_RETURN(const auto own_summaries,
                      co_await placement::summarize_patterns(services_.store, patterns));

  std::vector<Comparison> parts;
  parts.reserve(patterns.size());
  for (size_t index = 0; index < patterns.size(); ++index) {
    parts.push_back({.pattern = patterns[index], .own_summary = own_summaries[index]});
  }
  for (size_t peer_index = 0; peer_index < answers.size(); ++peer_index) {
    if (!answers[peer_index]) {
      degrade_outcome(RepairOutcome::kUnverified);
      continue;
    }
    for (size_t index = 0; index < parts.size(); ++index) {
      parts[index].add_answer(comparison.differing[peer_index].peer, (*answers[peer_index])[index]);
    }
  }
  co_return parts;
}

Task<Result<CellRepair::AddressesByPeers>> CellRepair::list_missing_chunks(Comparison comparison) {
  std::vector<Task<Result<std::vector<ChunkAddress>>>> queries;
  queries.reserve(comparison.differing.size());
  for (const PeerSummary& whole : comparison.differing) {
    queries.push_back(list_addresses(whole, comparison.pattern));
  }
  const auto answers = co_await gather(services_.context.loop, std::move(queries));
  CO_ASSIGN_OR_RETURN(const auto own_entries,
                      co_await placement::list_pattern(services_.store, comparison.pattern,
                                                       std::nullopt, kMaxListedAddressCount));

  std::map<ChunkAddress, std::vector<size_t>> listers;
  for (size_t peer_index = 0; peer_index < answers.size(); ++peer_index) {
    const auto& addresses = answers[peer_index];
    if (!addresses || addresses->size() == kMaxListedAddressCount) {
      degrade_outcome(RepairOutcome::kUnverified);
    }
    if (!addresses) continue;
    for (const ChunkAddress& address : *addresses) {
      if (!std::ranges::binary_search(own_entries, address, {}, &ChunkEntry::address)) {
        listers[address].push_back(peer_index);
      }
    }
  }
  AddressesByPeers missing;
  for (const auto& [address, peer_indexes] : listers) {
    if (services_.deferral.is_deferred(address)) {
      degrade_outcome(RepairOutcome::kDeferred);
    } else {
      missing[peer_indexes].push_back(address);
    }
  }
  co_return missing;
}

// A peer must back each count with at least as many chunks at the next level. Otherwise false
// counts could keep the bisection going without end.
Task<Result<std::vector<RangeSummary>>> CellRepair::summarize_parts(
    PeerSummary whole, std::vector<placement::KeyPattern> parts) {
  CO_ASSIGN_OR_RETURN(auto summaries, co_await services_.remote_index.summarize_patterns(
                                          whole.peer, std::move(parts)));
  uint64_t chunk_count = 0;
  for (const RangeSummary& summary : summaries) chunk_count += summary.chunk_count;
  if (chunk_count >= whole.summary.chunk_count) co_return summaries;
  co_return services_.remote_index.reject_answer(whole.peer->id, "the parts are below their total");
}

Task<Result<std::vector<ChunkAddress>>> CellRepair::list_addresses(PeerSummary whole,
                                                                   placement::KeyPattern pattern) {
  CO_ASSIGN_OR_RETURN(auto addresses,
                      co_await services_.remote_index.list_pattern(whole.peer, pattern));
  if (addresses.size() >= whole.summary.chunk_count) co_return addresses;
  co_return services_.remote_index.reject_answer(whole.peer->id, "the list is below its count");
}

Task<> CellRepair::fetch_chunks(std::vector<ChunkAddress> addresses,
                                std::vector<RecordPtr> sources) {
  const size_t copy_count = sources.size();
  if (copy_count > options_.max_copy_count) {
    skipped_copy_count_ = std::min(copy_count, skipped_copy_count_.value_or(copy_count));
    co_return;
  }
  // Among equally good sources the first is chosen, so their order must differ between nodes.
  std::ranges::shuffle(sources, services_.context.random);
  const bool is_urgent =
      copy_count <= kMaxCriticalCopyCount || (!options_.is_standby && !options_.is_catching_up);
  FetchBatch batch{std::move(addresses), std::move(sources), options_.is_standby,
                   is_urgent ? Priority::kUrgentRepair : Priority::kBackground, progress_};
  if (!co_await services_.fetcher.fetch_batch(std::move(batch))) {
    degrade_outcome(copy_count > 1 ? RepairOutcome::kIncomplete : RepairOutcome::kUnverified);
  }
}

}  // namespace larkspur::replication
