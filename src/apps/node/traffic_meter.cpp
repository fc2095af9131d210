#include "apps/node/traffic_meter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace larkspur::node_app {
namespace {

// The value is the time of the count in Unix seconds and the count, as 8 bytes each.
constexpr const char* kValueName = "traffic";
constexpr Duration kUpdateInterval = 5s;
// The rates spend a surplus over this time. It covers both directions and a late update.
constexpr Duration kSpendingDuration = 4 * kUpdateInterval;
// What a crash can remove from the count, besides the traffic of kSpendingDuration.
constexpr uint64_t kMaxUnsavedBytes = 64 * kMiB;
// Providers also count headers, acknowledgements and retransmissions.
constexpr uint64_t kOverheadPercent = 10;
constexpr double kDownloadReserveShare = 0.5;
constexpr double kUploadReserveShare = 0.25;
// The transport needs a rate above zero.
constexpr double kMinRate = 1024;

struct BillingMonth {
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

Task<> TrafficMeter::start_metering() {
  const std::string value = (co_await state_.load_value(kValueName)).value_or("");
  if (value.size() == 2 * sizeof(uint64_t)) {
    count_time_ = UnixTime(std::chrono::seconds(decode_big_endian<uint64_t>(value.data())));
    used_bytes_ = decode_big_endian<uint64_t>(&value[sizeof(uint64_t)]);
  }
  update_count();
  apply_rates();
  tasks_.spawn(run_updates());
  tasks_.spawn(run_saves());
}

Task<Result<>> TrafficMeter::save_count() {
  update_count();
  unsaved_bytes_ = 0;
  const auto time_s = static_cast<uint64_t>(to_unix_seconds(count_time_));
  return state_.save_value(kValueName, encode_big_endian(time_s) + encode_big_endian(used_bytes_));
}

bool TrafficMeter::is_pacing() const {
  return config_.monthly_traffic_limit && get_surplus(kDownloadReserveShare) < kGiB;
}

void TrafficMeter::update_count() {
  // A machine without a clock battery starts in the past, which must not reset the count. A count
  // from a clock that was far ahead would never be reset, so its time yields after an hour of
  // uptime.
  const UnixTime now = loop_.get_unix_time();
  if (now >= find_billing_month(count_time_, config_.traffic_reset_day).end) used_bytes_ = 0;
  count_time_ = loop_.get_time() - start_time_ < 1h ? std::max(count_time_, now) : now;
  const uint64_t previous_bytes = std::exchange(process_bytes_, hooks_.count_bytes());
  const uint64_t added_bytes = (process_bytes_ - previous_bytes) * (100 + kOverheadPercent) / 100;
  used_bytes_ += added_bytes;
  unsaved_bytes_ += added_bytes;
}

double TrafficMeter::get_surplus(double reserve_share) const {
  const auto [start, end] = find_billing_month(count_time_, config_.traffic_reset_day);
  const double remaining_share = to_seconds(end - count_time_) / to_seconds(end - start);
  const auto limit = static_cast<double>(*config_.monthly_traffic_limit);
  return limit * (1 - reserve_share * remaining_share) - static_cast<double>(used_bytes_);
}

void TrafficMeter::apply_rates() const {
  if (!config_.monthly_traffic_limit) return;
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
    co_await sleep_for(loop_, kUpdateInterval);
    update_count();
    apply_rates();
  }
}

// A stalled disk must not stop the updates, so this is a task of its own.
Task<> TrafficMeter::run_saves() {
  while (true) {
    co_await sleep_for(loop_, kSpendingDuration);
    if (unsaved_bytes_ < kMaxUnsavedBytes) continue;
    const Result<> saved = co_await save_count();
    if (!saved) spdlog::warn("cannot save the traffic count: {}", saved.error().message);
  }
}

}  // namespace larkspur::node_app
