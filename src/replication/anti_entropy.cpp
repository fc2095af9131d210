#include "replication/anti_entropy.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

constexpr Duration kCheckInterval = 10s;
// Uploads that were in flight during a check have arrived by then.
constexpr Duration kConfirmationDelay = 5s;
constexpr size_t kRoundsPerDialRound = 8;

// A peer with fewer chunks, such as a standby that awaits its refill, can differ for hours. Listing
// its chunks in every round would cost in proportion to the store.
bool has_peer_with_as_many(const Comparison& comparison) {
  return std::ranges::any_of(comparison.differing, [&](const PeerSummary& other) {
    return other.summary.chunk_count >= comparison.own_summary.chunk_count;
  });
}

bool has_holder(const placement::HolderMap& map, const placement::Cell& cell, const NodeId& id) {
  return std::ranges::any_of(cell.holder_indexes,
                             [&](uint16_t index) { return map.co_holders[index]->id == id; });
}

}  // namespace

AntiEntropy::AntiEntropy(RepairServices services, Reconciler& reconciler)
    : services_(services), reconciler_(reconciler), tasks_(services.context.loop) {
  tasks_.spawn(run_checks());
}

void AntiEntropy::check_new_holders(const placement::HolderMap& previous) {
  const placement::HolderMap& map = reconciler_.get_map();
  for (const placement::Cell& cell : map.cells) {
    if (!reconciler_.is_settled(cell)) continue;
    for (const placement::Cell* predecessor :
         placement::find_origin(previous, cell.pattern).predecessors) {
      for (const uint16_t index : cell.holder_indexes) {
        const NodeId& id = map.co_holders[index]->id;
        if (!has_holder(previous, *predecessor, id)) pending_ids_.insert(id);
      }
    }
  }
}

void AntiEntropy::check_peer(const PublicKey& key) {
  const std::vector<RecordPtr>& co_holders = reconciler_.get_map().co_holders;
  const auto peer = std::ranges::find(co_holders, key, &NodeRecord::key);
  if (peer != co_holders.end()) pending_ids_.insert((*peer)->id);
}

Task<> AntiEntropy::run_checks() {
  Random& random = services_.context.random;
  turn_ = random();
  while (true) {
    co_await sleep_for(services_.context.loop, random.add_jitter(kCheckInterval));
    const std::vector<RecordPtr>& co_holders = reconciler_.get_map().co_holders;
    if (co_holders.empty() || reconciler_.get_mode() == RepairMode::kPaused) continue;
    const NodeId routine_id = select_routine_peer(co_holders);
    if (!pending_ids_.empty())
      co_await check_co_holders(std::exchange(pending_ids_, {}), Reason::kEvent);
    co_await check_co_holders({routine_id}, Reason::kRoutine);
  }
}

// The heartbeats of two co-holders keep a connection open in one direction. A comparison over it
// serves both, because the request has the caller's counts. So most rounds need no dial.
NodeId AntiEntropy::select_routine_peer(std::span<const RecordPtr> co_holders) {
  while (true) {
    const NodeRecord& peer = *co_holders[++turn_ % co_holders.size()];
    const bool may_dial = turn_ / co_holders.size() % kRoundsPerDialRound == 0;
    if (may_dial || services_.context.transport.is_connected(peer.key)) return peer.id;
  }
}

Task<> AntiEntropy::check_co_holders(std::set<NodeId> ids, Reason reason) {
  const placement::HolderMap& map = reconciler_.get_map();
  std::vector<bool> is_selected;
  is_selected.reserve(map.co_holders.size());
  for (const RecordPtr& peer : map.co_holders) is_selected.push_back(ids.contains(peer->id));
  std::vector<SummaryQuery> items;
  for (const placement::Cell& cell : map.cells) {
    SummaryQuery item{cell.pattern, {}};
    for (const uint16_t index : cell.holder_indexes) {
      if (is_selected[index]) item.peers.push_back(map.co_holders[index]);
    }
    if (!item.peers.empty() && reconciler_.is_settled(cell)) items.push_back(std::move(item));
  }
  const auto comparisons = co_await exchange_summaries(services_.context.loop, services_.store,
                                                       services_.remote_index, std::move(items));
  for (const Comparison& comparison : comparisons) {
    if (has_peer_with_as_many(comparison)) {
      invalidate_pattern(comparison.pattern, {});
    } else if (reason == Reason::kEvent) {
      // Nothing suggests that the other holders have a chunk that this node lacks.
      std::vector<NodeId> peer_ids = comparison.unanswered_ids;
      for (const PeerSummary& other : comparison.differing) peer_ids.push_back(other.peer->id);
      if (!peer_ids.empty()) invalidate_pattern(comparison.pattern, peer_ids);
    }
  }
}

void AntiEntropy::invalidate_pattern(placement::KeyPattern pattern,
                                     const std::vector<NodeId>& peer_ids) {
  for (const placement::Cell* cell :
       placement::find_origin(reconciler_.get_map(), pattern).predecessors) {
    reconciler_.invalidate_cell(*cell, kConfirmationDelay, peer_ids);
  }
}

}  // namespace larkspur::replication
