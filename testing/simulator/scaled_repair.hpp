#pragma once

#include <set>

#include "testing/simulator/node_machine.hpp"

namespace larkspur::simulator {

// Gives small stores year one's ratio of bytes to link rate: in repair, one chunk stands for many,
// and a node gets it only after its downlink could have carried them all.
struct RepairScale {
  // Returns for how many chunks `address` stands.
  double get_weight(const ChunkAddress& address) const;
  // Returns the time that `link` needs to receive them.
  Duration get_fetch_duration(const ChunkAddress& address, const sim::Link& link) const;

  std::set<ChunkAddress> preloaded_addresses;
  // The chunks of an upload whose goodput is measured. While there are any, waiting fetches load
  // the links with real transfers.
  std::set<ChunkAddress> unscaled_addresses;
};

// Applies `scale` to the fetches of `node`, from its next start.
void scale_repair(NodeMachine& node, std::shared_ptr<const RepairScale> scale);

}  // namespace larkspur::simulator
