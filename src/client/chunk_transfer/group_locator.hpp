#pragma once

#include <map>

#include "client/chunk_transfer/cached_result.hpp"
#include "client/chunk_transfer/client_context.hpp"
#include "client/chunk_transfer/queue_probe.hpp"
#include "common/core/task_scope.hpp"
#include "common/dht/group_finder.hpp"

namespace larkspur::chunk_transfer {

// Finds the members and standbys of an address, and learns when the cache alone is good enough.
class GroupLocator {
 public:
  GroupLocator(const ClientContext& context, GroupFinder& finder, QueueProbe& queue_probe)
      : context_(context),
        ledger_(context.ledger),
        finder_(finder),
        queue_probe_(queue_probe),
        copy_count_(context.get_parameters().get_copy_count()),
        lookups_(context.loop) {}

  Task<Result<std::vector<RecordPtr>>> find_holders(ChunkAddress address,
                                                    RankingObserver on_listing = {});
  // Ranks the cache. The hash of the bytes confirms a source, so a reader needs no more.
  std::vector<RecordPtr> rank_cached_holders(const ChunkAddress& address) const {
    return finder_.rank_cached(address.get_prefix(), copy_count_);
  }
  // Returns whether the cache has predicted most recent lookups.
  bool is_cache_reliable() const;
  // Returns the cached ranking if it is reliable, and has the group that results from two
  // independent members' recent lists of the section. Otherwise it returns nothing. It renews those
  // lists in the background, and the members' signed views must confirm that they are still
  // current.
  std::vector<RecordPtr> guess_holders(const ChunkAddress& address);
  // Starts to connect to the subtrees other than that of `address`, for the lookups that follow.
  void prefetch_routes(const ChunkAddress& address);
  // Runs GroupFinder::find_omitted_nodes, unless it has just run for the section of `address`, and
  // returns whether it has found any. They become part of find_neighborhood's result.
  Task<bool> check_omissions(ChunkAddress address);
  // The same in the background, for a caller that retries, and must not wait for the ledger.
  void start_omission_check(const ChunkAddress& address);
  // Counts a guess that was judged without a lookup.
  void record_prediction(bool is_correct);
  // Together they return every node that may have a copy: the address's whole section, nearest
  // first, and the sources outside its tables.
  Task<Result<std::vector<RecordPtr>>> find_neighborhood(ChunkAddress address);
  Task<Result<std::vector<RecordPtr>>> find_sources(ChunkAddress address) {
    return finder_.find_sources(address);
  }
  // Returns whether find_sources may succeed although a lookup has just failed.
  bool has_unranked_responder() const { return !finder_.list_unranked_responders().empty(); }

  void add_record(RecordPtr record);
  bool may_attest(const NodeId& id) const { return finder_.may_attest(id); }
  void report_call_error(const NodeId& id, const Error& error);

 private:
  struct Listing {
    std::vector<RecordPtr> records;
    TimePoint expiry_time;
    TimePoint renewal_time;
  };

  struct Omissions {
    explicit Omissions(EventLoop& loop) : check(loop, 20s) {}

    CachedResult<bool> check;
    std::vector<RecordPtr> records;
    bool has_background_check = false;
  };

  Omissions& get_omissions(const ChunkAddress& address);
  Task<Result<bool>> load_omissions(ChunkAddress address);
  Task<> run_omission_check(ChunkAddress address, Omissions& omissions);
  Task<> renew_listing(Position target, Listing& listing);
  Task<> prefetch_route(Position target);

  NetworkContext context_;
  LedgerClient& ledger_;
  GroupFinder& finder_;
  QueueProbe& queue_probe_;
  size_t copy_count_;
  double prediction_rate_ = 0;
  std::map<AddressRange, Listing> listings_by_section_;
  std::map<AddressRange, Omissions> omissions_by_section_;
  TaskScope lookups_;
};

}  // namespace larkspur::chunk_transfer
