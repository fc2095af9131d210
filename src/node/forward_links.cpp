#include "node/forward_links.hpp"

#include "core/async.hpp"

namespace larkspur::node {
namespace {

constexpr size_t kSlotCount = 4;
constexpr Duration kStallTimeout = 3s;
constexpr Duration kFailureLifetime = 5min;

}  // namespace

ForwardLinks::Forward::Forward(ForwardLinks& links, const NodeId& receiver_id)
    : links_(links), receiver_id_(receiver_id) {
  const TimePoint expiry_time = links_.loop_.get_time() - kFailureLifetime;
  std::erase_if(links_.links_, [&](const auto& entry) {
    return entry.second.forward_count == 0 && entry.second.progress_time < expiry_time;
  });
  ++links_.links_.try_emplace(receiver_id_, links_.loop_).first->second.forward_count;
}

ForwardLinks::Forward::~Forward() {
  Link& link = links_.links_.at(receiver_id_);
  if (has_slot_) {
    --link.used_slot_count;
    link.slot_released.notify_all();
  }
  if (--link.forward_count == 0 && is_successful_) links_.links_.erase(receiver_id_);
}

Task<bool> ForwardLinks::Forward::acquire_slot(Duration timeout) {
  if (has_slot_) co_return true;
  // The link is not erased while this forward is counted in it.
  Link& link = links_.links_.at(receiver_id_);
  has_slot_ = co_await wait_until(links_.loop_, link.slot_released, timeout,
                                  [&] { return link.used_slot_count < kSlotCount; });
  if (has_slot_) ++link.used_slot_count;
  co_return has_slot_;
}

void ForwardLinks::Forward::record_success() {
  is_successful_ = true;
  links_.links_.at(receiver_id_).progress_time = links_.loop_.get_time();
}

bool ForwardLinks::is_stalled(const NodeId& receiver_id) const {
  const auto entry = links_.find(receiver_id);
  return entry != links_.end() && loop_.get_time() - entry->second.progress_time > kStallTimeout;
}

}  // namespace larkspur::node
