#include "node/replication/section_tracker.hpp"

#include <algorithm>

#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

// A view costs CPU in proportion to its nodes, so the least time between two grows with them.
constexpr Duration kViewIntervalPerNode = 3ms;

constexpr Duration kAbsenceSaveInterval = 15min;

// An absence is saved again only once it has doubled, has grown by kAbsenceSaveInterval, or no
// longer counts toward isolation.
bool is_same_presence(placement::RememberedNode left, const placement::RememberedNode& right) {
  const bool are_both_absent = left.absence_duration > 0s && right.absence_duration > 0s;
  const bool has_expired = left.absence_duration >= placement::kIsolationTimeout &&
                           right.absence_duration < placement::kIsolationTimeout;
  if (are_both_absent && !has_expired &&
      left.absence_duration <
          right.absence_duration + std::min(right.absence_duration, kAbsenceSaveInterval)) {
    left.absence_duration = right.absence_duration;
  }
  return left == right;
}

}  // namespace

SectionTracker::SectionTracker(ReplicationContext context, ChunkStore& store,
                               PersistentState& state, SavedSlots& saved_slots)
    : context_(context),
      state_(state),
      saved_slots_(saved_slots),
      index_(store),
      update_needed_(context.loop),
      update_finished_(context.loop),
      tasks_(context.loop) {
  context_.membership.add_change_listener([this] {
    has_table_changed_ = true;
    update_needed_.notify_all();
  });
  tasks_.spawn(run_updates());
}

Task<Result<>> SectionTracker::update_index() {
  const uint64_t update_count = started_update_count_ + 1;
  is_update_requested_ = true;
  update_needed_.notify_all();
  while (finished_update_count_ < update_count) co_await update_finished_.wait();
  co_return update_result_;
}

void SectionTracker::announce_address(const ChunkAddress& address) {
  index_.announce_address(address);
}

Task<> SectionTracker::run_updates() {
  co_await state_.wait_until_loaded();
  history_.restore_nodes(state_.get_values().nodes);
  // Ranking the store would be wasted before the node knows whether it takes positions.
  while (context_.membership.get_own_record()->state == NodeState::kProbing)
    co_await update_needed_.wait();
  while (true) {
    co_await saved_slots_.restore_if_due(index_);
    is_update_requested_ = false;
    ++started_update_count_;
    if (context_.get_time() >= get_next_view_time()) update_view();
    if (context_.get_time() >= save_time_ + kAbsenceSaveInterval) save_nodes();
    std::set<uint64_t> gaining_peers;
    update_result_ = co_await index_.update_slots(history_.get_view(), gaining_peers);
    for (const placement::ViewChange change(std::exchange(view_, history_.get_view()),
                                            history_.get_view());
         const Listener& listener : listeners_)
      listener(change, gaining_peers);
    saved_slots_.save_if_due(index_);
    ++finished_update_count_;
    update_finished_.notify_all();

    co_await sleep_for(context_.loop, kBatchDelay);
    while (!is_update_requested_ && context_.get_time() < get_next_view_time()) {
      co_await update_needed_.wait_for(
          std::min<Duration>(get_next_view_time() - context_.get_time(), placement::kMaxAbsence));
    }
  }
}

TimePoint SectionTracker::get_next_view_time() const {
  if (context_.membership.get_own_record()->sequence != own_sequence_ ||
      history_.get_view()->parameters.extra_standby_count !=
          context_.get_parameters().extra_standby_count)
    return view_time_;
  if (!has_table_changed_ && is_view_complete_ == context_.membership.has_complete_view())
    return history_.get_expiry_time();
  return view_time_ + kViewIntervalPerNode * std::ssize(view_->nodes);
}

void SectionTracker::update_view() {
  Membership& membership = context_.membership;
  has_table_changed_ = false;
  is_view_complete_ = membership.has_complete_view();
  view_time_ = context_.get_time();
  own_sequence_ = membership.get_own_record()->sequence;
  std::vector<RecordPtr> peers = membership.list_peers();
  std::ranges::move(membership.list_undialable_callers(), std::back_inserter(peers));
  history_.update_view(view_time_, membership.get_own_record(), std::move(peers),
                       membership.get_known_range(), context_.get_parameters(),
                       membership.list_suspended(), membership.list_withdrawn());
  save_nodes();
}

void SectionTracker::save_nodes() {
  save_time_ = context_.get_time();
  std::vector<placement::RememberedNode> nodes = history_.list_remembered_nodes(save_time_);
  if (!std::ranges::equal(nodes, state_.get_values().nodes, is_same_presence)) {
    state_.change_values().nodes = std::move(nodes);
  }
}

}  // namespace larkspur::replication
