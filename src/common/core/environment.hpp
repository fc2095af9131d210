#pragma once

#include "common/core/event_loop.hpp"
#include "common/core/random.hpp"
#include "common/core/signature.hpp"

namespace larkspur {

// The services that differ between a real process and the simulator. Protocol code uses no other
// clock, thread or randomness, and no order that depends on pointer values.
struct Environment {
  EventLoop& loop;
  Random& random;
  const SignatureScheme& signatures;
};

}  // namespace larkspur
