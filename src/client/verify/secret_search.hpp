#pragma once

#include "client/archive/source.hpp"
#include "client/home/recovery_kit.hpp"

namespace larkspur {

// Returns kInvalidArgument if a file of `source` is a recovery kit or key of the account of
// `secret`. Whoever got the link would get the account, and erasing the card may destroy the only
// kit.
Task<Result<>> check_no_recovery_kit(EventLoop& loop, const SourceSnapshot& source, Secret secret);

}  // namespace larkspur
