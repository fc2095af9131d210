#include "replication/attestation_gate.hpp"

#include "core/backoff.hpp"

namespace larkspur::replication {
namespace {

using placement::SectionNode;
using placement::SectionView;

constexpr Duration kLedgerTimeout = 10s;
constexpr Backoff kPollBackoff(250ms, 20s);
// A node that attests polls less often in a network with more sections, up to this factor.
constexpr int kMaxDelayFactor = 8;

}  // namespace

AttestationGate::AttestationGate(ReplicationContext context, PersistentState& persistent_state,
                                 SectionTracker& section)
    : context_(context),
      persistent_state_(persistent_state),
      section_(section),
      ledger_(context, context.transport, context.network),
      state_(context.get_parameters().get_majority(), true),
      tasks_(context.loop) {
  section.add_listener([this](const placement::ViewChange& change, const std::set<uint64_t>&) {
    // The node has no positions yet, so the stored state may just have been loaded.
    if (change.get_previous_view().nodes.empty()) {
      tasks_.cancel_all();
      state_ = {context_.get_parameters().get_majority(),
                persistent_state_.get_values().needs_majority_check};
    }
    update_state();
  });
}

void AttestationGate::record_peer_count(uint64_t peer, size_t node_count) {
  if (std::exchange(counts_by_peer_[peer], node_count) != node_count) update_state();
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
  const bool counts_all_absent =
      (caller == nullptr || caller->held_mask == 0) && !state_.is_in<AttestationState::Majority>();
  return std::ranges::count_if(view.nodes, [&](const SectionNode& node) {
    return range.contains(node.id_prefix) &&
           (node.record ? node.record->has_active_positions() : counts_all_absent || node.is_lost);
  });
}

void AttestationGate::update_state() {
  const size_t previous_index = state_.get_state().index();
  state_.handle_section_counts(count_section_nodes());
  if (state_.get_state().index() != previous_index) tasks_.cancel_all();
  if (tasks_.get_task_count() == 0 && should_poll_ledger()) tasks_.spawn(poll_ledger());
}

SectionCounts AttestationGate::count_section_nodes() const {
  const SectionView& view = *section_.get_view();
  SectionCounts counts;
  for (const SectionNode& node : view.nodes) {
    ++(node.record ? counts.present_count : counts.absent_count);
    if (node.record && node.held_mask != 0) ++counts.holder_count;
    if (node.is_lost) ++counts.lost_count;
  }
  if (!section_.has_complete_view()) return counts;
  std::vector<size_t> peer_counts;
  for (const auto& [peer, count] : counts_by_peer_) {
    if (count > 0 && view.find_peer(peer) != nullptr) peer_counts.push_back(count);
  }
  if (peer_counts.empty()) return counts;
  const auto median = peer_counts.begin() + (std::ssize(peer_counts) - 1) / 2;
  std::ranges::nth_element(peer_counts, median);
  counts.expected_count = *median;
  return counts;
}

bool AttestationGate::should_poll_ledger() const {
  return state_.needs_ledger_counts() && section_.has_complete_view() &&
         !section_.get_view()->nodes.empty();
}

Task<> AttestationGate::poll_ledger() {
  Backoff backoff = kPollBackoff;
  while (should_poll_ledger()) {
    state_.handle_ledger_counts(co_await fetch_ledger_counts());
    if (state_.needs_confirmation() != persistent_state_.get_values().needs_majority_check)
      persistent_state_.change_values().needs_majority_check = state_.needs_confirmation();
    const int factor = state_.is_in<AttestationState::Majority>()
                           ? std::min(1 << context_.get_parameters().section_depth, kMaxDelayFactor)
                           : 1;
    co_await sleep_for(context_.loop, factor * backoff.take_delay(context_.random));
  }
}

Task<Result<LedgerCounts>> AttestationGate::fetch_ledger_counts() {
  const SectionView& view = *section_.get_view();
  wire::CountLiveNodesRequest request;
  request.set_range_first(view.known_range.first);
  request.set_range_prefix_length(view.known_range.prefix_length);
  for (const SectionNode& node : view.nodes) {
    if (node.record) request.add_excluded_id_prefixes(node.id_prefix);
  }
  request.set_grace_period_s(placement::kIsolationTimeout / 1s);
  const auto response = co_await ledger_.call(request, kLedgerTimeout);
  // A ledger of release 0.2.0 lacks the method.
  if (!response && response.error().code == ErrorCode::kUnsupportedVersion)
    co_return LedgerCounts();
  CO_RETURN_IF_ERROR(response);
  const size_t silent_count = std::min(response->silent_node_count(), response->node_count());
  co_return LedgerCounts{response->node_count() - silent_count, silent_count,
                         response->known_node_count()};
}

}  // namespace larkspur::replication
