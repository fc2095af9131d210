#include "node/replication/majority_check.hpp"

#include "common/core/backoff.hpp"
#include "common/core/housekeeping.hpp"

namespace larkspur::replication {
namespace {

using placement::SectionNode;
using placement::SectionView;

constexpr Duration kLedgerTimeout = 10s;
constexpr Backoff kPollBackoff(250ms, 20s);
// A node that attests polls less often in a network with more sections, up to this factor.
constexpr int kMaxDelayFactor = 8;
// For each section, so that the ledger's load does not grow with their number.
constexpr Duration kRoutinePollInterval = 5min;

}  // namespace

MajorityCheck::MajorityCheck(ReplicationContext context, const SectionTracker& section,
                             LedgerClient& ledger, std::function<void()> on_answer)
    : context_(context),
      section_(section),
      ledger_(ledger),
      on_answer_(std::move(on_answer)),
      state_(context.get_parameters().get_majority(), true),
      routine_timer_(context.loop),
      tasks_(context.loop) {
  schedule_routine_poll();
}

// The absent nodes may be beyond a partition, where joiners can make them the majority.
void MajorityCheck::schedule_routine_poll() {
  const Duration interval = kRoutinePollInterval * (1 << context_.get_parameters().section_depth);
  routine_timer_.schedule(get_housekeeping_delay(context_.loop, interval), [this] {
    is_routine_poll_due_ = count_nodes(counted_range_).absent_count > 0;
    if (tasks_.get_task_count() == 0 && should_poll_ledger()) tasks_.spawn(poll_ledger());
    schedule_routine_poll();
  });
}

void MajorityCheck::reset_state(bool needs_confirmation) {
  tasks_.cancel_all();
  state_ = {context_.get_parameters().get_majority(), needs_confirmation};
  state_.mark_history_as_old();
  counted_range_ = {};
  ledger_depth_ = 0;
}

void MajorityCheck::update_state(AddressRange subtree, const SectionCounts& peer_counts) {
  subtree_ = subtree;
  peer_counts_ = peer_counts;
  const size_t previous_index = state_.get_state().index();
  if (apply_section_counts() || state_.get_state().index() != previous_index) tasks_.cancel_all();
  if (tasks_.get_task_count() == 0 && should_poll_ledger()) tasks_.spawn(poll_ledger());
}

size_t MajorityCheck::get_min_node_count() const {
  const NetworkParameters& parameters = context_.get_parameters();
  return 2 * (parameters.group_size + parameters.standby_count);
}

AddressRange MajorityCheck::select_range_by_history() const {
  const AddressRange known_range = section_.get_view()->known_range;
  for (int depth = subtree_.prefix_length; depth > known_range.prefix_length; --depth) {
    const auto range = AddressRange::from_prefix(subtree_.first, depth);
    const SectionCounts counts = count_nodes(range);
    if (counts.holder_count + counts.absent_count >= get_min_node_count()) return range;
  }
  return known_range;
}

bool MajorityCheck::apply_section_counts() {
  AddressRange range = select_range_by_history();
  if (ledger_depth_ > range.prefix_length)
    range = AddressRange::from_prefix(subtree_.first, ledger_depth_);
  const AddressRange previous_range = std::exchange(counted_range_, range);
  if (range != previous_range) state_.forget_section_size();
  // The history lacks the nodes that had left before the table covered them.
  if (range.prefix_length < previous_range.prefix_length) state_.require_confirmation();

  SectionCounts counts = count_nodes(range);
  for (int depth = range.prefix_length + 1; depth <= subtree_.prefix_length; ++depth) {
    const SectionCounts part = count_nodes(AddressRange::from_prefix(subtree_.first, depth));
    counts.has_absent_part |=
        is_outnumbered(part.present_count, part.absent_count, part.absent_count);
  }
  counts.has_absent_part |= may_old_release_attest();
  counts.is_confirmed_by_peers = peer_counts_.is_confirmed_by_peers;
  // The peers count the whole known range, so only the share of the present holders applies.
  const size_t holder_count = count_nodes(section_.get_view()->known_range).holder_count;
  counts.expected_count = holder_count == 0
                              ? peer_counts_.expected_count
                              : peer_counts_.expected_count * counts.holder_count / holder_count;
  state_.handle_section_counts(counts);
  return range != previous_range;
}

SectionCounts MajorityCheck::count_nodes(AddressRange range) const {
  const SectionView& view = *section_.get_view();
  SectionCounts counts;
  for (const SectionNode& node : view.nodes) {
    // In a split, nodes outside the known range have bands in it.
    if (range != view.known_range && !range.contains(node.id_prefix)) continue;
    ++(node.record ? counts.present_count : counts.absent_count);
    if (node.record && node.held_mask != 0) ++counts.holder_count;
    if (node.is_lost) ++counts.lost_count;
  }
  return counts;
}

bool MajorityCheck::is_outnumbered(size_t present_count, size_t other_count,
                                   size_t known_count) const {
  return other_count > present_count && (other_count >= context_.get_parameters().get_majority() ||
                                         2 * (present_count + known_count) >= get_min_node_count());
}

bool MajorityCheck::may_old_release_attest() const {
  const AddressRange known_range = section_.get_view()->known_range;
  if (counted_range_ == known_range ||
      peer_counts_.old_release_count < context_.get_parameters().get_majority())
    return false;
  const SectionCounts table = count_nodes(known_range);
  return table.absent_count > table.present_count;
}

bool MajorityCheck::should_poll_ledger() const {
  return (is_routine_poll_due_ || state_.needs_ledger_counts()) && section_.has_complete_view() &&
         !section_.get_view()->nodes.empty();
}

Task<> MajorityCheck::poll_ledger() {
  Backoff backoff = kPollBackoff;
  while (should_poll_ledger()) {
    const Result<LedgerCounts> counts = co_await fetch_deciding_counts();
    is_routine_poll_due_ = false;
    apply_section_counts();
    state_.handle_ledger_counts(counts);
    on_answer_();
    const int factor = state_.is_in<AttestationState::Majority>()
                           ? std::min(1 << context_.get_parameters().section_depth, kMaxDelayFactor)
                           : 1;
    co_await sleep_for(context_.loop, factor * backoff.take_delay(context_.random));
  }
}

Task<Result<LedgerCounts>> MajorityCheck::fetch_deciding_counts() {
  const AddressRange history_range = select_range_by_history();
  CO_ASSIGN_OR_RETURN(LedgerCounts deciding, co_await fetch_ledger_counts(history_range));
  int deciding_depth = 0;
  size_t other_count = deciding.answering_count + deciding.silent_count;
  for (int depth = history_range.prefix_length + 1;
       other_count > 0 && depth <= subtree_.prefix_length; ++depth) {
    const auto range = AddressRange::from_prefix(subtree_.first, depth);
    CO_ASSIGN_OR_RETURN(const LedgerCounts part, co_await fetch_ledger_counts(range));
    const SectionCounts own = count_nodes(range);
    other_count = part.answering_count + part.silent_count;
    if (own.present_count + other_count >= get_min_node_count()) {
      deciding = part;
      deciding_depth = depth;
      continue;
    }
    // Only in a range that they may count by itself do silent nodes attest without the ledger.
    const bool may_be_counted = 2 * (own.present_count + part.known_count) >= get_min_node_count();
    const size_t lost_count = may_be_counted ? std::min(part.silent_count, own.lost_count) : 0;
    deciding.has_outnumbered_part |=
        is_outnumbered(own.present_count, part.answering_count + lost_count, part.known_count);
  }
  if (may_old_release_attest()) {
    const AddressRange known_range = section_.get_view()->known_range;
    CO_ASSIGN_OR_RETURN(const LedgerCounts others, co_await fetch_ledger_counts(known_range));
    const SectionCounts own = count_nodes(known_range);
    deciding.has_outnumbered_part |=
        others.answering_count + std::min(others.silent_count, own.lost_count) > own.present_count;
  }
  ledger_depth_ = deciding_depth;
  co_return deciding;
}

Task<Result<LedgerCounts>> MajorityCheck::fetch_ledger_counts(AddressRange range) {
  wire::CountLiveNodesRequest request;
  request.set_range_first(range.first);
  request.set_range_prefix_length(range.prefix_length);
  for (const SectionNode& node : section_.get_view()->nodes) {
    if (node.record && range.contains(node.id_prefix))
      request.add_excluded_id_prefixes(node.id_prefix);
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
