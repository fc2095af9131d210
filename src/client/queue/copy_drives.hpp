#pragma once

#include "client/home/home.hpp"
#include "client/queue/queued_job.hpp"

// Keeps a job's local copies on the drives that had their directories when it was added.
namespace larkspur {

// These two block. The first writes a marker to each drive that can be exchanged.
QueuedJob add_copy_drives(const Home& home, QueuedJob job);
Result<> check_copy_drives(const QueuedJob& job);

// Returns whether the copy at `index` of the record is absent although its drive is present.
// Blocks.
bool is_copy_deleted(const QueuedJob& job, int index);

bool shares_copy_drive(const QueuedJob& left, const QueuedJob& right);

}  // namespace larkspur
