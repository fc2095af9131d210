#pragma once

#include "testing/cluster/file_transfer.hpp"
#include "testing/simulator/scaled_repair.hpp"
#include "testing/simulator/simulation.hpp"

// The measurements of the scenarios in which nodes are off at night.
namespace larkspur::simulator {

// Follows the replicas that members of close groups lack. It ranks the chunks again only when the
// active bands have changed.
class MissingReplicaTracker {
 public:
  MissingReplicaTracker(Simulation& simulation, const RepairScale& scale)
      : simulation_(simulation), scale_(scale) {}

  // Returns the time that the busiest downlink needs for them, or 0 if all groups are complete.
  Duration compute_bound();

 private:
  void list_missing_replicas();

  Simulation& simulation_;
  const RepairScale& scale_;
  std::vector<Bands> ranked_bands_;  // Of each node.
  std::vector<std::pair<ChunkAddress, const NodeMachine*>> missing_replicas_;
};

// Uploads 1 GiB at 100 Mbit/s from a client with a cold peer cache.
class GoodputMeter {
 public:
  GoodputMeter(Simulation& simulation, RepairScale& scale);

  void start_upload();
  // Returns the file's bytes, without parity, as a share of what the uplink could have sent, or 0
  // if it is not saved. Removes its chunks and payments, which would outweigh the small stores.
  double finish_upload();

 private:
  Task<> run_upload(sim::TestFile file);

  Simulation& simulation_;
  RepairScale& scale_;
  sim::User user_;
  std::unique_ptr<sim::ClientProcess> process_;
  Task<> upload_;
  double link_share_ = 0;
};

}  // namespace larkspur::simulator
