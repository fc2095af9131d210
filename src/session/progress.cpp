#include "session/progress.hpp"

#include "apps/cli/command_output.hpp"
#include "core/units.hpp"
#include "core/utf8.hpp"

namespace larkspur {
namespace {

constexpr Duration kRateWindow = 15s;
constexpr Duration kStallTimeout = 3s;
constexpr Duration kMaxUnexplainedDuration = 7s;

Duration get_interval(ProgressMode mode) {
  if (mode == ProgressMode::kTerminal) return 500ms;
  return mode == ProgressMode::kJson ? 1s : 2s;
}

}  // namespace

Progress::Progress(EventLoop& loop, ProgressMode mode) : loop_(loop), mode_(mode), timer_(loop) {
  start_phase("connecting");
  if (mode == ProgressMode::kNone) return;
  printer_.emplace(mode == ProgressMode::kTerminal, kStallTimeout);
  prepare_stall_line({});
  schedule_report();
}

void Progress::start_phase(std::string phase, uint64_t total, ProgressUnit unit) {
  phase_ = std::move(phase);
  unit_ = unit;
  record_step();
  total_ = total;
  completed_ = 0;
  samples_ = {{loop_.get_time(), 0}};
}

void Progress::clear_line() {
  if (printer_) printer_->clear_line();
}

void Progress::stop() {
  timer_.cancel();
  clear_line();
  printer_.reset();
}

void Progress::schedule_report() {
  timer_.schedule(get_interval(mode_), [this] {
    print_report();
    schedule_report();
  });
}

void Progress::print_report() {
  const double rate = update_rate();
  ProgressStatus status = get_status_();
  if (!status.delay_reason) status.delay_reason = delay_reason_;
  if (std::exchange(shown_amount_, status.paid_amount) != status.paid_amount)
    change_time_ = loop_.get_time();
  if (!status.delay_reason && loop_.get_time() - change_time_ >= kMaxUnexplainedDuration)
    status.delay_reason = status.stall_reason;
  if (delay_cause_) {
    status.delay_reason = {
        status.delay_reason ? status.delay_reason->code : ErrorCode::kNetworkUnreachable,
        *delay_cause_};
  }
  printer_->print_line(format_line(rate, status));
  prepare_stall_line(std::move(status));
}

void Progress::prepare_stall_line(ProgressStatus status) {
  status.delay_reason = {ErrorCode::kTimeout, "this machine's disk or processor is not keeping up"};
  printer_->set_stall_line(format_line(0, status));
}

std::string Progress::format_line(double rate, const ProgressStatus& status) const {
  return mode_ == ProgressMode::kJson ? format_event(rate, status) : format_text(rate, status);
}

double Progress::update_rate() {
  const TimePoint now = loop_.get_time();
  while (samples_.size() > 1 && now - samples_.front().time > kRateWindow) samples_.pop_front();
  const Sample oldest = samples_.front();
  samples_.push_back({now, completed_});
  return static_cast<double>(completed_ - oldest.completed) /
         to_seconds(std::max<Duration>(now - oldest.time, 1ms));
}

std::optional<Duration> Progress::estimate_remaining_time(double rate) const {
  if (rate == 0 || total_ < completed_) return std::nullopt;
  return from_seconds(std::min(static_cast<double>(total_ - completed_) / rate, 1e9));
}

std::string Progress::format_text(double rate, const ProgressStatus& status) const {
  const auto format_count = [this](uint64_t count) {
    return unit_ == ProgressUnit::kBytes ? format_size(count)
                                         : larkspur::format_count(count, "chunk");
  };
  std::string text = phase_;
  if (total_ > 0 || completed_ > 0) text += " " + format_count(completed_);
  if (total_ > 0)
    text += fmt::format(" of {} ({}%)", format_count(total_), 100 * completed_ / total_);
  if (rate >= 1) text += fmt::format(", {}/s", format_count(static_cast<uint64_t>(rate)));
  if (const auto time = estimate_remaining_time(rate))
    text += ", " + format_duration(*time) + " left";
  if (status.paid_amount.value > 0)
    text += ", paid " + format_amount(status.paid_amount, currency_);
  if (status.delay_reason) text += "; waiting: " + escape_text(status.delay_reason->message);
  return text;
}

std::string Progress::format_event(double rate, const ProgressStatus& status) const {
  Json event = {{"phase", phase_},
                {"unit", unit_ == ProgressUnit::kBytes ? "bytes" : "chunks"},
                {"completed", completed_},
                {"total", total_ > 0 ? Json(total_) : Json()},
                {"rate_per_s", static_cast<uint64_t>(rate)},
                {"remaining_s", nullptr},
                {"paid_amount", status.paid_amount.value},
                {"delay", nullptr}};
  if (const auto time = estimate_remaining_time(rate)) event["remaining_s"] = *time / 1s;
  if (const auto& reason = status.delay_reason) {
    event["delay"] = format_error(*reason);
  }
  return format_json(event);
}

}  // namespace larkspur
