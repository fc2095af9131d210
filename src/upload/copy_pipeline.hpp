#pragma once

#include "mhl/tree_hasher.hpp"
#include "session/job.hpp"
#include "upload/copy_target.hpp"

namespace larkspur {

struct RunningCopy {
  std::shared_ptr<CopyTarget> target;
  Result<> result{};  // A copy that has failed takes no further part.
  int number = 1;     // In its name.
};

// Reads the card once, and writes it to all `copies` concurrently. Sets the checksums of `record`,
// and passes the bytes to `hasher`. Then rereads the card and the copies, also concurrently, and
// commits those copies that are equal. Returns only the errors of the card.
Task<Result<>> run_copy_pipeline(Job& job, std::shared_ptr<SourceRecord> record,
                                 std::vector<RunningCopy*> copies, mhl::TreeHasher& hasher,
                                 bool trusts_cache);

}  // namespace larkspur
