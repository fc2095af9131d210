#pragma once

#include "node/replication/reconciler.hpp"
#include "node/retention/holding_verifier.hpp"

namespace larkspur::retention {

// The only code that deletes intact chunks. It deletes only what HoldingVerifier allows.
class SpaceReclaimer {
 public:
  SpaceReclaimer(replication::ReplicationContext context, ChunkStore& store,
                 replication::SectionTracker& section, replication::Reconciler& reconciler,
                 HoldingVerifier& verifier)
      : context_(context),
        store_(store),
        section_(section),
        reconciler_(reconciler),
        verifier_(verifier) {}

  // Returns false while the node is cut off, and after a pause until it has its peers again.
  bool has_usable_view() const;
  // Deletes copies in `role` until at most `target_bytes` are stored. It starts no batch after
  // `deadline`.
  Task<> delete_chunks(placement::Role role, uint64_t target_bytes, Provers provers,
                       TimePoint deadline);

 private:
  // Returns whether it has deleted any of `addresses`.
  Task<bool> delete_batch(std::vector<ChunkAddress> addresses, placement::Role role,
                          uint64_t target_bytes, Provers provers);

  replication::ReplicationContext context_;
  ChunkStore& store_;
  replication::SectionTracker& section_;
  replication::Reconciler& reconciler_;
  HoldingVerifier& verifier_;
};

}  // namespace larkspur::retention
