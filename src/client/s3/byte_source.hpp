#pragma once

#include <functional>

#include "client/s3/failure.hpp"
#include "common/core/payload.hpp"
#include "common/core/task.hpp"

namespace larkspur::s3 {

// Returns the next bytes of a stream. They are empty only at its end, which also confirms the
// earlier ones.
using ByteSource = std::function<Task<Outcome<Payload>>()>;

}  // namespace larkspur::s3
