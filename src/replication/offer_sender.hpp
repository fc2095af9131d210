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

// kQuery pushes nothing, so its result tells what the targets had before. kDeparture is a handoff
// whose targets can replace each other, so it ends when only slow pushes remain.
enum class OfferKind { kFreshUpload, kHandoff, kDeparture, kQuery };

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
    std::optional<TimePoint> push_start_time;
  };

  Task<> offer_to_peer(PeerOffers& offers, OfferKind kind);
  Task<Result<>> push_chunk(RecordPtr peer, ChunkAddress address, OfferKind kind);
  bool is_push_slow(const PeerOffers& offers) const;

  ReplicationContext context_;
  ChunkAccess& access_;
  SourceTracker& peers_;
  // For each target, the duration of the last handoff of a large chunk.
  std::map<NodeId, Duration> push_durations_;
};

}  // namespace larkspur::replication
