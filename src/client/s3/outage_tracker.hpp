#pragma once

#include "client/network_session/job.hpp"
#include "client/s3/failure.hpp"

namespace larkspur::s3 {

// Ends the writes that have waited for memory, a stream or the spool throughout an outage.
// Otherwise each would wait through it again when its turn comes.
class OutageTracker {
 public:
  explicit OutageTracker(Job& job)
      : loop_(job.get_loop()),
        retry_duration_(job.get_options().retry_duration.value_or(RetryPolicy::kDefaultDuration)) {}

  void record_saved_chunk() { progress_time_ = loop_.get_time(); }
  void record_failure(const Failure& failure) {
    if (!failure.cause || !is_temporary(*failure.cause)) return;
    failure_ = failure;
    failure_time_ = loop_.get_time();
  }

  // Returns the failure of another write if, since `start_time` and the last saved chunk, that one
  // has failed and JobOptions::retry_duration has passed.
  Outcome<> check_wait(TimePoint start_time) const {
    const TimePoint stall_time = std::max(start_time, progress_time_);
    if (failure_ && failure_time_ > stall_time && loop_.get_time() - stall_time >= retry_duration_)
      return std::unexpected(*failure_);
    return {};
  }
  // Acquires `count` permits, and then applies check_wait.
  Task<Outcome<Semaphore::Permit>> acquire_permit(Semaphore& semaphore, size_t count = 1) const {
    const TimePoint start_time = loop_.get_time();
    Semaphore::Permit permit = co_await semaphore.acquire(count);
    CO_RETURN_IF_ERROR(check_wait(start_time));
    co_return permit;
  }

 private:
  EventLoop& loop_;
  Duration retry_duration_;
  TimePoint progress_time_;
  std::optional<Failure> failure_;
  TimePoint failure_time_;
};

}  // namespace larkspur::s3
