#pragma once

#include "core/event_loop.hpp"
#include "core/random.hpp"
#include "core/signature.hpp"

namespace larkspur {

// The services that differ between a real process and the simulator. Protocol code uses no other
// clock, thread or randomness, and no order that depends on pointer values.
struct Environment {
  EventLoop& loop;
  Random& random;
  const SignatureScheme& signatures;
};

}  // namespace larkspur
