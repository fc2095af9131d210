#include "node/replication/attestation_gate.hpp"

namespace larkspur::replication {
namespace {

using placement::SectionNode;
using placement::SectionView;

// One peer could lie.
constexpr size_t kMinConfirmingPeerCount = 2;

}  // namespace

AttestationGate::AttestationGate(ReplicationContext context, PersistentState& persistent_state,
                                 SectionTracker& section)
    : context_(context),
      persistent_state_(persistent_state),
      section_(section),
      ledger_(context, context.transport, context.network),
      own_check_(context, section, ledger_, [this] { save_state(); }) {
  section.add_listener([this](const placement::ViewChange& change, const std::set<uint64_t>&) {
    // The node has no positions yet, so the stored state may just have been loaded.
    if (change.get_previous_view().nodes.empty()) {
      own_check_.reset_state(persistent_state_.get_values().needs_majority_check);
      other_checks_.clear();
    }
    update_state();
  });
  // The section may have grown while the node was paused or cut off.
  context_.membership.add_change_listener([this] {
    if (context_.membership.has_complete_view()) return;
    own_check_.mark_history_as_old();
    for (auto& [subtree, check] : other_checks_) check.mark_history_as_old();
    clear_peer_counts();
  });
}

Result<> AttestationGate::check_other_section(Position target) const {
  const SectionView& view = *section_.get_view();
  if (!view.known_range.contains(target)) {
    return make_error(ErrorCode::kSyncing, "the node has not yet listed the address's section");
  }
  for (const auto& [subtree, check] : other_checks_) {
    if (subtree.contains(target)) return check.get_state().check_majority();
  }
  return {};
}

void AttestationGate::record_peer_count(uint64_t peer, const PeerReport& report) {
  if (report.is_in_majority) current_release_peers_.insert(peer);
  if (std::exchange(counts_by_peer_[peer], report) != report) update_state();
}

void AttestationGate::clear_peer_counts() {
  counts_by_peer_.clear();
  update_state();
}

size_t AttestationGate::count_expected_nodes(const PublicKey& caller_key,
                                             AddressRange range) const {
  const SectionView& view = *section_.get_view();
  const SectionNode* own = view.find_node(view.own_id_prefix);
  if (own == nullptr || own->held_mask == 0) return 0;
  // A joiner that cannot ask the ledger must not activate in a minority either.
  const SectionNode* caller = view.find_peer(caller_key);
  const bool counts_all_absent = (caller == nullptr || caller->held_mask == 0) &&
                                 !get_state().is_in<AttestationState::Majority>();
  return std::ranges::count_if(view.nodes, [&](const SectionNode& node) {
    return range.contains(node.id_prefix) &&
           (node.record ? node.record->has_active_positions() : counts_all_absent || node.is_lost);
  });
}

void AttestationGate::update_state() {
  const SectionView& view = *section_.get_view();
  const int section_depth = view.parameters.section_depth;
  std::erase_if(current_release_peers_,
                [&](uint64_t peer) { return view.find_node(peer) == nullptr; });
  SectionCounts peer_counts = summarize_peer_reports();
  peer_counts.old_release_count = std::ranges::count_if(view.nodes, [&](const SectionNode& node) {
    return !node.record && !current_release_peers_.contains(node.id_prefix);
  });
  own_check_.update_state(AddressRange::from_prefix(view.own_id_prefix, section_depth),
                          peer_counts);
  // The own check also covers the subtrees that lie deeper within its range.
  const int max_depth = std::min(section_depth, own_check_.get_counted_range().prefix_length + 1);
  const int min_depth = view.known_range.prefix_length + 1;
  std::erase_if(other_checks_, [&](const auto& entry) {
    return entry.first.prefix_length < min_depth || entry.first.prefix_length > max_depth;
  });
  for (int depth = min_depth; depth <= max_depth && !view.nodes.empty(); ++depth) {
    const auto subtree =
        AddressRange::from_prefix(view.own_id_prefix ^ Position{1} << (64 - depth), depth);
    other_checks_.try_emplace(subtree, context_, section_, ledger_, [] {})
        .first->second.update_state(subtree, {});
  }
}

SectionCounts AttestationGate::summarize_peer_reports() const {
  SectionCounts counts;
  if (!section_.has_complete_view()) return counts;
  std::vector<size_t> peer_counts;
  size_t confirming_count = 0;
  for (const auto& [peer, report] : counts_by_peer_) {
    if (report.node_count == 0 || section_.get_view()->find_peer(peer) == nullptr) continue;
    peer_counts.push_back(report.node_count);
    if (report.is_in_majority) ++confirming_count;
  }
  if (peer_counts.empty()) return counts;
  const auto median = peer_counts.begin() + (std::ssize(peer_counts) - 1) / 2;
  std::ranges::nth_element(peer_counts, median);
  counts.expected_count = *median;
  counts.is_confirmed_by_peers = confirming_count >= kMinConfirmingPeerCount;
  return counts;
}

void AttestationGate::save_state() {
  if (get_state().needs_confirmation() != persistent_state_.get_values().needs_majority_check)
    persistent_state_.change_values().needs_majority_check = get_state().needs_confirmation();
}

}  // namespace larkspur::replication
