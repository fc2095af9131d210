#pragma once

#include <map>
#include <vector>

#include "replication/chunk_access.hpp"
#include "replication/source_tracker.hpp"
#include "rpc/replication_rpc.hpp"

namespace larkspur::replication {

struct Offer {
  ChunkAddress address;
  std::vector<RecordPtr> targets;
};

struct OfferResult {
  size_t stored_count = 0;           // The targets that have the chunk now.
  std::vector<NodeId> answered_ids;  // Those, and the full targets of a fresh upload.
};

// kQuery pushes nothing, so its result tells what the targets had before.
enum class OfferKind { kFreshUpload, kHandoff, kQuery };

// Offers chunks to peers, and pushes those that they lack. It needs only outbound connections.
class OfferSender {
 public:
  OfferSender(ReplicationContext context, ChunkAccess& access, SourceTracker& peers)
      : context_(context), access_(access), peers_(peers) {}

  // Returns one result per offer. The offers to one peer share their requests.
  Task<std::vector<OfferResult>> send_offers(std::vector<Offer> offers, OfferKind kind);

 private:
  struct PeerOffers {
    RecordPtr peer;
    std::vector<std::pair<ChunkAddress, OfferResult*>> chunks;
  };

  Task<> offer_to_peer(PeerOffers offers, OfferKind kind);
  // Returns whether one member is getting the chunk, or the others may still fetch it from there.
  bool is_propagating(const ChunkAddress& address) const;
  Task<Result<>> push_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind);
  Task<Result<>> send_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind);

  ReplicationContext context_;
  ChunkAccess& access_;
  SourceTracker& peers_;
  std::map<ChunkAddress, TimePoint> propagation_deadlines_;  // Of recent handoffs.
};

}  // namespace larkspur::replication
