#include "client/app/progress_reporter.hpp"

#include "common/cli/command_output.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

constexpr Duration kStallTimeout = 3s;

Duration get_interval(ProgressMode mode) {
  if (mode == ProgressMode::kTerminal) return 500ms;
  return mode == ProgressMode::kJson ? 1s : 2s;
}

std::string format_text(const ProgressSnapshot& snapshot, const Currency& currency) {
  const auto format_count = [&](uint64_t count) {
    return snapshot.unit == ProgressUnit::kBytes ? format_size(count)
                                                 : larkspur::format_count(count, "chunk");
  };
  std::string text = snapshot.phase;
  if (snapshot.total > 0 || snapshot.completed > 0) text += " " + format_count(snapshot.completed);
  if (snapshot.total > 0)
    text += fmt::format(" of {} ({}%)", format_count(snapshot.total),
                        100 * snapshot.completed / snapshot.total);
  if (snapshot.rate_per_s >= 1)
    text += fmt::format(", {}/s", format_count(static_cast<uint64_t>(snapshot.rate_per_s)));
  if (const auto time = snapshot.estimate_remaining_time())
    text += ", " + format_duration(*time) + " left";
  if (snapshot.paid_amount.value > 0)
    text += ", paid " + format_amount(snapshot.paid_amount, currency);
  if (snapshot.delay_reason) {
    text += "; waiting: " + escape_text(snapshot.delay_reason->message);
  } else if (snapshot.bottleneck) {
    text += fmt::format("; limited by {}", describe_bottleneck(*snapshot.bottleneck));
  }
  return text;
}

std::string format_event(const ProgressSnapshot& snapshot) {
  Json event = {{"phase", snapshot.phase},
                {"unit", snapshot.unit == ProgressUnit::kBytes ? "bytes" : "chunks"},
                {"completed", snapshot.completed},
                {"total", snapshot.total > 0 ? Json(snapshot.total) : Json()},
                {"rate_per_s", static_cast<uint64_t>(snapshot.rate_per_s)},
                {"remaining_s", nullptr},
                {"paid_amount", snapshot.paid_amount.value},
                {"bottleneck", nullptr},
                {"delay", nullptr}};
  if (snapshot.bottleneck) event["bottleneck"] = get_bottleneck_name(*snapshot.bottleneck);
  if (const auto time = snapshot.estimate_remaining_time()) event["remaining_s"] = *time / 1s;
  if (const auto& reason = snapshot.delay_reason) {
    event["delay"] = format_error(*reason);
  }
  return format_json(event);
}

}  // namespace

ProgressReporter::ProgressReporter(EventLoop& loop, ProgressMode mode) : mode_(mode), timer_(loop) {
  if (mode == ProgressMode::kNone) return;
  printer_.emplace(mode == ProgressMode::kTerminal, kStallTimeout);
  prepare_stall_line();
  schedule_report();
}

void ProgressReporter::set_job(Job* job) {
  job_ = job;
  if (job_ != nullptr) currency_ = job_->get_network().parameters.currency;
}

void ProgressReporter::clear_line() {
  if (printer_) printer_->clear_line();
}

void ProgressReporter::stop() {
  timer_.cancel();
  clear_line();
  printer_.reset();
}

void ProgressReporter::schedule_report() {
  timer_.schedule(get_interval(mode_), [this] {
    if (job_ == nullptr) return;
    snapshot_ = job_->sample_progress();
    printer_->print_line(format_line(snapshot_));
    prepare_stall_line();
    schedule_report();
  });
}

void ProgressReporter::prepare_stall_line() {
  ProgressSnapshot snapshot = snapshot_;
  snapshot.rate_per_s = 0;
  snapshot.delay_reason = {ErrorCode::kTimeout,
                           "this machine's disk or processor is not keeping up"};
  printer_->set_stall_line(format_line(snapshot));
}

std::string ProgressReporter::format_line(const ProgressSnapshot& snapshot) const {
  return mode_ == ProgressMode::kJson ? format_event(snapshot) : format_text(snapshot, currency_);
}

}  // namespace larkspur::client_app
