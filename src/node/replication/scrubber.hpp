#pragma once

#include "common/core/task_scope.hpp"
#include "common/protocol/state_store.hpp"
#include "node/replication/chunk_access.hpp"

namespace larkspur::replication {

// Reads every chunk at least once a month, which makes the store verify it. After a restart it
// continues its pass, and reads faster until it has made up for the downtime.
class Scrubber {
 public:
  Scrubber(ReplicationContext context, ChunkStore& store, ChunkAccess& access, StateStore& state);

 private:
  Task<> run_passes();
  // Returns whether it has advanced the cursor.
  Task<bool> read_next_chunk();
  Task<> load_progress();
  Task<> save_progress();
  // Returns the time between reads with which a pass takes a month.
  Duration get_required_interval() const;

  ReplicationContext context_;
  ChunkStore& store_;
  ChunkAccess& access_;
  StateStore& state_;
  ChunkAddress cursor_;  // The last address that was read.
  // The time up to which the reads of the monthly schedule are done.
  UnixTime schedule_time_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
