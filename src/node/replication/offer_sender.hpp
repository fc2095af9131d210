#pragma once

#include <map>
#include <vector>

#include "common/rpc/replication_rpc.hpp"
#include "node/replication/chunk_access.hpp"
#include "node/replication/push_tracker.hpp"
#include "node/replication/source_tracker.hpp"

namespace larkspur::replication {

struct Offer {
  ChunkAddress address;
  std::vector<RecordPtr> targets;
};

struct OfferResult {
  size_t stored_count = 0;           // The targets that have the chunk now.
  std::vector<NodeId> answered_ids;  // Those, and the full targets of a fresh upload.
  size_t full_count = 0;             // The targets that lack space.
};

// kQuery pushes nothing, so its result tells what the targets had before. kDeparture is a handoff
// whose targets can replace each other, so it ends when only slow targets remain.
enum class OfferKind { kFreshUpload, kHandoff, kDeparture, kQuery };

// Offers chunks to peers, and pushes those that they lack. It needs only outbound connections.
class OfferSender {
 public:
  OfferSender(ReplicationContext context, ChunkAccess& access, SourceTracker& peers)
      : context_(context), access_(access), peers_(peers), pushes_(context.loop) {}

  // Returns one result per offer. The offers to one peer share their requests.
  Task<std::vector<OfferResult>> send_offers(std::vector<Offer> offers, OfferKind kind);

 private:
  using OfferedChunk = std::pair<ChunkAddress, OfferResult*>;
  struct PeerOffers {
    RecordPtr peer;
    std::vector<OfferedChunk> chunks;
    bool is_running = false;
  };

  Task<> offer_to_peer(PeerOffers& offers, OfferKind kind);
  // Records the answers of `peer`, and returns the chunks that it lacks and accepts.
  Task<Result<std::vector<OfferedChunk>>> find_missing_chunks(RecordPtr peer,
                                                              std::vector<OfferedChunk> chunks,
                                                              OfferKind kind);
  Task<Result<>> push_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind);

  ReplicationContext context_;
  ChunkAccess& access_;
  SourceTracker& peers_;
  PushTracker pushes_;
};

}  // namespace larkspur::replication
