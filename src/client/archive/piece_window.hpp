#pragma once

#include "client/archive/chunk_io.hpp"
#include "client/archive/manifest.hpp"
#include "common/core/semaphore.hpp"
#include "common/core/task_scope.hpp"

namespace larkspur {

// Runs one task per piece, as many at once as the memory for their chunks allows.
class PieceWindow {
 public:
  PieceWindow(EventLoop& loop, const ChunkSource& source);

  // Returns once `task` is started. An empty `piece` stands for a task that reads no chunk.
  Task<> start_task(Slice piece, Task<> task);
  Task<> wait_for_all() { return tasks_.wait_for_all(); }

 private:
  const ChunkSource& source_;
  Semaphore memory_;
  ChunkAddress last_pack_address_;
  TaskScope tasks_;
};

}  // namespace larkspur
