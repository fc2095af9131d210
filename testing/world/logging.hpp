#pragma once

#include <cstddef>
#include <set>

namespace larkspur::sim {

// Prefixes each line of the default logger with the virtual time and the host that wrote it. Unless
// `host_indexes` is empty, it drops the lines of all other hosts. The scenario's own lines remain.
void configure_host_logging(std::set<size_t> host_indexes);

}  // namespace larkspur::sim
