#pragma once

#include <deque>

#include "core/task_scope.hpp"
#include "replication/offer_sender.hpp"

namespace larkspur::replication {

// Completes uploads whose coordinator failed to reach every holder. Some seconds after it stores a
// fresh chunk, each holder offers it to the next two holders in rank order, cyclically. One copy
// thus reaches all of them, also past one that is dead or dishonest.
class UploadFollower {
 public:
  UploadFollower(ReplicationContext context, OfferSender& sender);

  // Drops the address if the queue is full; the comparison of co-holders then finds it later.
  void add_chunk(const ChunkAddress& address) { enqueue_chunk(address, 0); }

 private:
  struct Entry {
    ChunkAddress address;
    TimePoint due_time;
    int attempt_count = 0;
  };

  void enqueue_chunk(const ChunkAddress& address, int attempt_count);
  Task<> run_offers();
  Task<> offer_chunks(std::vector<Entry> entries);
  std::vector<RecordPtr> select_targets(const ChunkAddress& address) const;

  ReplicationContext context_;
  OfferSender& sender_;
  std::deque<Entry> queue_;
  Condition queue_changed_;
  TaskScope batches_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
