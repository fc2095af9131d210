#pragma once

#include "replication/chunk_access.hpp"
#include "replication/holder_finder.hpp"
#include "replication/reconciler.hpp"

namespace larkspur::retention {

// The only code that deletes intact chunks. It deletes one only after a group's worth of strictly
// nearer nodes have proved possession, so concurrent deletions never remove the nearest copies.
class SpaceReclaimer {
 public:
  SpaceReclaimer(replication::ReplicationContext context, ChunkStore& store,
                 replication::ChunkAccess& access, replication::SourceTracker& peers,
                 const replication::Reconciler& reconciler)
      : context_(context), store_(store), access_(access), peers_(peers), reconciler_(reconciler) {}

  // Deletes chunks of `patterns` until at most `target_bytes` are stored. Returns false if a chunk
  // had to be kept for its group, which a later call may be able to delete.
  Task<bool> delete_chunks(std::vector<placement::KeyPattern> patterns, uint64_t target_bytes);

 private:
  Task<bool> delete_pattern(placement::KeyPattern pattern, uint64_t target_bytes,
                            replication::HolderFinder& finder);
  Task<Result<>> delete_chunk(ChunkAddress address, std::vector<RecordPtr> holders);
  Task<bool> verify_possession(RecordPtr holder, ChunkAddress address, Payload payload);

  replication::ReplicationContext context_;
  ChunkStore& store_;
  replication::ChunkAccess& access_;
  replication::SourceTracker& peers_;
  const replication::Reconciler& reconciler_;
};

}  // namespace larkspur::retention
