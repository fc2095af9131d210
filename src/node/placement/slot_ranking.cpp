#include "node/placement/slot_ranking.hpp"

#include <algorithm>

namespace larkspur::placement {
namespace {

// This many of the nearest serving nodes wait for no absent one, so that a chunk survives one more
// failure.
constexpr size_t kMinServedCopyCount = 2;

// Calls `visit` in the order of increasing distance until it returns false. The candidates that
// share a prefix with `target` are contiguous, so the visited interval grows by a subtree at a
// time.
// It adds the bits of `target` on which the order depends to `deciding_bits`.
template <typename Visit>
void visit_nearest(std::span<const SlotRanking::Holder> candidates, Position target,
                   uint64_t& deciding_bits, Visit visit) {
  auto first = std::ranges::lower_bound(candidates, target, {}, &SlotRanking::Holder::position);
  auto end = first;
  const auto get_distance = [target](const SlotRanking::Holder& holder) {
    return holder.position ^ target;
  };
  boost::container::small_vector<SlotRanking::Holder, 64> subtree;
  while (first != candidates.begin() || end != candidates.end()) {
    uint64_t nearest = first == candidates.begin() ? UINT64_MAX : get_distance(first[-1]);
    if (end != candidates.end()) nearest = std::min(nearest, get_distance(*end));
    const uint64_t radius = UINT64_MAX >> std::countl_zero(nearest | 1);
    subtree.clear();
    while (first != candidates.begin() && get_distance(first[-1]) <= radius)
      subtree.push_back(*--first);
    while (end != candidates.end() && get_distance(*end) <= radius) subtree.push_back(*end++);
    std::ranges::sort(std::span(subtree.data(), subtree.size()), {}, get_distance);
    deciding_bits |= std::bit_floor(radius);
    for (size_t index = 1; index < subtree.size(); ++index) {
      deciding_bits |= std::bit_floor(subtree[index - 1].position ^ subtree[index].position);
    }
    if (!std::ranges::all_of(subtree, visit)) {
      deciding_bits |= ~radius;
      return;
    }
  }
}

void add_duty(Assignment& assignment, const SectionNode* node, Reason reason) {
  auto duty = std::ranges::find(assignment.duties, node, &Duty::node);
  if (duty == assignment.duties.end()) duty = assignment.duties.insert(duty, {node, reason});
  duty->is_member |= reason == Reason::kMember;
  if (duty->is_member && duty->reason == Reason::kExtraStandby) duty->reason = Reason::kMember;
}

}  // namespace

const Duty* Assignment::find_duty(uint64_t id_prefix) const {
  const auto duty = std::ranges::find_if(
      duties, [&](const Duty& other) { return other.node->id_prefix == id_prefix; });
  return duty == duties.end() ? nullptr : &*duty;
}

SlotRanking::Holders SlotRanking::rank_holders(Position target, Scope scope, size_t count) {
  Holders holders;
  visit_nearest(list_candidates(target, scope), target, deciding_bits_,
                [&](const Holder& candidate) {
                  if (candidate.node->is_suspended) {
                    skipped_nodes_.push_back(candidate.node);
                    return true;
                  }
                  const auto shares_domain = [&](const Holder& nearer) {
                    const uint64_t domain = candidate.node->failure_domain;
                    return view_.parameters.failure_domain == FailureDomain::kNode
                               ? nearer.node->failure_domain == domain
                               : do_failure_domains_overlap(nearer.node->failure_domain, domain);
                  };
                  if (std::ranges::none_of(holders, shares_domain)) holders.push_back(candidate);
                  return holders.size() < count;
                });
  return holders;
}

const Assignment& SlotRanking::assign_address(Position target) {
  if (!assigned_target_ || ((*assigned_target_ ^ target) & deciding_bits_) != 0) {
    assigned_target_ = target;
    deciding_bits_ = ~(UINT64_MAX >> view_.get_slot_prefix_length());
    skipped_nodes_.clear();
    assignment_ = compute_assignment(target);
    for (const SectionNode* node : skipped_nodes_) {
      if (assignment_.find_duty(node->id_prefix) == nullptr) assignment_.duties.push_back({node});
    }
    add_night_members(target, assignment_);
  }
  return assignment_;
}

bool SlotRanking::is_night_candidate(Position target, uint64_t id_prefix) {
  return std::ranges::any_of(
      rank_holders(target, Scope::kServing, get_max_night_rank()),
      [&](const Holder& holder) { return holder.node->id_prefix == id_prefix; });
}

// The part-time nodes leave and return in another order each day, so every node that ranks before
// the last of a group of full-time ones is a member sooner or later.
void SlotRanking::add_night_members(Position target, Assignment& assignment) {
  const size_t group_size = view_.parameters.group_size;
  const auto is_full_time = [](const SectionNode* node) {
    return !node->is_part_time && node->presence != Presence::kAbsent &&
           (node->bands.syncing_mask & ~node->held_mask) == 0;
  };
  if (std::ranges::none_of(assignment.duties, &SectionNode::is_part_time, &Duty::node)) return;
  const size_t full_time_count = std::ranges::count_if(assignment.duties, [&](const Duty& duty) {
    return (duty.reason == Reason::kShare || duty.reason == Reason::kExtraStandby) &&
           is_full_time(duty.node);
  });
  if (full_time_count >= group_size) return;

  const Holders holders = rank_holders(target, Scope::kRecent, get_max_night_rank());
  size_t missing_count = group_size;
  int length = 0;
  for (const Holder& holder : holders) {
    auto duty = std::ranges::find(assignment.duties, holder.node, &Duty::node);
    if (duty == assignment.duties.end())
      duty = assignment.duties.insert(duty, {holder.node, Reason::kPrefetch});
    duty->is_night_member = duty->reason != Reason::kShare;
    length = std::countl_zero(holder.position ^ target);
    if (is_full_time(holder.node) && --missing_count == 0) break;
  }
  if (missing_count > 0 && holders.size() < get_max_night_rank()) length = 0;
  assignment.reach =
      AddressRange::from_prefix(target, std::min(length, assignment.reach.prefix_length));
}

bool SlotRanking::is_splitting() {
  if (!is_splitting_) {
    is_splitting_ = std::ranges::any_of(view_.nodes, [&](const SectionNode& node) {
      return node.record && (node.bands.parent_mask != 0 ||
                             node.bands.section_depth < view_.parameters.section_depth);
    });
  }
  return *is_splitting_;
}

Assignment SlotRanking::compute_assignment(Position target) {
  Assignment assignment{.reach = {target, 64}};
  if (!view_.known_range.contains(target)) return assignment;
  const size_t group_size = view_.parameters.group_size;
  const size_t copy_count = view_.parameters.get_copy_count();
  const auto rank_scope = [&](Scope scope, size_t count) {
    Holders holders = rank_holders(target, scope, count);
    const int length =
        holders.size() < count ? 0 : std::countl_zero(holders.back().position ^ target);
    assignment.reach =
        AddressRange::from_prefix(target, std::min(length, assignment.reach.prefix_length));
    return holders;
  };

  bool are_scopes_equal = !is_splitting();
  for (const Holder& holder : rank_scope(Scope::kRemembered, copy_count)) {
    const size_t rank = assignment.duties.size();
    const bool is_extra = rank >= group_size + view_.parameters.standby_count;
    assignment.duties.push_back({holder.node, is_extra ? Reason::kExtraStandby : Reason::kShare,
                                 rank < group_size, rank == group_size});
    are_scopes_equal &= holder.node->record && holder.node->bands.syncing_mask == 0;
  }
  if (are_scopes_equal) return assignment;

  bool awaits_absent_node = false;
  for (const Holder& holder : rank_scope(Scope::kExpected, group_size)) {
    add_duty(assignment, holder.node, Reason::kMember);
    awaits_absent_node |= !holder.node->record;
  }
  const SectionNode* next_member = nullptr;
  if (!awaits_absent_node) {
    const Holders holders = rank_scope(Scope::kPresent, std::min(group_size + 1, copy_count));
    if (holders.size() > group_size) next_member = holders.back().node;
    for (const Holder& holder : holders) {
      if (holder.node != next_member) add_duty(assignment, holder.node, Reason::kMember);
    }
  } else if (!view_.has_restarted) {
    for (const Holder& holder : rank_scope(Scope::kServing, kMinServedCopyCount)) {
      if (holder.node->presence != Presence::kReturning)
        add_duty(assignment, holder.node, Reason::kMember);
    }
  }
  for (const Holder& holder : rank_scope(Scope::kRecent, copy_count))
    add_duty(assignment, holder.node, Reason::kRefill);
  for (Duty& duty : assignment.duties) duty.is_next_member = duty.node == next_member;
  return assignment;
}

std::span<const SlotRanking::Holder> SlotRanking::list_candidates(Position target, Scope scope) {
  if (const uint32_t slot = view_.get_slot(target); std::exchange(slot_, slot) != slot)
    candidates_ = {};
  auto& candidates = candidates_.at(std::to_underlying(scope));
  if (candidates) return *candidates;

  candidates.emplace().reserve(view_.nodes.size());
  const AddressRange range = view_.get_slot_range(slot_);
  std::vector<BandPosition> positions;
  const auto add_bands = [&](const SectionNode& node, int depth, const BandMask& mask) {
    if (mask == 0) return;
    const BandLayout layout(node.id_prefix, depth, view_.parameters.slot_count);
    positions.clear();
    layout.append_nearest(range, mask, positions);
    for (const BandPosition& nearest : positions) candidates->push_back({nearest.position, &node});
  };
  // Most nodes have the same bands in every scope, so their positions are derived and sorted once.
  std::vector<char> are_shared(view_.nodes.size());
  for (size_t index = 0; index < view_.nodes.size(); ++index) {
    const SectionNode& node = view_.nodes[index];
    const Bands bands = view_.get_bands(node, scope);
    if (scope != Scope::kRemembered && bands == view_.get_bands(node, Scope::kRemembered)) {
      are_shared[index] = 1;
      continue;
    }
    add_bands(node, bands.section_depth, bands.active_mask);
    add_bands(node, bands.section_depth - 1, bands.parent_mask);
  }
  std::ranges::sort(*candidates, {}, &Holder::position);
  if (scope != Scope::kRemembered) {
    const auto remembered = list_candidates(target, Scope::kRemembered);
    const auto is_shared = [&](const Holder& holder) {
      return are_shared[holder.node - view_.nodes.data()] != 0;
    };
    std::vector<Holder> shared;
    shared.reserve(remembered.size());
    std::ranges::copy_if(remembered, std::back_inserter(shared), is_shared);
    const std::vector<Holder> specific =
        std::exchange(*candidates, std::vector<Holder>(shared.size() + candidates->size()));
    std::ranges::merge(shared, specific, candidates->begin(), {}, &Holder::position,
                       &Holder::position);
  }
  return *candidates;
}

}  // namespace larkspur::placement
