#include "ledger/log/commit_tracker.hpp"

#include "ledger/log/quorum.hpp"

namespace larkspur::ledger_log {

CommitTracker::CommitTracker(const Control& control) : first_index_(control.term_start_index) {
  for (const Replica& replica : control.replicas) {
    Member& member = members_[replica.key];
    if (const auto voter = control.voters.find(replica.key); voter != control.voters.end()) {
      member.phase = Approved{control.term_start_index};
      member.state.set_incarnation(voter->second);
    }
  }
}

void CommitTracker::record_state(const PublicKey& key, const wire::LogReplicaState& state,
                                 Index last_index) {
  if (!members_.contains(key)) return;
  Member& member = members_.at(key);
  if (state.incarnation() != member.state.incarnation()) {
    member.phase = CatchingUp{last_index};
    member.accepted_index = 0;
  }
  if (state.is_admitted() && find_phase<Admitted>(key) == nullptr) member.phase = Admitted{};
  member.state = state;
  member.is_reachable = true;
}

void CommitTracker::record_match(const PublicKey& key, Index index) {
  if (!members_.contains(key)) return;
  Member& member = members_.at(key);
  member.accepted_index = std::max(member.accepted_index, index);
  auto* admitted = std::get_if<Admitted>(&member.phase);
  // As in Raft, an entry of an earlier term is committed only through one of this term.
  if (admitted == nullptr || index < first_index_) return;
  admitted->match_index = std::max(admitted->match_index, index);
  commit_index_ = std::max(commit_index_, get_majority_value(&Admitted::match_index));
  approve_members();
}

void CommitTracker::record_round(const PublicKey& key, uint64_t round) {
  if (find_phase<Admitted>(key) == nullptr) return;
  auto& admitted = std::get<Admitted>(members_.at(key).phase);
  admitted.round = std::max(admitted.round, round);
  confirmed_round_ = std::max(confirmed_round_, get_majority_value(&Admitted::round));
}

void CommitTracker::record_failure(const PublicKey& key) {
  if (members_.contains(key)) members_.at(key).is_reachable = false;
}

bool CommitTracker::needs_marker(const PublicKey& key) const {
  const auto* phase = find_phase<CatchingUp>(key);
  return phase != nullptr && members_.at(key).accepted_index >= phase->target_index;
}

void CommitTracker::record_marker(const PublicKey& key, uint64_t incarnation, Index index) {
  if (!needs_marker(key) || get_incarnation(key) != incarnation) return;
  members_.at(key).phase = AwaitingMarker{index};
  approve_members();
}

uint64_t CommitTracker::get_incarnation(const PublicKey& key) const {
  return members_.at(key).state.incarnation();
}

bool CommitTracker::may_admit(const PublicKey& key, Index index) const {
  const auto* phase = find_phase<Approved>(key);
  return phase != nullptr && index >= phase->required_index;
}

bool CommitTracker::has_majority() const {
  const size_t count = std::ranges::count_if(members_, [this](const auto& entry) {
    return entry.second.is_reachable && find_phase<Admitted>(entry.first) != nullptr;
  });
  return count >= get_majority(members_.size());
}

bool CommitTracker::needs_election() const {
  Tally reachable(members_.size());
  size_t usable_count = 0;
  for (const auto& [key, member] : members_) {
    if (!member.is_reachable) continue;
    reachable.add_member(member.state);
    if (find_phase<Admitted>(key) != nullptr || find_phase<Approved>(key) != nullptr)
      ++usable_count;
  }
  return usable_count < get_majority(members_.size()) && reachable.is_quorum();
}

template <typename Phase>
const Phase* CommitTracker::find_phase(const PublicKey& key) const {
  const auto found = members_.find(key);
  return found == members_.end() ? nullptr : std::get_if<Phase>(&found->second.phase);
}

uint64_t CommitTracker::get_majority_value(uint64_t Admitted::* field) const {
  std::vector<uint64_t> values;
  for (const auto& [key, member] : members_) {
    const auto* admitted = std::get_if<Admitted>(&member.phase);
    values.push_back(admitted == nullptr ? 0 : admitted->*field);
  }
  std::ranges::sort(values, std::greater());
  return values[get_majority(values.size()) - 1];
}

void CommitTracker::approve_members() {
  for (auto& [key, member] : members_) {
    const auto* phase = std::get_if<AwaitingMarker>(&member.phase);
    if (phase != nullptr && commit_index_ >= phase->marker_index)
      member.phase = Approved{phase->marker_index};
  }
}

}  // namespace larkspur::ledger_log
