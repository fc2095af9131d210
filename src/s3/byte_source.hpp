#pragma once

#include <functional>

#include "core/payload.hpp"
#include "core/task.hpp"
#include "s3/failure.hpp"

namespace larkspur::s3 {

// Returns the next bytes of a stream. They are empty only at its end, which also confirms the
// earlier ones.
using ByteSource = std::function<Task<Outcome<Payload>>()>;

}  // namespace larkspur::s3
