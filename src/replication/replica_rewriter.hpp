#pragma once

#include <set>

#include "replication/fetcher.hpp"
#include "replication/reconciler.hpp"

namespace larkspur::replication {

// Replaces stored chunks whose read fails with an I/O error. The index still lists them, so
// reconciliation does not see that they are missing. They are not removed first, because the error
// may be transient and the copy may be the last one. Also replaces corrupt chunks.
class ReplicaRewriter {
 public:
  ReplicaRewriter(EventLoop& loop, const Reconciler& reconciler, Fetcher& fetcher)
      : reconciler_(reconciler), fetcher_(fetcher), tasks_(loop) {}

  // Makes one attempt, unless too many run. The next failed read of `address` makes another.
  void start_rewrite(const ChunkAddress& address);

 private:
  Task<> rewrite_chunk(ChunkAddress address, FetchBatch batch);

  const Reconciler& reconciler_;
  Fetcher& fetcher_;
  std::set<ChunkAddress> running_addresses_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
