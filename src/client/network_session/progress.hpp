#pragma once

#include <deque>
#include <optional>
#include <string>

#include "client/archive/chunk_io.hpp"
#include "client/chunk_transfer/transfer_report.hpp"
#include "common/core/event_loop.hpp"
#include "common/protocol/currency.hpp"

namespace larkspur {

enum class ProgressUnit { kBytes, kChunks };

struct ProgressStatus {
  Amount paid_amount;
  std::optional<Error> delay_reason;
  // Applies once nothing has advanced for seconds. Parity and manifests advance no counter.
  std::optional<Error> stall_reason{};
};

// The state of a job, for display.
struct ProgressSnapshot {
  std::string phase = "connecting";
  ProgressUnit unit = ProgressUnit::kBytes;
  uint64_t completed = 0;
  uint64_t total = 0;     // Zero means unknown.
  double rate_per_s = 0;  // Over the last seconds.
  Amount paid_amount{};
  std::optional<Error> delay_reason{};
  std::optional<Bottleneck> bottleneck{};  // Absent while no chunk is pending.

  std::optional<Duration> estimate_remaining_time() const;
};

// Counts the work of one job.
class Progress {
 public:
  explicit Progress(EventLoop& loop) : loop_(loop) { start_phase(ProgressSnapshot().phase); }

  // `phase` is one word, such as "saving". A `total` of zero means unknown.
  void start_phase(std::string phase, uint64_t total = 0, ProgressUnit unit = ProgressUnit::kBytes);
  void add_completed(uint64_t count) {
    state_.completed += count;
    if (count > 0) record_step();
  }
  // Grows with each phase and each completed unit.
  uint64_t get_step_count() const { return step_count_; }
  uint64_t get_completed() const { return state_.completed; }
  ProgressCallback get_callback() {
    return [this](uint64_t count) { add_completed(count); };
  }
  // Applies unless the status has a reason of its own.
  void set_delay_reason(std::optional<Error> reason) { state_.delay_reason = std::move(reason); }
  bool is_delayed() const { return state_.phase == "connecting" || state_.delay_reason; }
  // Replaces the message of any other reason, until the next step.
  void set_delay_cause(std::optional<std::string> cause) { delay_cause_ = std::move(cause); }

  // The rate is measured between the calls.
  ProgressSnapshot take_snapshot(const ProgressStatus& status);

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
  double update_rate();

  EventLoop& loop_;
  ProgressSnapshot state_;
  uint64_t step_count_ = 0;
  TimePoint change_time_;
  std::deque<Sample> samples_;
  std::optional<std::string> delay_cause_;
};

}  // namespace larkspur
