#pragma once

#include <map>

#include "client/chunk_transfer/cached_result.hpp"
#include "client/chunk_transfer/client_context.hpp"
#include "client/chunk_transfer/queue_probe.hpp"
#include "client/chunk_transfer/section_lists.hpp"
#include "common/core/task_scope.hpp"
#include "common/dht/group_finder.hpp"

namespace larkspur::chunk_transfer {

// Finds the members and standbys of an address, by a lookup or by the list of its section.
class GroupLocator {
 public:
  GroupLocator(const ClientContext& context, GroupFinder& finder, QueueProbe& queue_probe)
      : context_(context),
        ledger_(context.ledger),
        finder_(finder),
        queue_probe_(queue_probe),
        copy_count_(context.get_parameters().get_copy_count()),
        lists_(context, finder),
        lookups_(context.loop) {}

  Task<Result<std::vector<RecordPtr>>> find_holders(ChunkAddress address,
                                                    RankingObserver on_listing = {});
  // Ranks the cache. The hash of the bytes confirms a source, so a reader needs no more.
  std::vector<RecordPtr> rank_cached_holders(const ChunkAddress& address) const {
    return finder_.rank_cached(address.get_prefix(), copy_count_);
  }
  // Ranks the section's list, or returns nothing without one. It omits the nodes whose calls have
  // failed.
  std::vector<RecordPtr> rank_listed_holders(const ChunkAddress& address);
  // The same for an upload, but it returns nothing if a member's call has failed. The members'
  // signed views must confirm the result.
  std::vector<RecordPtr> guess_holders(const ChunkAddress& address);
  // Starts to connect to the subtrees other than that of `address`, for the lookups that follow.
  void prefetch_routes(const ChunkAddress& address);
  // Runs GroupFinder::find_omitted_nodes, unless it has just run for the section of `address`, and
  // returns whether it has found any. They become part of find_neighborhood's result.
  Task<bool> check_omissions(ChunkAddress address);
  // The same in the background, for a caller that retries, and must not wait for the ledger.
  void start_omission_check(const ChunkAddress& address);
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
  struct Omissions {
    explicit Omissions(EventLoop& loop) : check(loop, 20s) {}

    CachedResult<bool> check;
    std::vector<RecordPtr> records;
    bool has_background_check = false;
  };

  Omissions& get_omissions(const ChunkAddress& address);
  Task<Result<bool>> load_omissions(ChunkAddress address);
  Task<> run_omission_check(ChunkAddress address, Omissions& omissions);
  // Returns the cache's records, which may be newer, of those `nodes` that it has.
  std::vector<RecordPtr> find_cached_records(const std::vector<RecordPtr>& nodes);
  Task<> prefetch_route(Position target);

  NetworkContext context_;
  LedgerClient& ledger_;
  GroupFinder& finder_;
  QueueProbe& queue_probe_;
  size_t copy_count_;
  SectionLists lists_;
  std::map<AddressRange, Omissions> omissions_by_section_;
  TaskScope lookups_;
};

}  // namespace larkspur::chunk_transfer
