#include "node/placement/section_view.hpp"

#include <algorithm>

namespace larkspur::placement {

const SectionNode* SectionView::find_node(uint64_t id_prefix) const {
  const auto node = std::ranges::lower_bound(nodes, id_prefix, {}, &SectionNode::id_prefix);
  return node != nodes.end() && node->id_prefix == id_prefix ? &*node : nullptr;
}

const SectionNode* SectionView::find_peer(uint64_t id_prefix) const {
  const SectionNode* node = find_node(id_prefix);
  return node != nullptr && node->record && id_prefix != own_id_prefix ? node : nullptr;
}

const SectionNode* SectionView::find_peer(const PublicKey& key) const {
  const auto node = std::ranges::find_if(
      nodes, [&](const SectionNode& other) { return other.record && other.record->key == key; });
  return node == nodes.end() ? nullptr : find_peer(node->id_prefix);
}

Bands SectionView::get_bands(const SectionNode& node, Scope scope) const {
  using enum Presence;
  const Bands& bands = node.bands;
  const Bands active{bands.active_mask, 0, bands.parent_mask, bands.section_depth};
  const Bands all{bands.active_mask | bands.syncing_mask, 0, bands.parent_mask,
                  bands.section_depth};
  const Bands moved{node.get_band_mask(), 0, 0,
                    std::max(bands.section_depth, parameters.section_depth)};
  switch (scope) {
    case Scope::kRemembered:
      return moved;
    case Scope::kRecent:
      return node.presence == kAbsent ? Bands{} : moved;
    case Scope::kPresent:
      return node.record ? all : Bands{};
    case Scope::kExpected:
      if (node.presence == kPresent) return active;
      return node.presence <= kAwaited ? all : Bands{};
    case Scope::kServing:
      if (node.presence == kReturning) return all;
      return node.record ? active : Bands{};
  }
  std::unreachable();
}

bool SectionView::has_position_in(const SectionNode& node, AddressRange range) const {
  const auto has_position = [&](const Bands& bands) {
    const auto distance = compute_distance(node.id_prefix, bands, parameters.slot_count,
                                           range.first, PositionSet::kActiveAndSyncing);
    return distance && range.contains(range.first ^ *distance);
  };
  const bool is_moving =
      node.bands.parent_mask != 0 || node.bands.section_depth < parameters.section_depth;
  return has_position(node.bands) ||
         (is_moving && has_position(get_bands(node, Scope::kRemembered)));
}

BandMask SectionView::get_own_band_mask(uint32_t slot) const {
  const SectionNode* own = find_node(own_id_prefix);
  if (own == nullptr) return 0;
  const BandLayout layout(own_id_prefix, parameters.section_depth, parameters.slot_count);
  std::vector<BandPosition> positions;
  layout.append_nearest(get_slot_range(slot), own->get_band_mask(), positions);
  BandMask mask = 0;
  for (const BandPosition& nearest : positions) mask |= BandMask::from_band(nearest.band);
  return mask;
}

ViewChange::ViewChange(ViewPtr previous, ViewPtr current)
    : previous_(std::move(previous)),
      current_(std::move(current)),
      is_reset_(previous_->nodes.empty() != current_->nodes.empty() ||
                previous_->get_slot_prefix_length() != current_->get_slot_prefix_length()),
      affects_all_(is_reset_ || previous_->known_range != current_->known_range ||
                   previous_->own_id_prefix != current_->own_id_prefix ||
                   previous_->parameters.get_copy_count() !=
                       current_->parameters.get_copy_count()) {
  if (previous_ == current_) return;
  ranks_serving_nodes_ =
      !current_->has_restarted &&
      std::ranges::count(current_->nodes, Presence::kAwaited, &SectionNode::presence) > 0;
  for (const SectionNode& node : previous_->nodes)
    add_node(&node, current_->find_node(node.id_prefix));
  for (const SectionNode& node : current_->nodes) {
    if (previous_->find_node(node.id_prefix) == nullptr) add_node(nullptr, &node);
  }
}

void ViewChange::add_node(const SectionNode* previous, const SectionNode* current) {
  if (previous == nullptr || current == nullptr) {
    changes_.push_back(
        {previous, current, current == nullptr ? Effect::kVacancy : Effect::kDisplacement});
    return;
  }
  const bool has_moved = previous->failure_domain != current->failure_domain ||
                         previous->is_suspended != current->is_suspended ||
                         previous->is_part_time != current->is_part_time;
  const bool has_ended_restart = current->presence == Presence::kAwaited &&
                                 previous_->has_restarted != current_->has_restarted;
  if (!has_moved && previous->bands == current->bands && previous->presence == current->presence &&
      !has_ended_restart)
    return;
  Effect effect = has_moved || has_ended_restart ? Effect::kVacancy : Effect::kDisplacement;
  bool changes_assignments = has_moved || has_ended_restart || ranks_serving_nodes_;
  for (size_t scope = 0; scope < kScopeCount; ++scope) {
    const Bands before = previous_->get_bands(*previous, static_cast<Scope>(scope));
    const Bands after = current_->get_bands(*current, static_cast<Scope>(scope));
    changes_assignments |= before != after && static_cast<Scope>(scope) != Scope::kServing;
    if ((before.active_mask & ~after.active_mask) != 0 ||
        (before.parent_mask & ~after.parent_mask) != 0 ||
        (before.active_mask != 0 && before.section_depth != after.section_depth)) {
      effect = Effect::kVacancy;
    }
  }
  changes_.push_back({previous, current, effect, changes_assignments});
}

Effect ViewChange::get_effect(AddressRange reach) const {
  return compute_effect(reach, /*counts_all_changes=*/true);
}

Effect ViewChange::get_assignment_effect(AddressRange reach) const {
  return compute_effect(reach, /*counts_all_changes=*/false);
}

Effect ViewChange::compute_effect(AddressRange reach, bool counts_all_changes) const {
  if (affects_all_) return Effect::kVacancy;
  Effect effect = Effect::kNone;
  for (const NodeChange& change : changes_) {
    if (change.effect > effect && (counts_all_changes || change.changes_assignments) &&
        ((change.previous != nullptr && previous_->has_position_in(*change.previous, reach)) ||
         (change.current != nullptr && current_->has_position_in(*change.current, reach)))) {
      effect = change.effect;
    }
  }
  return effect;
}

std::vector<uint64_t> ViewChange::list_changed_nodes() const {
  std::vector<uint64_t> id_prefixes;
  id_prefixes.reserve(changes_.size());
  for (const NodeChange& change : changes_) {
    id_prefixes.push_back(
        (change.current != nullptr ? change.current : change.previous)->id_prefix);
  }
  return id_prefixes;
}

}  // namespace larkspur::placement
