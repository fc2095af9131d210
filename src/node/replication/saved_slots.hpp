#pragma once

#include "common/core/task_scope.hpp"
#include "common/protocol/state_store.hpp"
#include "node/placement/slot_index.hpp"
#include "node/replication/replication_context.hpp"

namespace larkspur::replication {

// Saves and restores a SlotIndex, so that a start lists only the slots that have changed since.
class SavedSlots {
 public:
  // The index is saved once its unsaved slots have `max_unsaved_chunk_count` chunks.
  SavedSlots(ReplicationContext context, const ChunkStore& chunks, StateStore& state,
             uint64_t max_unsaved_chunk_count)
      : context_(context),
        chunks_(chunks),
        state_(state),
        max_unsaved_chunk_count_(max_unsaved_chunk_count),
        tasks_(context.loop) {}

  // Call before each update of `index`. Restores it at a start, and whenever the node has taken
  // positions again.
  Task<> restore_if_due(placement::SlotIndex& index);
  // Call after each update of `index`.
  void save_if_due(placement::SlotIndex& index);

 private:
  Task<Result<placement::SlotSnapshot>> load_snapshot();
  // Each sibling that a view lacks would cost a listing, and another one at its admission.
  Task<> wait_for_siblings() const;
  Task<> save_snapshot(placement::SlotSnapshot snapshot);

  ReplicationContext context_;
  const ChunkStore& chunks_;
  StateStore& state_;
  uint64_t max_unsaved_chunk_count_;
  bool is_starting_ = true;
  bool has_save_failed_ = false;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
