#pragma once

#include "client/network_session/job.hpp"
#include "client/queue/queued_job.hpp"

namespace larkspur {

// Returns whether the card that the saved job `record` has read is at its path, and is unchanged.
// Fails if no card is there. `job` belongs to the record's account.
Task<Result<bool>> is_same_card(Job& job, QueuedJob record);

}  // namespace larkspur
