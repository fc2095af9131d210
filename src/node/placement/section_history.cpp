#include "node/placement/section_history.hpp"

#include <algorithm>

#include "common/core/coverage_probe.hpp"

namespace larkspur::placement {
namespace {

// A smaller loss counts as a restart only while nodes keep returning, at most kMaxReturnGap apart.
constexpr size_t kRestartPercent = 10;
constexpr Duration kMaxReturnGap = 45s;

SectionNode make_node(RecordPtr record, FailureDomain failure_domain) {
  SectionNode node{.id_prefix = record->id.get_prefix(), .bands = record->get_bands()};
  node.failure_domain =
      failure_domain == FailureDomain::kNode ? node.id_prefix : get_failure_domain_key(*record);
  node.held_mask = node.bands.active_mask | node.bands.parent_mask;
  node.record = std::move(record);
  return node;
}

bool has_new_bands(const SectionNode& node) {
  return (node.bands.syncing_mask & ~node.held_mask) != 0;
}

// Returns whether the joiners are so many that most groups are about to change again.
bool is_mass_join(const SectionView& view) {
  const size_t present_count =
      std::ranges::count_if(view.nodes, &RecordPtr::operator bool, &SectionNode::record);
  const size_t joiner_count = std::ranges::count_if(view.nodes, has_new_bands);
  return is_mass_absence(present_count - joiner_count, present_count);
}

SectionNode make_absent_node(TimePoint now, const RememberedNode& remembered) {
  // Nodes that left just before the own node are part of the same restart.
  const bool was_present = remembered.absence_duration < kIsolationTimeout;
  return {.id_prefix = remembered.id_prefix,
          .failure_domain = remembered.failure_domain,
          .bands = {.section_depth = remembered.section_depth},
          .held_mask = remembered.held_mask,
          .change_time = was_present ? now : now - remembered.absence_duration,
          .is_lost = was_present};
}

}  // namespace

std::vector<RememberedNode> SectionHistory::list_remembered_nodes(TimePoint now) const {
  std::vector<RememberedNode> nodes = restored_nodes_;
  for (const SectionNode& node : view_->nodes) {
    if (node.held_mask == 0) continue;
    nodes.push_back({node.id_prefix, node.failure_domain, node.held_mask, node.bands.section_depth,
                     node.record ? Duration{} : now - node.change_time});
  }
  return nodes;
}

void SectionHistory::update_view(TimePoint now, const RecordPtr& own_record,
                                 std::vector<RecordPtr> peers, AddressRange known_range,
                                 const NetworkParameters& parameters,
                                 std::span<const NodeId> suspended_ids,
                                 std::span<const NodeId> withdrawn_ids) {
  SectionView view{.parameters = parameters,
                   .known_range = known_range,
                   .own_id_prefix = own_record->id.get_prefix()};
  expiry_time_ = TimePoint::max();
  if (!own_record->has_positions()) {
    restored_nodes_ = list_remembered_nodes(now);
    view_ = std::make_shared<const SectionView>(std::move(view));
    return;
  }
  view.parameters.section_depth = own_record->section_depth;
  SectionView restored;
  for (const RememberedNode& node : std::exchange(restored_nodes_, {})) {
    restored.nodes.push_back(make_absent_node(now, node));
  }
  std::ranges::sort(restored.nodes, {}, &SectionNode::id_prefix);
  const SectionView& previous = view_->nodes.empty() ? restored : *view_;

  peers.push_back(own_record);
  view.nodes.reserve(std::max(peers.size(), previous.nodes.size()));
  for (RecordPtr& record : peers) {
    const AddressRange section = get_section(*record);
    if (record->has_positions() &&
        (known_range.contains(section.first) || section.contains(known_range.first))) {
      view.nodes.push_back(make_present_node(now, std::move(record), previous, view));
    }
  }
  std::ranges::sort(view.nodes, {}, &SectionNode::id_prefix);

  std::vector<SectionNode> absent_nodes;
  for (const SectionNode& node : previous.nodes) {
    if (node.held_mask == 0 || !known_range.contains(node.id_prefix) ||
        view.find_node(node.id_prefix) != nullptr)
      continue;
    const TimePoint change_time = node.record ? now : node.change_time;
    if (!is_before(now, change_time + kMaxAbsence)) continue;
    const bool is_lost =
        is_before(now, change_time + kIsolationTimeout) && (node.record || node.is_lost) &&
        !std::ranges::binary_search(withdrawn_ids, node.id_prefix, {}, &NodeId::get_prefix);
    absent_nodes.push_back({.id_prefix = node.id_prefix,
                            .failure_domain = node.failure_domain,
                            .bands = {node.held_mask, 0, 0, node.bands.section_depth},
                            .held_mask = node.held_mask,
                            .change_time = change_time,
                            .is_lost = is_lost,
                            .is_part_time = node.is_part_time,
                            .max_band_count = node.max_band_count,
                            .part_time_deadline = node.part_time_deadline});
  }
  view.nodes.insert(view.nodes.end(), absent_nodes.begin(), absent_nodes.end());
  std::ranges::sort(view.nodes, {}, &SectionNode::id_prefix);
  for (const NodeId& id : suspended_ids) {
    for (SectionNode& node :
         std::ranges::equal_range(view.nodes, id.get_prefix(), {}, &SectionNode::id_prefix)) {
      node.is_suspended = true;
    }
  }
  classify_nodes(now, view);
  view_ = std::make_shared<const SectionView>(std::move(view));
}

SectionNode SectionHistory::make_present_node(TimePoint now, RecordPtr record,
                                              const SectionView& previous,
                                              const SectionView& view) {
  SectionNode node = make_node(std::move(record), view.parameters.failure_domain);
  const SectionNode* known = previous.find_node(node.id_prefix);
  const BandMask known_mask = known != nullptr ? known->held_mask : 0;
  const bool has_activated = (node.held_mask & ~known_mask) != 0;
  node.held_mask |= known_mask & node.get_band_mask();
  if (known != nullptr) {
    const BandMask restarted_mask =
        known->bands.active_mask & node.bands.syncing_mask & ~node.bands.parent_mask;
    const bool has_returned = !known->record || restarted_mask != 0;
    node.change_time = has_returned ? now : known->change_time;
    if (has_returned) return_deadline_ = now + kMaxReturnGap;
    const bool was_off = !known->record && now - known->change_time >= kMinPartTimeAbsence;
    node.part_time_deadline = was_off ? now + kMaxAbsence : known->part_time_deadline;
    node.is_part_time = is_before(now, node.part_time_deadline);
    node.max_band_count = known->max_band_count;
  }
  node.max_band_count = std::max(node.max_band_count, node.held_mask.get_width());
  if (has_activated && node.id_prefix == view.own_id_prefix) own_join_time_ = now;
  if (has_activated && (own_join_time_ == now || now < joiner_deadline_)) {
    joiner_deadline_ = std::min(now + kJoinerTimeout, own_join_time_ + kReturnTimeout);
  }
  return node;
}

Presence SectionHistory::classify_present_node(TimePoint now, const SectionNode& node,
                                               bool awaits_join) {
  const BandMask resumed_mask = node.bands.syncing_mask & node.held_mask & ~node.bands.parent_mask;
  if (resumed_mask != 0 && is_before(now, node.change_time + kReturnTimeout))
    return Presence::kReturning;
  return has_new_bands(node) && awaits_join ? Presence::kAwaitedJoiner : Presence::kPresent;
}

void SectionHistory::classify_nodes(TimePoint now, SectionView& view) {
  using enum Presence;
  const SectionNode& own = *view.find_node(view.own_id_prefix);
  // A join can take days, during which the own active bands are members in place of the others.
  const bool awaits_joiners = (has_new_bands(own) && (own.held_mask == 0 || is_mass_join(view))) ||
                              is_before(now, joiner_deadline_);
  view.has_restarted =
      own.change_time != TimePoint() && is_before(now, own.change_time + kReturnTimeout);
  size_t present_count = 0;  // All three count only nodes that have held chunks.
  size_t returning_count = 0;
  size_t awaited_count = 0;
  for (SectionNode& node : view.nodes) {
    if (node.record) {
      node.presence = classify_present_node(now, node, awaits_joiners || &node == &own);
      if (node.presence == kReturning) ++returning_count;
      if (node.held_mask != 0) ++present_count;
      continue;
    }
    const bool is_recent = is_before(now, node.change_time + view.parameters.standby_refill_delay);
    node.presence = is_recent ? kRecentlyAbsent : kAbsent;
    if (is_before(now, node.change_time + kReturnTimeout)) ++awaited_count;
  }

  const size_t limit_percent =
      is_before(now, return_deadline_) ? kRestartPercent : kMassAbsencePercent;
  if (100 * (awaited_count + returning_count) <= limit_percent * (present_count + awaited_count))
    return;
  for (SectionNode& node : view.nodes) {
    if (node.record || now >= node.change_time + kReturnTimeout) continue;
    node.presence = kAwaited;
    record_coverage<"placement.absent_node_awaited">();
  }
}

bool SectionHistory::is_before(TimePoint now, TimePoint deadline) {
  if (now < deadline) expiry_time_ = std::min(expiry_time_, deadline);
  return now < deadline;
}

SectionView make_listed_view(std::vector<RecordPtr> records, const NetworkParameters& parameters) {
  SectionView view{.parameters = parameters};
  for (RecordPtr& record : records)
    view.nodes.push_back(make_node(std::move(record), parameters.failure_domain));
  std::ranges::sort(view.nodes, {}, &SectionNode::id_prefix);
  return view;
}

}  // namespace larkspur::placement
