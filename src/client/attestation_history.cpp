#include "client/attestation_history.hpp"

#include <algorithm>

namespace larkspur::client {
namespace {

// After this time a failing member is asked directly again.
constexpr Duration kFailureLifetime = 30s;

}  // namespace

void AttestationHistory::record_attestations(const GroupView& view) {
  if (failures_.empty()) return;
  for (const RecordPtr& member : view.list_members()) {
    if (view.has_attestation(member->id)) failures_.erase(member->id);
  }
}

void AttestationHistory::record_failures(const GroupView& view, TimePoint start_time) {
  // Without a majority, the client's own link may be the cause.
  if (!view.has_majority_of_quotes()) return;
  std::erase_if(failures_, [&](const auto& entry) { return !is_recent(entry.second); });
  for (const RecordPtr& member : view.list_silent_members()) {
    failures_.try_emplace(member->id, start_time).first->second.last_time = loop_.get_time();
  }
}

bool AttestationHistory::lacks_only_failing_members(const GroupView& view) const {
  const std::vector<RecordPtr> members = view.list_silent_members();
  const auto is_failing = [&](const RecordPtr& member) {
    const auto entry = failures_.find(member->id);
    return entry != failures_.end() && is_recent(entry->second) &&
           entry->second.last_time - entry->second.first_time >= kAttestationDeadline;
  };
  return !members.empty() && view.has_majority_of_quotes() &&
         std::ranges::all_of(members, is_failing);
}

bool AttestationHistory::is_recent(const Failures& failures) const {
  return loop_.get_time() - failures.last_time < kFailureLifetime;
}

}  // namespace larkspur::client
