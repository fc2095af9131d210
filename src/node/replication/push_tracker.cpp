#include "node/replication/push_tracker.hpp"

#include <algorithm>

#include "node/replication/timing.hpp"

namespace larkspur::replication {
namespace {

constexpr Duration kMinSlowDuration = 10s;
constexpr int kSlowFactor = 4;
// Beyond this, a target's totals are halved.
constexpr uint64_t kMaxTotalBytes = 4 * kMiB;
// Further copies wait for this multiple of the median push. So a slow uplink sends each chunk once,
// and a fast one does not wait, even if the first target is slow.
constexpr int kPropagationFactor = 8;

}  // namespace

PushTracker::Push::Push(PushTracker& tracker, const NodeId& target, const ChunkAddress& address,
                        uint64_t byte_count)
    : tracker_(tracker),
      entry_(tracker.running_pushes_.emplace(target, this)),
      address_(address),
      byte_count_(byte_count),
      start_time_(tracker.loop_.get_time()),
      is_first_copy_(!tracker.has_first_copy(address)) {
  if (is_first_copy_) tracker_.first_copies_[address_] = {start_time_, byte_count_};
}

// The time of a cancelled push counts too, so that the next batch does not wait for its target.
PushTracker::Push::~Push() {
  tracker_.record_push(entry_->first,
                       {tracker_.loop_.get_time() - start_time_, is_stored_ ? byte_count_ : 0});
  tracker_.running_pushes_.erase(entry_);
  if (is_first_copy_ && !is_stored_) tracker_.first_copies_.erase(address_);
}

bool PushTracker::is_slow(const NodeId& target) const {
  Totals totals = totals_.contains(target) ? totals_.at(target) : Totals{};
  for (auto [entry, end] = running_pushes_.equal_range(target); entry != end; ++entry) {
    totals.duration += loop_.get_time() - entry->second->start_time_;
    totals.byte_count += entry->second->byte_count_;
  }
  return totals.duration >= kMinSlowDuration && median_seconds_per_byte_ &&
         totals.get_seconds_per_byte() > kSlowFactor * *median_seconds_per_byte_;
}

bool PushTracker::has_first_copy(const ChunkAddress& address) const {
  const auto copy = first_copies_.find(address);
  return copy != first_copies_.end() &&
         loop_.get_time() - copy->second.start_time < kRepairDeadline;
}

bool PushTracker::is_propagating(const ChunkAddress& address) const {
  const auto copy = first_copies_.find(address);
  if (copy == first_copies_.end()) return false;
  const auto byte_count = static_cast<double>(copy->second.byte_count);
  const double delay_s = median_seconds_per_byte_
                             ? kPropagationFactor * *median_seconds_per_byte_ * byte_count
                             : to_seconds(kForwardingDelay);
  return to_seconds(loop_.get_time() - copy->second.start_time) <
         std::min(delay_s, to_seconds(kMaxForwardingDelay));
}

void PushTracker::record_push(const NodeId& target, Totals push) {
  Totals& totals = totals_[target];
  totals = {totals.duration + push.duration, totals.byte_count + push.byte_count};
  if (totals.byte_count > kMaxTotalBytes) totals = {totals.duration / 2, totals.byte_count / 2};
  std::vector<double> values;
  for (const auto& [id, other] : totals_) {
    if (other.byte_count > 0) values.push_back(other.get_seconds_per_byte());
  }
  if (!values.empty()) {
    const auto median = values.begin() + (std::ssize(values) - 1) / 2;
    std::ranges::nth_element(values, median);
    median_seconds_per_byte_ = *median;
  }
  if (loop_.get_time() < cleanup_time_) return;
  cleanup_time_ = loop_.get_time() + kRetryInterval;
  std::erase_if(first_copies_, [&](const auto& copy) { return !has_first_copy(copy.first); });
}

}  // namespace larkspur::replication
