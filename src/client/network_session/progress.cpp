#include "client/network_session/progress.hpp"

namespace larkspur {
namespace {

constexpr Duration kRateWindow = 15s;
constexpr Duration kMaxUnexplainedDuration = 7s;

}  // namespace

std::optional<Duration> ProgressSnapshot::estimate_remaining_time() const {
  if (rate_per_s == 0 || total < completed) return std::nullopt;
  return from_seconds(std::min(static_cast<double>(total - completed) / rate_per_s, 1e9));
}

void Progress::start_phase(std::string phase, uint64_t total, ProgressUnit unit) {
  state_.phase = std::move(phase);
  state_.unit = unit;
  state_.total = total;
  state_.completed = 0;
  samples_ = {{loop_.get_time(), 0}};
  record_step();
}

ProgressSnapshot Progress::take_snapshot(const ProgressStatus& status) {
  if (std::exchange(state_.paid_amount, status.paid_amount) != status.paid_amount)
    change_time_ = loop_.get_time();
  ProgressSnapshot snapshot = state_;
  snapshot.rate_per_s = update_rate();
  std::optional<Error>& reason = snapshot.delay_reason;
  if (status.delay_reason) reason = status.delay_reason;
  if (!reason && loop_.get_time() - change_time_ >= kMaxUnexplainedDuration)
    reason = status.stall_reason;
  if (delay_cause_)
    reason = {reason ? reason->code : ErrorCode::kNetworkUnreachable, *delay_cause_};
  return snapshot;
}

double Progress::update_rate() {
  const TimePoint now = loop_.get_time();
  while (samples_.size() > 1 && now - samples_.front().time > kRateWindow) samples_.pop_front();
  const Sample oldest = samples_.front();
  samples_.push_back({now, state_.completed});
  return static_cast<double>(state_.completed - oldest.completed) /
         to_seconds(std::max<Duration>(now - oldest.time, 1ms));
}

}  // namespace larkspur
