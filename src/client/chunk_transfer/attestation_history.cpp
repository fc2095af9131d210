#include "client/chunk_transfer/attestation_history.hpp"

#include <algorithm>

#include "client/chunk_transfer/read_timers.hpp"

namespace larkspur::chunk_transfer {

void AttestationHistory::record_attestations(const GroupView& view) {
  for (const RecordPtr& member : view.list_members()) {
    if (view.has_attestation(member->id) && count_failures(member->id) > 0)
      health_.update_health(member->id).record_success();
  }
}

void AttestationHistory::record_failures(const GroupView& view, TimePoint start_time) {
  // Without a majority, the client's own link may be the cause.
  if (!view.has_majority_of_quotes()) return;
  for (const RecordPtr& member : view.list_silent_members()) {
    PeerHealth& health = health_.update_health(member->id);
    if (count_failures(member->id) == 0) health.record_success();
    for (const TimePoint time : {start_time, loop_.get_time()})
      health.record_error({.code = ErrorCode::kTimeout}, time);
  }
}

bool AttestationHistory::lacks_only_failing_members(const GroupView& view) const {
  const std::vector<RecordPtr> members = view.list_silent_members();
  return !members.empty() && view.has_majority_of_quotes() &&
         std::ranges::all_of(
             members, [&](const RecordPtr& member) { return count_failures(member->id) >= 2; });
}

int AttestationHistory::count_failures(const NodeId& id) const {
  const PeerHealth& health = health_.get_health(id);
  return health.is_backing_off(loop_.get_time() - kConditionLifetime) ? health.get_failure_count()
                                                                      : 0;
}

}  // namespace larkspur::chunk_transfer
