#pragma once

#include <list>
#include <optional>

#include "common/core/event_loop.hpp"
#include "common/core/result.hpp"

namespace larkspur::chunk_transfer {

// Records why operations are delayed, and when one last succeeded.
class DelayLog {
  struct Delay {
    TimePoint start_time;
    Error reason;
  };

 public:
  // A delay that lasts as long as this object.
  class Entry {
   public:
    Entry(DelayLog& log, Error reason)
        : log_(log),
          delay_(log.delays_.emplace(log.delays_.end(), log.loop_.get_time(), std::move(reason))) {}
    Entry(const Entry&) = delete;
    ~Entry() { log_.delays_.erase(delay_); }

    void set_reason(Error reason) { delay_->reason = std::move(reason); }
    TimePoint get_start_time() const { return delay_->start_time; }

   private:
    DelayLog& log_;
    std::list<Delay>::iterator delay_;
  };

  explicit DelayLog(EventLoop& loop) : loop_(loop) {}

  // Returns the reason of the oldest delay, unless that is short or other operations succeed.
  std::optional<Error> get_reason() const {
    constexpr Duration kMinReportedDelay = 3s;
    if (delays_.empty()) return std::nullopt;
    const TimePoint start_time =
        std::max(delays_.front().start_time, progress_time_.value_or(TimePoint::min()));
    if (get_time() - start_time < kMinReportedDelay) return std::nullopt;
    return delays_.front().reason;
  }

  TimePoint get_time() const { return loop_.get_time(); }
  void record_progress() { progress_time_ = loop_.get_time(); }
  bool has_recent_progress() const {
    return get_time() - progress_time_.value_or(start_time_) < 7s;
  }
  std::optional<TimePoint> get_progress_time() const { return progress_time_; }

 private:
  EventLoop& loop_;
  TimePoint start_time_ = loop_.get_time();
  std::list<Delay> delays_;
  std::optional<TimePoint> progress_time_;
};

}  // namespace larkspur::chunk_transfer
