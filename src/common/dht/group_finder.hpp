#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/protocol/placement.hpp"
#include "common/rpc/ledger_client.hpp"
#include "common/rpc/network_context.hpp"

namespace larkspur {

namespace dht {
class RecordIndex;
}  // namespace dht

// The largest `count` of a lookup.
inline constexpr size_t kMaxLookupCount = 32;

// Receives a lookup's ranking so far, which no node may have confirmed.
using RankingObserver = std::function<void(std::vector<RecordPtr>)>;

struct LookupStatistics {
  uint64_t lookup_count = 0;
  uint64_t query_count = 0;
  uint64_t call_count = 0;  // Concurrent queries to one node share a call.
};

// Finds the nodes nearest to an address, for a participant that is not a node: a client or the
// ledger. It caches the records that it learns, so that most lookups take one round trip. Lookups
// may run concurrently; their Tasks must not outlive the GroupFinder.
class GroupFinder {
 public:
  explicit GroupFinder(NetworkContext context, size_t max_cached_record_count = 50'000);
  ~GroupFinder();

  // Returns at most `count` nodes in the order of rank_nodes; fewer only if the network has no
  // more. A node that is slow or has just died can be among them. Fails with kNetworkUnreachable
  // if no node answers, and with kOverloaded if the nearest nodes stay busy. It ends within 30 s.
  Task<Result<std::vector<RecordPtr>>> find_nearest(Position target, size_t count,
                                                    PositionSet set = PositionSet::kActive,
                                                    RankingObserver on_listing = {});
  Task<Result<std::vector<RecordPtr>>> find_nearest(const ChunkAddress& address, size_t count,
                                                    PositionSet set = PositionSet::kActive) {
    return find_nearest(address.get_prefix(), count, set);
  }
  // Returns every node, syncing ones too, that two members of the target's section list as
  // siblings, in id order. `covered_range` receives the range around `target` in which no node is
  // missing. Fails as find_nearest does, or if fewer than `min_listing_count` members list it.
  Task<Result<std::vector<RecordPtr>>> find_section(Position target,
                                                    AddressRange* covered_range = nullptr,
                                                    size_t min_listing_count = 1);

  // Returns the nodes that may have the chunk although its section does not list them: the
  // announced sources, and list_unranked_responders(). They count toward no group.
  Task<Result<std::vector<RecordPtr>>> find_sources(ChunkAddress address);
  // Returns the nodes without positions that have recently answered a lookup, even a failed one.
  std::vector<RecordPtr> list_unranked_responders() const;

  // Ranks the cache without a query. The result is a guess: it can lack nodes and hold dead ones.
  std::vector<RecordPtr> rank_cached(Position target, size_t count,
                                     PositionSet set = PositionSet::kActive) const;
  // Ranks the active positions of `index` as a lookup would.
  std::vector<RecordPtr> rank_index(const dht::RecordIndex& index, Position target,
                                    size_t count) const;
  std::vector<RecordPtr> list_cached_section(Position target) const;
  // Returns null unless the node is cached.
  RecordPtr find_cached(const NodeId& id) const;
  // Returns a few random dialable nodes of the cache.
  std::vector<RecordPtr> sample_cached() const;
  // Caches a record that was learned elsewhere, unless a newer one is known.
  void add_record(RecordPtr record);
  // Reports that the caller's own call to a node got no answer. The node leaves the cache, and for
  // a while lookups ask it only as a last resort. They still return it while its neighbors list it.
  void report_failure(const NodeId& id);

  // Reads the ledger's new revocations. A revoked node is in no later result, and is never asked.
  Task<Result<>> refresh_revocations(LedgerClient& ledger, Duration timeout);
  // Returns active nodes that the listing of the section of `target` omits, as in a partition: a
  // sample from the ledger, or without one those that a bootstrap node leads to. If they outnumber
  // the listed nodes, later lookups start at them, and the result has the nodes of both sides.
  Task<Result<std::vector<RecordPtr>>> find_omitted_nodes(LedgerClient& ledger, Position target);
  // Returns false for a node that is revoked or suspended.
  bool may_attest(const NodeId& id) const;
  bool is_revoked_key(const PublicKey& key) const;

  std::string export_cache() const;
  // Adds the records of an earlier export_cache. Fails with kCorruptData or kUnsupportedVersion,
  // after which the GroupFinder still works.
  Result<> import_cache(std::string_view exported);

  LookupStatistics get_statistics() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace larkspur
