#pragma once

#include "common/transport/transport_options.hpp"

namespace larkspur::transport {

// Raises the process's limit on open files as far as it may. If the connections of `limits` could
// still leave no descriptors for files, reduces their counts in proportion.
void fit_to_descriptor_limit(TransportLimits& limits);

}  // namespace larkspur::transport
