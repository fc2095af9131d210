#pragma once

#include <map>

#include "common/core/task_scope.hpp"
#include "node/replication/offer_sender.hpp"

namespace larkspur::replication {

// Completes uploads that did not reach every holder, by offers some seconds later. The coordinator
// offers a chunk to the holders that did not confirm its forward. In case the coordinator is dead
// or dishonest, each of the others offers it to the next one of them in rank order, cyclically. So
// one copy reaches all holders, whichever one of them fails.
//
// A chunk is dropped if the queue is full; the comparison of co-holders then finds it later.
class HintedHandoff {
 public:
  HintedHandoff(ReplicationContext context, OfferSender& sender);

  // Adds a chunk that this node has forwarded, and that the nodes of `receiver_ids` have stored.
  void add_forwarded_chunk(const ChunkAddress& address, std::vector<NodeId> receiver_ids);
  // Adds an upload that this node has received. Unless `sender_key` is that of a holder, there is
  // no coordinator to rely on, and the chunk is offered to the next two holders. `is_forward` says
  // that the sender is a node, whose other copies may wait for an uplink.
  void add_received_chunk(const ChunkAddress& address, const PublicKey& sender_key,
                          bool is_forward);
  // Records that all holders have the chunk of an earlier add_received_chunk.
  void confirm_received_chunk(const ChunkAddress& address, const PublicKey& sender_key);
  // Adds a chunk that this node has received after an offer, for the next two holders.
  void add_pushed_chunk(const ChunkAddress& address);

 private:
  struct Entry {
    ChunkAddress address;
    bool is_coordinator = false;
    std::optional<PublicKey> sender_key;  // Until the first attempt has failed.
    std::vector<NodeId> answered_ids;     // The holders that have the chunk, or no space for it.
    int attempt_count = 0;
    bool is_confirmed = false;
  };

  void enqueue_chunk(Entry entry, Duration delay);
  Task<> run_offers();
  Task<> offer_chunks(std::vector<Entry> entries);
  std::vector<RecordPtr> select_targets(const Entry& entry) const;

  ReplicationContext context_;
  OfferSender& sender_;
  std::multimap<TimePoint, Entry> queue_;  // By due time.
  Condition queue_changed_;
  TaskScope batches_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
