#pragma once

#include <algorithm>
#include <cstddef>

#include "wire/ledger_log.pb.h"

// The one quorum rule: a majority of replicas that have forgotten nothing.
namespace larkspur::ledger_log {

constexpr size_t get_majority(size_t member_count) { return member_count / 2 + 1; }

// Counts distinct members of one replica set.
class Tally {
 public:
  explicit Tally(size_t member_count) : member_count_(member_count) {}

  void add_member(const wire::LogReplicaState& state) {
    ++count_;
    if (state.is_admitted()) return;
    ++restarted_count_;
    if (state.has_started_empty()) ++empty_count_;
  }

  // Returns whether the counted members include every committed entry and won term. All members
  // together suffice also without excludes_commit, since waiting can add nothing.
  bool is_quorum() const {
    return member_count_ > 0 && (has_intact_majority() || count_ == member_count_);
  }
  // Returns whether an entry that no counted member has cannot be committed.
  bool excludes_commit() const {
    return member_count_ - count_intact() < get_majority(member_count_);
  }
  bool has_intact_majority() const { return count_intact() >= get_majority(member_count_); }
  bool has_empty_majority() const { return empty_count_ >= get_majority(member_count_); }

 private:
  // An old disk cannot know that it is old, so one of the restarted members is assumed to have
  // one, besides those with empty disks.
  size_t count_intact() const {
    return count_ - empty_count_ - std::min<size_t>(restarted_count_ - empty_count_, 1);
  }

  size_t member_count_;
  size_t count_ = 0;
  size_t restarted_count_ = 0;
  size_t empty_count_ = 0;
};

}  // namespace larkspur::ledger_log
