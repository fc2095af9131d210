#include "node/membership/position_announcer.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kMinSiblingCountPerDial = 8;
constexpr size_t kWindowSize = 128;

Task<> count_call(Task<> call, size_t& pending_count, Condition& answered) {
  co_await call;
  --pending_count;
  answered.notify_all();
}

}  // namespace

// The answers to a burst would keep a node that lacks CPU time from serving its monitors.
Task<> call_siblings(const LocalView& view, std::vector<RecordPtr> siblings,
                     std::function<Task<>(RecordPtr)> call) {
  std::ranges::shuffle(siblings, view.context.random);
  Condition answered(view.context.loop);
  size_t pending_count = 0;
  TaskScope calls(view.context.loop);
  for (RecordPtr& sibling : siblings) {
    if (pending_count >= (view.health.is_overloaded() ? kWindowSize / 8 : kWindowSize))
      co_await answered.wait_for(kRedialDelay);
    ++pending_count;
    calls.spawn(count_call(call(std::move(sibling)), pending_count, answered));
  }
  co_await calls.wait_for_all();
}

bool PositionAnnouncer::announce_record() {
  const RecordPtr record = view_.get_own_record();
  const RecordPtr previous = std::exchange(previous_record_, record);
  // Siblings pass on no record of a joining node that they have yet to admit.
  if (previous->has_positions() && record->has_positions() && !record->has_active_positions() &&
      !dht::has_same_route(*previous, *record))
    scope_.spawn(ping_siblings(dht::copy_records(view_.table.get_siblings())));
  if (!changes_only_positions(*previous, *record) || !view_.has_complete_view() ||
      scope_.get_task_count() > 0)
    return false;
  const auto siblings = view_.table.get_siblings();
  const auto needs_dial = [&](const RecordPtr& sibling) {
    return (!record->is_relayed() || !sibling->is_relayed()) &&
           !view_.context.transport.is_connected(sibling->key);
  };
  if (std::ranges::count_if(siblings, needs_dial) * kMinSiblingCountPerDial > siblings.size())
    return false;
  // Only overload explains why a sibling is still pending. Otherwise this node may be unable to
  // reach it.
  std::vector<RecordPtr> receivers = view_.list_pending_siblings();
  if ((!receivers.empty() && !view_.health.is_near_overload()) ||
      !view_.evicted_peers.list_returning_peers(view_.get_time()).empty())
    return false;
  std::erase_if(receivers, needs_dial);
  std::ranges::copy(siblings, std::back_inserter(receivers));
  scope_.spawn(ping_siblings(std::move(receivers)));
  return true;
}

Task<> PositionAnnouncer::ping_siblings(std::vector<RecordPtr> siblings) {
  return call_siblings(view_, std::move(siblings),
                       std::bind_front(&PositionAnnouncer::ping_sibling, this));
}

Task<> PositionAnnouncer::ping_sibling(RecordPtr sibling) {
  std::ignore = co_await pinger_.ping_node(std::move(sibling), {.use_fresh_connection = false});
}

}  // namespace larkspur::membership
