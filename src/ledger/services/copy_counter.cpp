#include "ledger/services/copy_counter.hpp"

#include <map>
#include <set>

#include "common/core/async.hpp"
#include "common/core/semaphore.hpp"
#include "common/rpc/inspection_rpc.hpp"

namespace larkspur::ledger {
namespace {

// Three quarters of the ledger's concurrent dials. The others remain for lookups and audits.
constexpr size_t kConcurrency = 192;
constexpr size_t kWideningFactor = 5;
constexpr size_t kReadBatchSize = 8;
constexpr CallOptions kCallOptions{.timeout = 5s};

struct Tally {
  ChunkAddress address;
  size_t result_index = 0;
  size_t copy_count = 0;
};

// What the concurrent searches of the sections share.
struct Search : CopySearch {
  NetworkContext context;
  SnapshotPtr snapshot;
  std::set<NodeId> ignored_nodes{};
  // One compute thread plans, so that payments keep the others.
  Semaphore planner{context.loop, 1};
  Semaphore requests{context.loop, kConcurrency};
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

Task<> query_node(Search& search, RecordPtr node, std::span<const size_t> indexes,
                  std::span<Tally> tallies, Semaphore::Permit /*permit*/) {
  if (search.pause) co_await search.pause();
  const size_t batch_size = search.reads_chunks ? kReadBatchSize : kMaxInspectionBatchSize;
  while (!indexes.empty()) {
    const auto batch = indexes.first(std::min(indexes.size(), batch_size));
    indexes = indexes.subspan(batch.size());
    wire::FindStoredChunksRequest request;
    request.set_reads_chunks(search.reads_chunks);
    for (const size_t index : batch) request.add_addresses(tallies[index].address.to_bytes());
    const auto reply =
        co_await call_rpc(search.context.transport, get_destination(*node), request, kCallOptions);
    if (!reply || reply->body.is_stored_size() != request.addresses_size()) {
      search.ignored_nodes.insert(node->id);
      co_return;
    }
    for (int index = 0; index < request.addresses_size(); ++index) {
      if (reply->body.is_stored(index)) ++tallies[batch[index]].copy_count;
    }
  }
}

Task<> search_section(Search& search, std::vector<Tally>& tallies) {
  EventLoop& loop = search.context.loop;
  const SnapshotPtr snapshot = search.snapshot;
  const size_t sufficient_count = search.sufficient_count;
  for (size_t first_rank = 0, end_rank = sufficient_count; first_rank < end_rank;) {
    auto plan = [snapshot, tallies, sufficient_count, first_rank, end_rank] {
      return plan_round(*snapshot, tallies, sufficient_count, first_rank, end_rank);
    };
    Semaphore::Permit planner = co_await search.planner.acquire();
    const Round round = co_await run_offloaded(loop, WorkKind::kCompute, std::move(plan));
    planner = {};
    if (round.empty()) break;
    TaskScope queries(loop);
    for (const auto& [id, indexes] : round) {
      const RecordPtr node = snapshot->find_record(id);
      if (!snapshot->is_index_trusted(*node) || search.ignored_nodes.contains(id)) continue;
      Semaphore::Permit permit = co_await search.requests.acquire();
      queries.spawn(query_node(search, node, indexes, tallies, std::move(permit)));
    }
    co_await queries.wait_for_all();
    first_rank =
        std::exchange(end_rank, std::min(kWideningFactor * end_rank, search.max_node_count));
  }
}

}  // namespace

Task<std::vector<size_t>> count_copies(NetworkContext context, SnapshotPtr snapshot,
                                       std::vector<ChunkAddress> addresses, CopySearch search) {
  std::map<AddressRange, std::vector<Tally>> sections;
  for (size_t index = 0; index < addresses.size(); ++index) {
    const auto section = AddressRange::from_prefix(addresses[index].get_prefix(),
                                                   context.get_parameters().section_depth);
    sections[section].push_back({addresses[index], index});
  }
  Search shared{search, context, std::move(snapshot)};
  TaskScope searches(context.loop);
  for (auto& [section, tallies] : sections) searches.spawn(search_section(shared, tallies));
  co_await searches.wait_for_all();
  std::vector<size_t> counts(addresses.size());
  for (const auto& [section, tallies] : sections) {
    for (const Tally& tally : tallies) counts[tally.result_index] = tally.copy_count;
  }
  co_return counts;
}

}  // namespace larkspur::ledger
