#pragma once

#include "client/mhl/tree_hasher.hpp"
#include "client/network_session/job.hpp"
#include "client/source_upload/copy_target.hpp"

namespace larkspur {

struct RunningCopy {
  std::shared_ptr<CopyTarget> target;
  Result<> result{};  // A copy that has failed takes no further part.
  int number = 1;     // In its name.
};

// Reads the card once, and writes it to all `copies` concurrently. Then rereads the card and the
// copies, also concurrently. Returns only the errors of the card.
// The first attempt sets the checksums of `record`, and passes the bytes to `hasher`. If all copies
// fail before the card's end, it leaves no checksums, and no further attempt may follow.
Task<Result<>> run_copy_pipeline(Job& job, std::shared_ptr<SourceRecord> record,
                                 std::vector<RunningCopy*> copies, mhl::TreeHasher& hasher,
                                 bool trusts_cache);

}  // namespace larkspur
