#pragma once

#include "client/account_api/account.hpp"
#include "client/queue/queue_store.hpp"

// Decides now whether the card of a saved job may be erased. See docs/design/verdicts.md.
namespace larkspur {

struct JobCheckReport {
  QueuedJob record;  // As stored afterwards.
  EraseEvidence evidence{};
  Result<> result{};  // Succeeds only if the card is safe to erase.
};

// Fails for a job that no check can pass.
Result<> check_job_eligible(const QueuedJob& record);

// With footage at the job's path, it reads all of that. Without, it is about the files that the job
// has verified. Stores its result as the job's last check. `job` belongs to `account`, which is
// that of `record`.
Task<JobCheckReport> check_job(Account& account, Job& job, QueueStore& store, QueuedJob record);

}  // namespace larkspur
