#pragma once

#include <set>

#include "testing/simulator/node_machine.hpp"

namespace larkspur::simulator {

// Gives small stores a real ratio of bytes to link rate: in repair, one chunk stands for many,
// and a node gets it only after its downlink could have carried them all.
struct RepairScale {
  // Returns for how many chunks `address` stands.
  double get_weight(const ChunkAddress& address) const;
  // Returns the time that `node` needs to receive them.
  Duration get_fetch_duration(const ChunkAddress& address, const NodeMachine& node) const;

  // At year one a node stores 700,000 chunks.
  double preloaded_chunk_weight = 1000;
  double mean_band_count = 16;
  std::set<ChunkAddress> preloaded_addresses;
  // The chunks of an upload whose goodput is measured. While there are any, waiting fetches load
  // the links with real transfers.
  std::set<ChunkAddress> unscaled_addresses;
};

// Applies `scale` to the fetches of `node`, from its next start.
void scale_repair(NodeMachine& node, std::shared_ptr<const RepairScale> scale);

}  // namespace larkspur::simulator
