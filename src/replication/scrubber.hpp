#pragma once

#include "core/task_scope.hpp"
#include "replication/chunk_access.hpp"

namespace larkspur::replication {

// Reads every chunk at least once a month, which makes the store verify it. It starts at a random
// address, so that a node that restarts often still covers all of them.
class Scrubber {
 public:
  Scrubber(ReplicationContext context, ChunkStore& store, ChunkAccess& access);

 private:
  Task<> run_passes();
  // Returns the time between reads with which a pass takes a month.
  Duration get_required_interval() const;

  ReplicationContext context_;
  ChunkStore& store_;
  ChunkAccess& access_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
