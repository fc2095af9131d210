#pragma once

namespace larkspur {

// From now on, a failed allocation or thread creation on any thread prints kResourceExhausted and
// exits at once. Every stored format survives that, as it does a crash.
void exit_on_resource_exhaustion(bool is_json);

}  // namespace larkspur
