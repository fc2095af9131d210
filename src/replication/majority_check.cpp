#include "replication/majority_check.hpp"

#include "core/backoff.hpp"

namespace larkspur::replication {
namespace {

constexpr Duration kLedgerTimeout = 10s;
constexpr Backoff kCheckBackoff(250ms, 20s);
// A check that is not required runs less often in a network with more sections, up to this factor.
constexpr int kMaxDelayFactor = 8;

}  // namespace

void MajorityCheck::update_state() {
  const bool is_needed = is_required();
  if (!is_needed) result_ = {};
  if (tasks_.get_task_count() == 0 && section_.has_complete_view() &&
      !section_.get_view()->nodes.empty() && (!std::exchange(has_started_, true) || is_needed))
    tasks_.spawn(run_checks());
}

bool MajorityCheck::is_required() const {
  return (!section_.get_view()->nodes.empty() && state_.get_values().needs_majority_check) ||
         lacks_many_nodes(confirmation_time_);
}

bool MajorityCheck::lacks_many_nodes(TimePoint min_time) const {
  size_t present_count = 0;
  size_t missing_count = 0;
  const auto& nodes = section_.get_view()->nodes;
  for (const placement::SectionNode& node : nodes) {
    if (node.record && node.held_mask != 0) ++present_count;
    if (!node.record && node.change_time > min_time) ++missing_count;
  }
  return placement::is_mass_absence(present_count, present_count + missing_count);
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
      if (!section_.get_view()->is_isolated) confirmation_time_ = start_time;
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
  } while (!has_answer || is_required() || lacks_many_nodes(TimePoint::min()));
  has_result_ = false;
}

Task<Result<bool>> MajorityCheck::query_minority() {
  const placement::ViewPtr view = section_.get_view();
  wire::CountLiveNodesRequest request;
  request.set_range_first(view->known_range.first);
  request.set_range_prefix_length(view->known_range.prefix_length);
  for (const placement::SectionNode& node : view->nodes) {
    if (node.record) request.add_excluded_id_prefixes(node.id_prefix);
  }
  // Without a history, the node has no isolation timeout of its own.
  if (state_.get_values().needs_majority_check)
    request.set_grace_period_s(placement::kIsolationTimeout / 1s);
  const auto response = co_await ledger_.call(request, kLedgerTimeout);
  // A ledger of release 0.2.0 lacks the method.
  if (!response && response.error().code == ErrorCode::kUnsupportedVersion) co_return false;
  CO_RETURN_IF_ERROR(response);
  const size_t present_count = request.excluded_id_prefixes_size();
  co_return placement::is_mass_absence(present_count, present_count + response->node_count());
}

}  // namespace larkspur::replication
