#pragma once

#include "client/client_context.hpp"

namespace larkspur::client {

// Replaces the code of a node's or the transport's error by one that Client documents.
Error to_client_error(Error error);

// The retries of one stage of one chunk.
class RetryBudget {
 public:
  RetryBudget(const ClientContext& context, Duration budget) : context_(context), budget_(budget) {}

  // Sleeps with exponential backoff. Once the budget is spent, it returns to_client_error(error).
  Task<Result<>> wait_before_retry(Error error);

  int get_retry_count() const { return retry_count_; }
  // Returns the time since the first error.
  Duration get_elapsed_time() const;
  // Doubles `timeout` with each of the first retries, so that a slow link cannot fail them all.
  Duration scale_timeout(Duration timeout) const;

 private:
  TimePoint compute_deadline(ErrorCode code) const;

  const ClientContext& context_;
  Duration budget_;
  int retry_count_ = 0;
  std::optional<DelayLog::Entry> delay_;
};

}  // namespace larkspur::client
