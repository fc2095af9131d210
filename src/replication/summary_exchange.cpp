#include "replication/summary_exchange.hpp"

#include <algorithm>
#include <map>

#include "placement/pattern_queries.hpp"

namespace larkspur::replication {
namespace {

constexpr size_t kMaxConcurrentPeerCount = 32;

struct PeerQuery {
  RecordPtr peer;
  std::vector<Comparison*> comparisons;
};

Task<> compare_with_peer(RemoteIndexClient& remote_index, PeerQuery query) {
  std::vector<placement::KeyPattern> patterns;
  std::vector<uint64_t> own_counts;
  for (const Comparison* comparison : query.comparisons) {
    patterns.push_back(comparison->pattern);
    own_counts.push_back(comparison->own_summary.chunk_count);
  }
  const auto summaries = co_await remote_index.summarize_patterns(query.peer, std::move(patterns),
                                                                  std::move(own_counts));
  for (size_t index = 0; index < query.comparisons.size(); ++index) {
    if (summaries) {
      query.comparisons[index]->add_answer(query.peer, (*summaries)[index]);
    } else {
      query.comparisons[index]->unanswered_ids.push_back(query.peer->id);
    }
  }
}

}  // namespace

FetchProgress Comparison::estimate_deficit() const {
  RangeSummary largest = own_summary;
  for (const PeerSummary& other : differing) {
    largest.chunk_count = std::max(largest.chunk_count, other.summary.chunk_count);
    largest.byte_count = std::max(largest.byte_count, other.summary.byte_count);
  }
  return {largest.chunk_count - own_summary.chunk_count,
          largest.byte_count - own_summary.byte_count};
}

size_t Comparison::estimate_copy_count() const {
  const uint64_t largest_count = own_summary.chunk_count + estimate_deficit().chunk_count;
  const size_t copy_count = std::ranges::count(
      differing, largest_count, [](const PeerSummary& other) { return other.summary.chunk_count; });
  return copy_count > 0 ? copy_count : differing.size();
}

void Comparison::add_answer(const RecordPtr& peer, const RangeSummary& summary) {
  if (summary.chunk_count > 0 && summary != own_summary) differing.push_back({peer, summary});
}

Task<std::vector<Comparison>> exchange_summaries(EventLoop& loop, ChunkStore& store,
                                                 RemoteIndexClient& remote_index,
                                                 std::vector<SummaryQuery> items) {
  std::vector<placement::KeyPattern> patterns;
  std::vector<Comparison> comparisons;
  for (const SummaryQuery& item : items) {
    patterns.push_back(item.pattern);
    comparisons.push_back({.pattern = item.pattern});
  }
  const auto own_summaries = co_await placement::summarize_patterns(store, std::move(patterns));

  std::map<NodeId, PeerQuery> queries;
  TaskScope tasks(loop);
  for (size_t index = 0; index < items.size(); ++index) {
    if (!own_summaries) {
      for (const RecordPtr& peer : items[index].peers) {
        comparisons[index].unanswered_ids.push_back(peer->id);
      }
      continue;
    }
    comparisons[index].own_summary = (*own_summaries)[index];
    for (const RecordPtr& peer : std::exchange(items[index].peers, {})) {
      PeerQuery& query = queries[peer->id];
      query.peer = peer;
      query.comparisons.push_back(&comparisons[index]);
      if (query.comparisons.size() == kMaxPatternCount) {
        tasks.spawn(compare_with_peer(remote_index, std::move(query)));
        queries.erase(peer->id);
      }
    }
  }
  for (auto& [id, query] : queries) {
    co_await tasks.wait_until_fewer_than(kMaxConcurrentPeerCount);
    tasks.spawn(compare_with_peer(remote_index, std::move(query)));
  }
  co_await tasks.wait_for_all();
  co_return comparisons;
}

}  // namespace larkspur::replication
