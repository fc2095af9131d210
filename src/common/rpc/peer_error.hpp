#pragma once

#include "common/core/result.hpp"

namespace larkspur {

// Returns a bounded prefix of `message` with only printable ASCII, for terminals, logs and JSON.
std::string sanitize_peer_text(std::string_view message);

// Returns the error that a peer answered with, with its sanitized `message`.
std::unexpected<Error> make_peer_error(ErrorCode code, std::string_view message,
                                       Duration retry_delay);

}  // namespace larkspur
