#pragma once

#include "archive/check_result.hpp"
#include "upload/source_identity.hpp"

// A SourceIdentity samples only some files. On a drive without change times, a recorder without a
// clock can replace any other by one with the same status.
namespace larkspur {

// Returns a hash of a sample of each file of `source`, or "" if its change times show each write.
Task<Result<std::string>> sample_each_file(EventLoop& loop, const SourceSnapshot& source);

// Returns an EraseVerdict::Options::check_original that passes while the card has `identity`, and
// the samples that it has now. An error of either is the outcome of that check, because the
// comparison gives the better report on a source that cannot be read. `source` must outlive it.
Task<std::function<Task<CheckOutcome>()>> prepare_card_check(EventLoop& loop,
                                                             const SourceSnapshot& source,
                                                             Result<SourceIdentity> identity);

}  // namespace larkspur
