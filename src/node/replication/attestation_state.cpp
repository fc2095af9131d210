#include "node/replication/attestation_state.hpp"

#include "node/placement/section_history.hpp"

namespace larkspur::replication {
namespace {

constexpr const char* kAskingReason = "asking it now";

bool is_minority(size_t own_count, size_t other_count) {
  return placement::is_mass_absence(own_count, own_count + other_count);
}

}  // namespace

AttestationState::AttestationState(size_t receipt_count, bool needs_confirmation)
    : receipt_count_(receipt_count), needs_confirmation_(needs_confirmation) {
  if (needs_confirmation) state_ = Checking();
}

void AttestationState::require_confirmation() {
  needs_confirmation_ = true;
  if (is_in<Majority>()) state_ = Checking();
}

void AttestationState::forget_section_size() {
  if (is_in<Majority>()) state_ = Majority();
}

void AttestationState::handle_section_counts(const SectionCounts& counts) {
  has_old_history_ &= !counts.is_confirmed_by_peers;
  const bool was_required = requires_ledger();
  section_ = counts;
  if (has_lost_majority() || (is_minority_by_peers() && !is_in<Minority>())) {
    state_ = Isolated();
  } else if (requires_ledger()) {
    if (!was_required || is_in<Isolated>()) state_ = Checking();
  } else if (has_old_history_) {
    if (!is_in<Unconfirmed>()) state_ = Unconfirmed{{ErrorCode::kSyncing, kAskingReason}};
  } else if (!is_in<Majority>()) {
    state_ = Majority();
  }
}

void AttestationState::handle_ledger_counts(const Result<LedgerCounts>& counts) {
  if (!counts) {
    if ((requires_ledger() || has_old_history_) && !is_in<Isolated, Minority>())
      state_ = Unconfirmed{counts.error()};
    return;
  }
  State verdict = judge_ledger_counts(*counts);
  has_old_history_ = false;
  needs_confirmation_ = !std::holds_alternative<Majority>(verdict);
  // The lost nodes may yet restart on the other side of a partition, so no answer ends the wait.
  if (!is_in<Isolated>() || (std::holds_alternative<Minority>(verdict) && !has_lost_majority()))
    state_ = std::move(verdict);
}

AttestationState::State AttestationState::judge_ledger_counts(const LedgerCounts& ledger) const {
  // Without a history, the node has had no isolation in which to wait for the silent nodes.
  size_t other_count = ledger.answering_count;
  if (needs_confirmation_) {
    other_count += ledger.silent_count;
  } else if (has_old_history_) {
    other_count += ledger.silent_count - std::min(ledger.silent_count, section_.absent_count);
  }
  // Silent nodes may be joiners that have failed, so they only prolong the state Minority. Nodes
  // that are too few to save a chunk must not block a section that has lost its disks.
  const size_t active_count = is_in<Minority>() ? other_count : ledger.answering_count;
  if (active_count >= receipt_count_ && is_minority(section_.holder_count, active_count))
    return Minority();
  if (is_minority(section_.present_count, other_count) || ledger.has_outnumbered_part)
    return SuspectedMinority();
  return Majority{section_.present_count + ledger.known_count};
}

Result<> AttestationState::check_majority() const {
  if (is_in<Majority>()) return {};
  if (is_in<Isolated>()) {
    return make_error(
        ErrorCode::kSyncing,
        "isolated: many nodes of the section are missing; waiting up to {} minutes for them",
        placement::kIsolationTimeout / 1min);
  }
  if (is_in<Minority, SuspectedMinority>()) {
    return make_error(ErrorCode::kSyncing,
                      "isolated: the ledger has reached many nodes of the section that this "
                      "node cannot reach; check its connection");
  }
  const auto* unconfirmed = std::get_if<Unconfirmed>(&state_);
  return make_error(ErrorCode::kSyncing,
                    "accepting no uploads until the ledger confirms that this node reaches "
                    "most of its section: {}",
                    unconfirmed != nullptr ? unconfirmed->ledger_error.message : kAskingReason);
}

bool AttestationState::may_activate(bool is_joiner) const {
  if (is_in<Minority>()) return !is_joiner && !is_minority_by_peers();
  return !is_in<Isolated, Checking>();
}

// The ledger may reach the absent nodes later, so no confirmation is final.
bool AttestationState::needs_ledger_counts() const {
  const auto* majority = std::get_if<Majority>(&state_);
  return majority == nullptr || !majority->section_size || requires_ledger() ||
         placement::is_mass_absence(section_.present_count, *majority->section_size);
}

bool AttestationState::is_minority_by_peers() const {
  return section_.expected_count > 0 && 2 * section_.holder_count <= section_.expected_count;
}

// Two sides of a partition cannot both keep over half of the holders.
bool AttestationState::has_lost_majority() const {
  return section_.lost_count > 0 && section_.holder_count <= section_.lost_count;
}

bool AttestationState::requires_ledger() const {
  return needs_confirmation_ || section_.has_absent_part ||
         is_minority(section_.holder_count, section_.absent_count) ||
         placement::is_mass_absence(section_.holder_count, section_.expected_count);
}

}  // namespace larkspur::replication
