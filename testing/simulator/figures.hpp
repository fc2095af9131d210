#pragma once

#include "testing/simulator/simulation.hpp"

namespace larkspur::simulator {

// Returns the mean, median, 99th percentile and maximum, or null without values.
Json summarize_values(std::vector<double> values);

// Returns the totals of a run: calls, their errors and latencies, and repair traffic.
Json summarize_run(Simulation& simulation);

// Runs for `duration`, and returns the traffic, dials, connections and table size per node, for
// dialable and for undialable nodes.
Json measure_node_load(Simulation& simulation, Duration duration);

}  // namespace larkspur::simulator
