#pragma once

#include "client/archive/source.hpp"
#include "client/queue/queued_job.hpp"

// Tells a card from its edited clone, which no sample does: by the files' change times, or else by
// the insertion of the medium. So the same card can count as another instance too.
namespace larkspur {

// Sets the instance id of `job`, which stays empty if the system has none, and for an update also
// its directory id and its file fingerprints.
Task<Result<>> record_instance(EventLoop& loop, const SourceSnapshot& source, QueuedJob& job);

// Returns whether `source` may be a clone of the card of `job`. It always may on a drive where
// nothing would show an exchange.
Task<bool> is_other_instance(EventLoop& loop, const SourceSnapshot& source, QueuedJob job);

}  // namespace larkspur
