#include "replication/source_tracker.hpp"

#include <algorithm>
#include <array>

namespace larkspur::replication {
namespace {

constexpr std::array<Duration, 4> kSuspensionDurations{4s, 15s, 45s, 120s};
constexpr int kMaxTransferCount = 4;
constexpr int kMaxRefusalCount = 3;
constexpr Duration kMaxBusyDuration = 15s;
constexpr Duration kMinRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kIdleTimeout = 5min;

}  // namespace

bool SourceTracker::is_suspended(const NodeId& id) const {
  const auto source = sources_.find(id);
  return source != sources_.end() && context_.get_time() < source->second.suspension_end;
}

std::optional<Duration> SourceTracker::get_transfer_cost(const NodeId& id) const {
  const auto entry = sources_.find(id);
  if (entry == sources_.end()) return 0s;
  const Source& source = entry->second;
  const bool is_proven = source.mean_duration && !source.busy_start;
  if (context_.get_time() < std::max(source.suspension_end, source.retry_time) ||
      source.transfer_count >= (is_proven ? kMaxTransferCount : 1)) {
    return std::nullopt;
  }
  return source.mean_duration.value_or(0s) * (source.transfer_count + 1);
}

void SourceTracker::record_success(const NodeId& id, Duration duration) {
  Source& source = get_source(id);
  source.mean_duration = (source.mean_duration.value_or(duration) + duration) / 2;
  source.busy_start.reset();
  source.refusal_count = 0;
  source.suspension_count = 0;
}

void SourceTracker::record_busy(const NodeId& id, Duration retry_delay, bool has_alternative) {
  Source& source = get_source(id);
  const TimePoint now = context_.get_time();
  source.retry_time =
      now + context_.random.add_jitter(std::clamp(retry_delay, kMinRetryDelay, kMaxRetryDelay));
  if (!source.busy_start) source.busy_start = now;
  if (!has_alternative && now - *source.busy_start > kMaxBusyDuration) suspend_source(id);
}

void SourceTracker::record_refusal(const NodeId& id) {
  if (++get_source(id).refusal_count >= kMaxRefusalCount) suspend_source(id);
}

void SourceTracker::record_failure(const NodeId& id, const Error& error) {
  suspend_source(id);
  // A peer that has accepted the connection is more often slow than dead, and routing's dials
  // would slow it further. If it is hung, its heartbeats show that.
  const bool is_silent =
      (error.code == ErrorCode::kTimeout && error.timeout_phase == CallPhase::kConnect) ||
      error.code == ErrorCode::kConnectionFailed || error.code == ErrorCode::kWrongPeer;
  if (is_silent && !error.is_answer) context_.membership.report_failure(id);
}

void SourceTracker::remove_idle_sources() {
  std::erase_if(sources_, [now = context_.get_time()](const auto& entry) {
    return entry.second.transfer_count == 0 && now - entry.second.update_time > kIdleTimeout;
  });
}

SourceTracker::Source& SourceTracker::get_source(const NodeId& id) {
  Source& source = sources_[id];
  source.update_time = context_.get_time();
  return source;
}

void SourceTracker::suspend_source(const NodeId& id) {
  if (is_suspended(id)) return;  // Concurrent requests that fail together count once.
  Source& source = get_source(id);
  const size_t index = std::min<size_t>(source.suspension_count++, kSuspensionDurations.size() - 1);
  source.suspension_end = context_.get_time() + kSuspensionDurations.at(index);
  source.mean_duration.reset();
  source.refusal_count = 0;
}

}  // namespace larkspur::replication
