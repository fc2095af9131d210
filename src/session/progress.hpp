#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "archive/chunk_io.hpp"
#include "core/event_loop.hpp"
#include "protocol/currency.hpp"
#include "session/progress_printer.hpp"

namespace larkspur {

enum class ProgressMode { kNone, kTerminal, kLines, kJson };
enum class ProgressUnit { kBytes, kChunks };

struct ProgressStatus {
  Amount paid_amount;
  std::optional<Error> delay_reason;
  // Is shown once the line has not changed for seconds. Parity and manifests do not advance it.
  std::optional<Error> stall_reason{};
};

// Prints the state of a command on stderr at a fixed interval. A quick command prints nothing.
class Progress {
 public:
  Progress(EventLoop& loop, ProgressMode mode);

  // `get_status` is called on the loop, for each report.
  void set_status_source(std::function<ProgressStatus()> get_status) {
    get_status_ = std::move(get_status);
  }

  void set_currency(Currency currency) { currency_ = std::move(currency); }

  // `phase` is one word, such as "saving". A `total` of zero means unknown.
  void start_phase(std::string phase, uint64_t total = 0, ProgressUnit unit = ProgressUnit::kBytes);
  void add_completed(uint64_t count) {
    completed_ += count;
    record_step();
  }
  // Grows with each phase and each completed unit.
  uint64_t get_step_count() const { return step_count_; }
  uint64_t get_completed() const { return completed_; }
  ProgressCallback get_callback() {
    return [this](uint64_t count) { add_completed(count); };
  }
  // Is shown unless the status has a reason of its own.
  void set_delay_reason(std::optional<Error> reason) { delay_reason_ = std::move(reason); }
  bool is_delayed() const {
    return phase_ == "connecting" || delay_reason_ || get_status_().delay_reason;
  }
  // Is shown instead of the message of any other reason, until the next step.
  void set_delay_cause(std::optional<std::string> cause) { delay_cause_ = std::move(cause); }

  // Removes the line from a terminal, so that other output can follow.
  void clear_line();
  void stop();

 private:
  struct Sample {
    TimePoint time;
    uint64_t completed = 0;
  };

  void record_step() {
    ++step_count_;
    change_time_ = loop_.get_time();
    delay_cause_.reset();
  }
  void schedule_report();
  void print_report();
  // Returns the units per second over the last seconds.
  double update_rate();
  std::optional<Duration> estimate_remaining_time(double rate) const;
  // Tells the printer what to show if the next report is late.
  void prepare_stall_line(ProgressStatus status);
  std::string format_line(double rate, const ProgressStatus& status) const;
  std::string format_text(double rate, const ProgressStatus& status) const;
  std::string format_event(double rate, const ProgressStatus& status) const;

  EventLoop& loop_;
  ProgressMode mode_;
  std::function<ProgressStatus()> get_status_ = [] { return ProgressStatus(); };
  Currency currency_;
  std::string phase_;
  ProgressUnit unit_ = ProgressUnit::kBytes;
  uint64_t total_ = 0;
  uint64_t completed_ = 0;
  uint64_t step_count_ = 0;
  Amount shown_amount_;
  TimePoint change_time_;
  std::deque<Sample> samples_;
  std::optional<Error> delay_reason_;
  std::optional<std::string> delay_cause_;
  std::optional<ProgressPrinter> printer_;
  Timer timer_;
};

}  // namespace larkspur
