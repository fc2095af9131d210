#pragma once

#include "client/network_session/job.hpp"
#include "client/queue/queued_job.hpp"

namespace larkspur {

// Applies the limit and the balance to the runs of one queued job. It outlasts each run.
class JobFunds {
 public:
  // Gives `job` the rest of the record's --max-total. With a limit, the outcome of each payment of
  // the earlier runs must first be known, so this may need the ledger.
  Task<Result<>> apply_limit(Job& job, const QueuedJob& record);

  // Only a read of the source shows whether a balance suffices. So this repeats the record's lack
  // of funds while the balance and `selection_id` are unchanged, but only for a bounded time,
  // because prices and sources change too.
  Task<Result<>> check_balance(Job& job, const QueuedJob& record, uint64_t selection_id);
  // Follows a run that has read the source in vain.
  void record_refusal(TimePoint time, Duration run_duration);

  bool has_pending_payments() const { return budget_ && !budget_->unconfirmed_addresses.empty(); }
  // Returns whether a new instance would do the same.
  bool is_idle(TimePoint time) const { return !has_pending_payments() && time >= refusal_expiry_; }

 private:
  std::shared_ptr<const Budget> budget_;                    // Of the last run that could pay.
  std::optional<std::pair<Amount, uint64_t>> tried_funds_;  // A balance and a selection id.
  TimePoint refusal_expiry_{};
};

// Adds to the charge of `job` those of its unanswered payments that the ledger has made.
Task<Result<>> settle_own_payments(Job& job);

// Returns the error of a job that lacks funds for up to `chunk_count` chunks, with the remedy.
Task<Error> describe_missing_funds(Job& job, uint64_t chunk_count);

}  // namespace larkspur
