#pragma once

#include "client/archive/check_result.hpp"
#include "client/source_upload/source_identity.hpp"

// A SourceIdentity samples only some files. A recorder without a clock can replace any other by one
// with the same size and modification time.
namespace larkspur {

// Returns a hash of the start, middle and end of each file of `source`, and of all up to the next
// signal on both sides of a periodic middle. Its first half covers only the middles, and is all
// that the jobs of earlier programs have.
Task<Result<std::string>> sample_each_file(EventLoop& loop, const SourceSnapshot& source);

// Returns an EraseVerdict::Options::check_original that passes while the card has `identity`, and
// the samples that it has now. An error of either is the outcome of that check, because the
// comparison gives the better report on a source that cannot be read. `source` must outlive it.
Task<std::function<Task<CheckOutcome>()>> prepare_card_check(EventLoop& loop,
                                                             const SourceSnapshot& source,
                                                             Result<SourceIdentity> identity);

}  // namespace larkspur
