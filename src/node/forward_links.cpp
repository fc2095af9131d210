#include "node/forward_links.hpp"

#include <algorithm>

namespace larkspur::node {
namespace {

constexpr size_t kSlotCount = 4;
constexpr size_t kStalledSlotCount = 1;
constexpr Duration kMinStallDuration = 3s;
constexpr Duration kFailureLifetime = 5min;

}  // namespace

ForwardLinks::Forward::Forward(ForwardLinks& links, const NodeId& receiver_id)
    : links_(links), receiver_id_(receiver_id), link_(links.open_link(receiver_id)) {
  ++link_.forward_count;
}

ForwardLinks::Forward::~Forward() {
  if (links_.is_stalled(receiver_id_)) link_.slots.set_capacity(kStalledSlotCount);
  slot_ = {};
  if (--link_.forward_count == 0 && is_successful_) links_.links_.erase(receiver_id_);
}

Task<> ForwardLinks::Forward::acquire_slot() {
  slot_ = co_await link_.slots.acquire();
  slot_time_ = links_.loop_.get_time();
}

void ForwardLinks::Forward::record_success() {
  is_successful_ = true;
  link_.progress_time = links_.loop_.get_time();
  link_.slots.set_capacity(kSlotCount);
  links_.success_time_ = link_.progress_time;
  if (is_typical_) links_.duration_.add_sample(link_.progress_time - *slot_time_);
}

bool ForwardLinks::Forward::is_stuck() const {
  return links_.is_stalled(receiver_id_) && (!slot_time_ || links_.is_overdue(*slot_time_));
}

bool ForwardLinks::is_stalled(const NodeId& receiver_id) const {
  const auto entry = links_.find(receiver_id);
  return entry != links_.end() && is_overdue(entry->second.progress_time);
}

std::optional<Duration> ForwardLinks::find_recent_duration() const {
  if (!success_time_ || loop_.get_time() - *success_time_ > 1h) return std::nullopt;
  return get_typical_duration();
}

ForwardLinks::Link& ForwardLinks::open_link(const NodeId& receiver_id) {
  const TimePoint now = loop_.get_time();
  std::erase_if(links_, [&](const auto& entry) {
    return entry.second.forward_count == 0 && now - entry.second.progress_time > kFailureLifetime;
  });
  return links_.try_emplace(receiver_id, Semaphore(loop_, kSlotCount), now).first->second;
}

bool ForwardLinks::is_overdue(TimePoint start_time) const {
  return loop_.get_time() - start_time > std::max(kMinStallDuration, 4 * get_typical_duration());
}

}  // namespace larkspur::node
