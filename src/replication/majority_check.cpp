#include "replication/majority_check.hpp"

#include "core/backoff.hpp"

namespace larkspur::replication {
namespace {

constexpr Duration kLedgerTimeout = 10s;
constexpr Backoff kCheckBackoff(250ms, 20s);
// A check that is not required runs less often in a network with more sections, up to this factor.
constexpr int kMaxDelayFactor = 8;

size_t count_present_nodes(const placement::SectionView& view) {
  return std::ranges::count_if(
      view.nodes, [](const placement::SectionNode& node) { return node.record != nullptr; });
}

size_t count_present_holders(const placement::SectionView& view) {
  return std::ranges::count_if(view.nodes, [](const placement::SectionNode& node) {
    return node.record && node.held_mask != 0;
  });
}

}  // namespace

void MajorityCheck::update_state() {
  const bool is_needed = is_required();
  if (!is_needed) result_ = {};
  if (tasks_.get_task_count() == 0 && section_.has_complete_view() &&
      !section_.get_view()->nodes.empty() &&
      (!std::exchange(has_started_, true) || is_needed || may_be_minority()))
    tasks_.spawn(run_checks());
}

bool MajorityCheck::is_required() const {
  return (!section_.get_view()->nodes.empty() && state_.get_values().needs_majority_check) ||
         lacks_many_nodes(confirmation_time_);
}

bool MajorityCheck::lacks_many_nodes(TimePoint min_time) const {
  const size_t present_count = count_present_holders(*section_.get_view());
  size_t missing_count = 0;
  for (const placement::SectionNode& node : section_.get_view()->nodes) {
    if (!node.record && node.change_time > min_time) ++missing_count;
  }
  return placement::is_mass_absence(present_count, present_count + missing_count);
}

bool MajorityCheck::may_be_minority() const {
  const size_t present_count = count_present_nodes(*section_.get_view());
  return lacks_many_nodes(TimePoint::min()) ||
         (present_count > 0 && placement::is_mass_absence(present_count, known_node_count_));
}

Task<> MajorityCheck::run_checks() {
  Backoff backoff = kCheckBackoff;
  bool has_answer = false;
  do {
    const TimePoint start_time = context_.get_time();
    const Result<bool> is_minority = co_await query_minority();
    has_result_ = true;
    has_answer |= is_minority.has_value();
    result_ = {};
    if (is_minority && *is_minority != state_.get_values().needs_majority_check)
      state_.change_values().needs_majority_check = *is_minority;
    if (is_minority.value_or(false)) {
      result_ = make_error(ErrorCode::kSyncing,
                           "isolated: the ledger has reached many nodes of the section that this "
                           "node cannot reach; check its connection");
    } else if (is_minority) {
      // During the isolation the missing nodes may yet restart on the other side of a partition.
      if (!section_.get_view()->is_isolated)
        confirmation_time_ = lacks_many_nodes(TimePoint::min()) ? start_time : TimePoint::min();
    } else if (is_required()) {
      result_ = make_error(ErrorCode::kSyncing,
                           "accepting no uploads until the ledger confirms that this node reaches "
                           "most of its section: {}",
                           is_minority.error().message);
    }
    co_await sleep_for(context_.loop, backoff.take_delay(context_.random));
    const int factor = std::min(1 << context_.get_parameters().section_depth, kMaxDelayFactor);
    for (int count = 1; count < factor && !is_required(); ++count)
      co_await sleep_for(context_.loop, backoff.take_delay(context_.random));
    // The ledger may reach the missing nodes later, so no confirmation is final.
  } while (!has_answer || is_required() || may_be_minority());
  has_result_ = false;
}

Task<Result<bool>> MajorityCheck::query_minority() {
  const placement::ViewPtr view = section_.get_view();
  // Without a history, the node has no isolation timeout of its own.
  const Duration grace_period =
      state_.get_values().needs_majority_check ? placement::kIsolationTimeout : 0s;
  CO_ASSIGN_OR_RETURN(const size_t other_count, co_await count_other_nodes(view, grace_period));
  const auto outnumbers_holders = [&, holder_count = count_present_holders(*view)](size_t count) {
    return count >= context_.get_parameters().get_majority() &&
           placement::is_mass_absence(holder_count, holder_count + count);
  };
  // Silent nodes may be joiners that have failed, so they only prolong the state.
  size_t active_count = other_count;
  if (grace_period > 0s && !is_outnumbered_ && outnumbers_holders(other_count)) {
    CO_ASSIGN_OR_RETURN(active_count, co_await count_other_nodes(view, 0s));
  }
  is_outnumbered_ = outnumbers_holders(active_count);
  const size_t present_count = count_present_nodes(*view);
  co_return is_outnumbered_ ||
      placement::is_mass_absence(present_count, present_count + other_count);
}

Task<Result<size_t>> MajorityCheck::count_other_nodes(placement::ViewPtr view,
                                                      Duration grace_period) {
  wire::CountLiveNodesRequest request;
  request.set_range_first(view->known_range.first);
  request.set_range_prefix_length(view->known_range.prefix_length);
  for (const placement::SectionNode& node : view->nodes) {
    if (node.record) request.add_excluded_id_prefixes(node.id_prefix);
  }
  request.set_grace_period_s(grace_period / 1s);
  const auto response = co_await ledger_.call(request, kLedgerTimeout);
  // A ledger of release 0.2.0 lacks the method.
  if (!response && response.error().code == ErrorCode::kUnsupportedVersion) co_return 0;
  CO_RETURN_IF_ERROR(response);
  known_node_count_ = count_present_nodes(*view) + response->known_node_count();
  co_return response->node_count();
}

}  // namespace larkspur::replication
