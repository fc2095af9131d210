#include "replication/co_holder_checker.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

constexpr Duration kCheckInterval = 10s;
// Uploads that were in flight during a check have arrived by then.
constexpr Duration kConfirmationDelay = 5s;

// A peer with fewer chunks, such as a standby that awaits its refill, can differ for hours. Listing
// its chunks in every round would cost in proportion to the store.
bool has_peer_with_as_many(const Comparison& comparison) {
  return std::ranges::any_of(comparison.differing, [&](const PeerSummary& other) {
    return other.summary.chunk_count >= comparison.own_summary.chunk_count;
  });
}

bool has_holder(const HolderMap& map, const Cell& cell, const NodeId& id) {
  return std::ranges::any_of(cell.holder_indexes,
                             [&](uint16_t index) { return map.co_holders[index]->id == id; });
}

}  // namespace

CoHolderChecker::CoHolderChecker(RepairServices services, Reconciler& reconciler)
    : services_(services), reconciler_(reconciler), tasks_(services.context.loop) {
  tasks_.spawn(run_checks());
}

void CoHolderChecker::check_new_holders(const HolderMap& previous) {
  const HolderMap& map = reconciler_.get_map();
  for (const Cell& cell : map.cells) {
    if (!reconciler_.is_settled(cell)) continue;
    for (const Cell* predecessor : find_origin(previous, cell.pattern).predecessors) {
      for (const uint16_t index : cell.holder_indexes) {
        const NodeId& id = map.co_holders[index]->id;
        if (!has_holder(previous, *predecessor, id)) pending_ids_.insert(id);
      }
    }
  }
}

void CoHolderChecker::check_peer(const PublicKey& key) {
  const std::vector<RecordPtr>& co_holders = reconciler_.get_map().co_holders;
  const auto peer = std::ranges::find(co_holders, key, &NodeRecord::key);
  if (peer != co_holders.end()) pending_ids_.insert((*peer)->id);
}

Task<> CoHolderChecker::run_checks() {
  Random& random = services_.context.random;
  for (uint32_t turn = random();; ++turn) {
    co_await sleep_for(services_.context.loop, random.add_jitter(kCheckInterval));
    const std::vector<RecordPtr>& co_holders = reconciler_.get_map().co_holders;
    if (co_holders.empty() || reconciler_.get_mode() == RepairMode::kPaused) continue;
    const NodeId routine_id = co_holders[turn % co_holders.size()]->id;
    if (!pending_ids_.empty())
      co_await check_co_holders(std::exchange(pending_ids_, {}), Reason::kEvent);
    co_await check_co_holders({routine_id}, Reason::kRoutine);
  }
}

Task<> CoHolderChecker::check_co_holders(std::set<NodeId> ids, Reason reason) {
  const HolderMap& map = reconciler_.get_map();
  std::vector<bool> is_selected;
  is_selected.reserve(map.co_holders.size());
  for (const RecordPtr& peer : map.co_holders) is_selected.push_back(ids.contains(peer->id));
  std::vector<SurveyItem> items;
  for (const Cell& cell : map.cells) {
    SurveyItem item{cell.pattern, {}};
    for (const uint16_t index : cell.holder_indexes) {
      if (is_selected[index]) item.peers.push_back(map.co_holders[index]);
    }
    if (!item.peers.empty() && reconciler_.is_settled(cell)) items.push_back(std::move(item));
  }
  const auto comparisons = co_await survey_cells(services_.context.loop, services_.store,
                                                 services_.peer_index, std::move(items));
  for (const Comparison& comparison : comparisons) {
    const bool is_suspect = reason == Reason::kRoutine
                                ? has_peer_with_as_many(comparison)
                                : !comparison.differing.empty() || !comparison.is_complete;
    if (!is_suspect) continue;
    for (const Cell* cell : find_origin(reconciler_.get_map(), comparison.pattern).predecessors) {
      reconciler_.invalidate_cell(*cell, kConfirmationDelay);
    }
  }
}

}  // namespace larkspur::replication
