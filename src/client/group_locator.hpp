#pragma once

#include "client/client_context.hpp"
#include "client/queue_probe.hpp"
#include "dht/group_finder.hpp"

namespace larkspur::client {

// Finds the members and standbys of an address, and learns when the cache alone is good enough.
class GroupLocator {
 public:
  GroupLocator(const ClientContext& context, GroupFinder& finder, QueueProbe& queue_probe)
      : finder_(finder),
        queue_probe_(queue_probe),
        copy_count_(context.get_parameters().get_copy_count()) {}

  Task<Result<std::vector<RecordPtr>>> find_holders(ChunkAddress address,
                                                    RankingObserver on_listing = {});
  // Returns nothing unless the cache has predicted most recent lookups. The caller must confirm a
  // guess, by the hash of the bytes or by the members' signed views.
  std::vector<RecordPtr> guess_holders(const ChunkAddress& address) const;
  // Counts a guess that was judged without a lookup.
  void record_prediction(bool is_correct);
  // Returns every node that may have a copy: the address's whole section, nearest first.
  Task<Result<std::vector<RecordPtr>>> find_neighborhood(ChunkAddress address);

  void add_record(RecordPtr record);
  bool may_attest(const NodeId& id) const { return finder_.may_attest(id); }
  void report_call_error(const NodeId& id, const Error& error);

 private:
  GroupFinder& finder_;
  QueueProbe& queue_probe_;
  size_t copy_count_;
  double prediction_rate_ = 0;
};

}  // namespace larkspur::client
