#pragma once

#include "testing/simulator/simulation.hpp"

namespace larkspur::simulator {

// A replica that a member of the chunk's new group lacks.
struct MissingReplica {
  ChunkAddress address;
  const NodeMachine* receiver;
  NodeList sources;          // The surviving holders.
  size_t failure_index = 0;  // In a sequence of failures, the one that makes `receiver` a member.
};

// Logs how many of `missing` are still missing, and the node that lacks the most.
void log_progress(std::span<const MissingReplica> missing);

// Returns the seconds that the uplink of `sender` needs for one chunk.
double get_transfer_s(const NodeMachine* sender);

// Returns the seconds that the busiest link needs when every replica comes from the best surviving
// holder. It moves transfers to less loaded senders until no move helps.
double compute_bound_s(const Simulation& simulation, std::span<const MissingReplica> missing);

// Runs until all of `missing` exist, adds that time and the traffic to the figures, and returns it.
double measure_repair_s(Simulation& simulation, std::span<const MissingReplica> missing);

// Expects that `repair_s`, from the last failure, is near `bound_s` plus the detection.
void check_repair_time(Simulation& simulation, double repair_s, double bound_s);

}  // namespace larkspur::simulator
