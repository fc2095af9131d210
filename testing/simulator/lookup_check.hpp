#pragma once

#include "testing/simulator/simulation.hpp"

namespace larkspur::simulator {

struct LookupResults {
  size_t lookup_count = 0;
  size_t exact_count = 0;
  uint64_t query_count = 0;
  std::string first_mismatch;
};

// Starts `finder_count` new clients with empty caches, each of which looks up `lookup_count` random
// addresses, one after another. Compares every result with the true group. Without a
// responsive bootstrap node, the clients start with the record of one other node.
LookupResults measure_lookups(Simulation& simulation, size_t finder_count, size_t lookup_count);

// Compares the true groups of random addresses with the tables of their members.
LookupResults measure_member_views(Simulation& simulation, size_t address_count);

// Reports a violation unless 99.9% of the lookups returned the exact group.
void check_lookups(Simulation& simulation, const LookupResults& results);

}  // namespace larkspur::simulator
