#include "node/app/traffic_meter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/housekeeping.hpp"

namespace larkspur::node_app {
namespace {

// The value is the time of the count in Unix seconds and the count, as 8 bytes each.
constexpr const char* kValueName = "traffic";
constexpr size_t kCountSize = 2 * sizeof(uint64_t);
// A sequence of such values.
constexpr const char* kLeftMonthsName = "traffic-months";
constexpr size_t kMaxLeftMonthCount = 8;
constexpr Duration kMaxClockDrift = 24h;
constexpr Duration kUpdateInterval = 5s;
// The rates spend a surplus over this time. It covers both directions and a late update.
constexpr Duration kSpendingDuration = 4 * kUpdateInterval;
// What a crash can remove from the count, besides the traffic of kSpendingDuration.
constexpr uint64_t kMaxUnsavedBytes = 64 * kMiB;
// Providers also count headers, acknowledgements and retransmissions.
constexpr uint64_t kOverheadPercent = 10;
constexpr double kDownloadReserveShare = 0.5;
constexpr double kUploadReserveShare = 0.25;
// A rate of 0 would take the transport offline.
constexpr double kMinRate = 1024;

struct BillingMonth {
  bool contains(UnixTime time) const { return start <= time && time < end; }

  UnixTime start;
  UnixTime end;
};

BillingMonth find_billing_month(UnixTime time, unsigned reset_day) {
  using namespace std::chrono;
  const year_month_day date(floor<days>(time));
  year_month_day start = date.year() / date.month() / day(reset_day);
  if (date < start) start -= months(1);
  return {sys_days(start), sys_days(start + months(1))};
}

}  // namespace

Task<Result<std::vector<TrafficMeter::Count>>> TrafficMeter::load_counts(std::string name) {
  const Result<std::string> value = co_await state_.load_value(std::move(name));
  if (!value && value.error().code != ErrorCode::kNotFound && config_.monthly_traffic_limit) {
    co_return make_error(value.error().code,
                         "{}; monthly_traffic_limit needs this file, or delete it to count from 0",
                         value.error().message);
  }
  std::vector<Count> counts;
  for (size_t offset = 0; value && offset + kCountSize <= value->size(); offset += kCountSize) {
    const char* bytes = value->data() + offset;
    counts.push_back({UnixTime(std::chrono::seconds(decode_big_endian<uint64_t>(bytes))),
                      decode_big_endian<uint64_t>(bytes + sizeof(uint64_t))});
  }
  co_return counts;
}

Task<Result<>> TrafficMeter::save_counts(std::string name, const std::vector<Count>& counts) {
  std::string value;
  for (const Count& count : counts) {
    value += encode_big_endian(static_cast<uint64_t>(to_unix_seconds(count.time)));
    value += encode_big_endian(count.byte_count);
  }
  return state_.save_value(std::move(name), std::move(value));
}

Task<Result<>> TrafficMeter::start_metering() {
  CO_ASSIGN_OR_RETURN(left_months_, co_await load_counts(kLeftMonthsName));
  CO_ASSIGN_OR_RETURN(const auto counts, co_await load_counts(kValueName));
  if (!counts.empty()) {
    count_time_ = counts.front().time;
    used_bytes_ = counts.front().byte_count;
  }
  update_count();
  apply_rates();
  tasks_.spawn(run_updates());
  tasks_.spawn(run_saves());
  co_return {};
}

Task<Result<>> TrafficMeter::save_count() {
  update_count();
  const uint64_t saved_bytes = unsaved_bytes_;
  const std::vector<Count> current{{count_time_, used_bytes_}};
  if (!left_months_.empty())
    CO_RETURN_IF_ERROR(co_await save_counts(kLeftMonthsName, left_months_));
  CO_RETURN_IF_ERROR(co_await save_counts(kValueName, current));
  unsaved_bytes_ -= std::min(unsaved_bytes_, saved_bytes);
  co_return {};
}

bool TrafficMeter::is_pacing() const {
  return config_.monthly_traffic_limit && get_surplus(kDownloadReserveShare) < kGiB;
}

void TrafficMeter::change_month(UnixTime now) {
  const Count left{count_time_, used_bytes_};
  // A machine without a clock battery starts in the past, which must not reset the count.
  if (now > count_time_) used_bytes_ = 0;
  const BillingMonth month = find_billing_month(now, config_.traffic_reset_day);
  const auto known = std::ranges::find_if(
      left_months_, [&](const Count& count) { return month.contains(count.time); });
  if (known != left_months_.end()) {
    // A clock that was ahead leaves a count with a later time, or of a month that begins only now.
    const bool is_rollover = now > count_time_ && now - count_time_ <= kSpendingDuration;
    if (!is_rollover && known->time <= now + kMaxClockDrift) used_bytes_ = known->byte_count;
    left_months_.erase(known);
  }
  if (left.byte_count > 0) left_months_.push_back(left);
  if (left_months_.size() > kMaxLeftMonthCount) left_months_.erase(left_months_.begin());
}

void TrafficMeter::update_count() {
  const UnixTime now = loop_.get_unix_time();
  if (!find_billing_month(count_time_, config_.traffic_reset_day).contains(now)) change_month(now);
  count_time_ = now;
  const uint64_t previous_bytes = std::exchange(process_bytes_, hooks_.count_bytes());
  const uint64_t added_bytes = (process_bytes_ - previous_bytes) * (100 + kOverheadPercent) / 100;
  used_bytes_ += added_bytes;
  for (Count& count : left_months_) count.byte_count += added_bytes;
  unsaved_bytes_ += added_bytes;
}

double TrafficMeter::get_surplus(double reserve_share) const {
  const auto [start, end] = find_billing_month(count_time_, config_.traffic_reset_day);
  const double remaining_share = to_seconds(end - count_time_) / to_seconds(end - start);
  const auto limit = static_cast<double>(*config_.monthly_traffic_limit);
  return limit * (1 - reserve_share * remaining_share) - static_cast<double>(used_bytes_);
}

void TrafficMeter::apply_rates() {
  if (!config_.monthly_traffic_limit) return;
  const bool was_exhausted = std::exchange(is_exhausted_, get_surplus(0) <= 0);
  if (is_exhausted_ && !was_exhausted) spdlog::warn("{}", kTrafficExhaustedMessage);
  // A rate above 0 would not limit control messages.
  if (is_exhausted_) return hooks_.set_rates({});
  const Duration remaining_time = find_billing_month(count_time_, config_.traffic_reset_day).end -
                                  count_time_ + kSpendingDuration;
  // This also lasts if a lowered limit leaves less than the reserve.
  const double sustainable_rate = get_surplus(0) / to_seconds(remaining_time) / 4;
  const auto compute_rate = [&](double reserve_share, std::optional<uint64_t> setting) {
    const double surplus_rate = get_surplus(reserve_share) / to_seconds(kSpendingDuration);
    const auto rate = static_cast<uint64_t>(std::max({surplus_rate, sustainable_rate, kMinRate}));
    return std::min(rate, setting.value_or(rate));
  };
  hooks_.set_rates({compute_rate(kUploadReserveShare, config_.upload_limit),
                    compute_rate(kDownloadReserveShare, config_.download_limit)});
}

Task<> TrafficMeter::run_updates() {
  while (true) {
    co_await sleep_for(
        loop_, get_housekeeping_delay(
                   loop_, config_.monthly_traffic_limit ? kUpdateInterval : kSpendingDuration));
    update_count();
    apply_rates();
  }
}

// A stalled disk must not stop the updates, so this is a task of its own.
Task<> TrafficMeter::run_saves() {
  while (true) {
    co_await sleep_for(loop_, get_housekeeping_delay(loop_, kSpendingDuration));
    if (unsaved_bytes_ < kMaxUnsavedBytes) continue;
    const Result<> saved = co_await save_count();
    if (!saved) spdlog::warn("cannot save the traffic count: {}", saved.error().message);
  }
}

}  // namespace larkspur::node_app
