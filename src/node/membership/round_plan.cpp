#include "node/membership/round_plan.hpp"

#include <algorithm>
#include <functional>
#include <ranges>

namespace larkspur::membership {
namespace {

// Keeps only the candidates that satisfy `predicate`, if there are at least `min_count`.
void prefer_candidates(std::vector<RoundCandidate>& candidates, size_t min_count, auto predicate) {
  if (std::cmp_greater_equal(std::ranges::count_if(candidates, predicate), min_count))
    std::erase_if(candidates, std::not_fn(predicate));
}

const IpAddress& get_address(const RoundCandidate& candidate) {
  return candidate.record->endpoint.address;
}

}  // namespace

RoundPlan plan_round(std::vector<RoundCandidate> candidates, const IpAddress& own_address,
                     bool prefers_v4, std::optional<TimePoint> max_contact_time,
                     bool spares_silent_nodes) {
  prefer_candidates(candidates, 1,
                    [&](const auto& node) { return get_address(node).is_v4() == prefers_v4; });
  prefer_candidates(candidates, 1,
                    [&](const auto& node) { return get_address(node) != own_address; });
  // Nobody has verified that a node without positions is dialable.
  prefer_candidates(candidates, kMaxWitnessCount + 1,
                    [](const auto& node) { return node.record->has_positions(); });
  prefer_candidates(candidates, kMaxWitnessCount + 1,
                    [](const auto& node) { return !node.lacks_proof; });
  const auto is_neighbor = [&](const RoundCandidate& node) {
    return get_address(node).get_subnet() == own_address.get_subnet();
  };
  RoundPlan plan;
  if (std::ranges::count_if(candidates, std::not_fn(is_neighbor)) > 1)
    plan.neighbor_subnet = own_address.get_subnet();

  // Neighbors alternate with the other nodes, all of which an earlier process may have contacted if
  // they are few.
  std::vector<RecordPtr>& witnesses = plan.uncontacted_witnesses;
  while (witnesses.size() < kMaxWitnessCount && candidates.size() > 1) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const RoundCandidate& node) {
      return std::tuple(node.contact_time, is_neighbor(node) == (witnesses.size() % 2 == 0),
                        node.witness_rank);
    });
    if (best->contact_time > max_contact_time) break;
    witnesses.push_back(best->record);
    candidates.erase(best);
  }

  // A server needs no handshake with a witness that is its sibling.
  std::ranges::sort(candidates, {}, [&](const RoundCandidate& node) {
    const uint64_t distance =
        witnesses.empty() ? 0 : node.record->id.get_prefix() ^ witnesses.front()->id.get_prefix();
    return std::tuple(plan.neighbor_subnet && is_neighbor(node), node.server_rank, distance);
  });
  // Without other witnesses, all nodes take turns, so that a filter of some addresses shows.
  if (witnesses.empty() && !candidates.empty() && !spares_silent_nodes) {
    const auto oldest = std::ranges::min_element(candidates, {}, &RoundCandidate::contact_time);
    std::rotate(candidates.begin(), oldest, oldest + 1);
  }
  for (const RoundCandidate& server : candidates | std::views::take(kMaxWitnessCount))
    plan.servers.push_back(server.record);
  return plan;
}

}  // namespace larkspur::membership
