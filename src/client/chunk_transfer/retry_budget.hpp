#pragma once

#include "client/chunk_transfer/delay_log.hpp"
#include "common/core/backoff.hpp"

namespace larkspur::chunk_transfer {

// Replaces the code of a node's or the transport's error by one that Client documents.
Error to_client_error(Error error);

// The backoff and the deadline of one chunk's retries. It does no I/O.
class RetryBudget {
 public:
  RetryBudget(DelayLog& delays, Random& random, Duration budget)
      : delays_(delays), random_(random), budget_(budget) {}

  // Returns the delay before the next attempt, or to_client_error(error) once the budget is spent.
  Result<Duration> record_failure(Error error);
  // Restores the whole budget, after the chunk has made progress.
  void reset();

  int get_retry_count() const { return retry_count_; }
  // Returns the time since the first error.
  Duration get_elapsed_time() const;
  // Doubles `timeout` with each of the first retries, so that a slow link cannot fail them all.
  Duration scale_timeout(Duration timeout) const;

 private:
  TimePoint compute_deadline(ErrorCode code) const;

  DelayLog& delays_;
  Random& random_;
  Duration budget_;
  TimePoint reset_time_ = delays_.get_time();
  Backoff backoff_{20ms, 2560ms};
  int retry_count_ = 0;
  std::optional<DelayLog::Entry> delay_;
};

}  // namespace larkspur::chunk_transfer
