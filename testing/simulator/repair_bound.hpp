#pragma once

#include "testing/simulator/simulation.hpp"

namespace larkspur::simulator {

// A replica that a member of the chunk's new group lacks.
struct MissingReplica {
  ChunkAddress address;
  const NodeMachine* receiver;
  NodeList sources;  // The surviving holders.
};

// Returns the seconds that the uplink of `sender` needs for one chunk.
double get_transfer_s(const NodeMachine* sender);

// Returns the seconds that the busiest link needs when every replica comes from the best surviving
// holder. It moves transfers to less loaded senders until no move helps.
double compute_bound_s(const std::vector<MissingReplica>& missing, size_t host_count);

// Expects that `repair_s`, from the last failure, is near `bound_s` plus the detection.
void check_repair_time(Simulation& simulation, double repair_s, double bound_s);

}  // namespace larkspur::simulator
