#pragma once

#include "core/result.hpp"

namespace larkspur {

// Returns the error that a peer answered with. Its text ends up in terminals, logs and JSON, so
// the result has a bounded prefix of `message` with only printable ASCII.
std::unexpected<Error> make_peer_error(ErrorCode code, std::string_view message,
                                       Duration retry_delay);

}  // namespace larkspur
