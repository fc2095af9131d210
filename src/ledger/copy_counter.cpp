#include "ledger/copy_counter.hpp"

#include <map>
#include <set>

#include "core/async.hpp"
#include "rpc/inspection_rpc.hpp"

namespace larkspur::ledger {
namespace {

constexpr size_t kConcurrency = 64;
constexpr size_t kWideningFactor = 5;
constexpr CallOptions kCallOptions{.timeout = 5s};

struct Tally {
  ChunkAddress address;
  size_t copy_count = 0;
};

// For each node, the indexes of the tallies about which it is asked.
using Round = std::map<NodeId, std::vector<size_t>>;

// Selects the neighbors from `first_rank` up to `end_rank` of each address that lacks copies. It
// ignores failure domains, and ranks nodes without a position last, since all may have a copy.
Round plan_round(const NodeSnapshot& snapshot, std::span<const Tally> tallies,
                 size_t sufficient_count, size_t first_rank, size_t end_rank) {
  Round round;
  std::vector<std::pair<uint64_t, size_t>> ranking;
  for (size_t index = 0; index < tallies.size(); ++index) {
    if (tallies[index].copy_count >= sufficient_count) continue;
    const Position target = tallies[index].address.get_prefix();
    const auto neighbors = snapshot.get_neighbors(target);
    ranking.clear();
    for (const RecordPtr& record : neighbors) {
      const auto distance = compute_distance(*record, target, PositionSet::kActiveAndSyncing);
      ranking.emplace_back(distance.value_or(~uint64_t{0}), ranking.size());
    }
    const size_t rank_count = std::min(end_rank, ranking.size());
    std::ranges::partial_sort(ranking, ranking.begin() + static_cast<ptrdiff_t>(rank_count));
    for (size_t rank = first_rank; rank < rank_count; ++rank) {
      round[neighbors[ranking[rank].second]->id].push_back(index);
    }
  }
  return round;
}

Task<> query_node(Transport& transport, RecordPtr node, std::span<const size_t> indexes,
                  std::span<Tally> tallies, std::set<NodeId>& ignored_nodes) {
  while (!indexes.empty()) {
    const auto batch = indexes.first(std::min(indexes.size(), kMaxInspectionBatchSize));
    indexes = indexes.subspan(batch.size());
    wire::FindStoredChunksRequest request;
    for (const size_t index : batch) request.add_addresses(tallies[index].address.to_bytes());
    const auto reply = co_await call_rpc(transport, get_destination(*node), request, kCallOptions);
    if (!reply || reply->body.is_stored_size() != request.addresses_size()) {
      ignored_nodes.insert(node->id);
      co_return;
    }
    for (int index = 0; index < request.addresses_size(); ++index) {
      if (reply->body.is_stored(index)) ++tallies[batch[index]].copy_count;
    }
  }
}

}  // namespace

Task<std::vector<size_t>> count_copies(NetworkContext context, SnapshotPtr snapshot,
                                       std::vector<ChunkAddress> addresses, CopySearch search) {
  std::vector<Tally> tallies(addresses.begin(), addresses.end());
  std::set<NodeId> ignored_nodes;
  if (search.ignored_node) ignored_nodes.insert(*search.ignored_node);
  for (size_t first_rank = 0, end_rank = search.sufficient_count; first_rank < end_rank;) {
    auto plan = [snapshot, tallies, search, first_rank, end_rank] {
      return plan_round(*snapshot, tallies, search.sufficient_count, first_rank, end_rank);
    };
    const Round round = co_await run_offloaded(context.loop, WorkKind::kCompute, std::move(plan));
    if (round.empty()) break;
    TaskScope queries(context.loop);
    for (const auto& [id, indexes] : round) {
      const RecordPtr node = snapshot->find_record(id);
      const bool is_believed = search.ignored_node || snapshot->is_index_trusted(*node);
      if (!is_believed || ignored_nodes.contains(id)) continue;
      co_await queries.wait_until_fewer_than(kConcurrency);
      queries.spawn(query_node(context.transport, node, indexes, tallies, ignored_nodes));
    }
    co_await queries.wait_for_all();
    first_rank =
        std::exchange(end_rank, std::min(kWideningFactor * end_rank, search.max_node_count));
  }
  std::vector<size_t> counts(tallies.size());
  std::ranges::transform(tallies, counts.begin(), &Tally::copy_count);
  co_return counts;
}

}  // namespace larkspur::ledger
