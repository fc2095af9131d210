#pragma once

#include <vector>

#include "common/dht/lookup_state.hpp"
#include "common/dht/revocation_list.hpp"
#include "common/dht/section_listing.hpp"
#include "common/dht/unranked_responders.hpp"
#include "common/rpc/peer_health.hpp"

namespace larkspur::dht {

struct LookupStart {
  Query query;
  std::vector<RecordPtr> seeds;
  // See the methods of LookupState with these names.
  std::vector<RecordPtr> independent_records;
  std::vector<RecordPtr> cached_records;
  // Tried together with the bootstrap endpoints if no seed gives a useful answer.
  std::function<std::vector<RecordPtr>()> list_fallbacks;
  // The asker's record if it is a node. It is ranked, but not asked.
  RecordPtr own_record;
  // Asks kParallelQueryCount nodes at each hop, so that the fastest one sets its duration.
  bool is_parallel = false;
  // False if the asker only needs responders or candidates. While many nodes join, two responders
  // nearly always differ, and each dispute costs a dial.
  bool needs_exact_ranking = true;
  // Both are optional. They receive the ranking so far after each listing, and each member of the
  // target's section that has answered with authority, unless it is a bootstrap node.
  std::function<void(std::vector<RecordPtr>)> on_listing;
  std::function<void(const RecordPtr& responder, bool is_independent)> on_responder;
};

// Returns the query that finds a few nodes of the section of `target`, whatever their state.
inline Query make_member_query(Position target) {
  constexpr size_t kCount = 8;
  return {target, kCount, PositionSet::kActiveAndSyncing, FailureDomain::kNode};
}

// Runs the iterative lookups of one participant, and keeps what they share: the latency estimate
// and the nodes that failed recently.
class LookupRunner {
 public:
  // Lookups neither ask nor return a node in `revocations`.
  LookupRunner(NetworkContext context, const RevocationList& revocations);

  // Both fail as GroupFinder::find_nearest does.
  Task<Result<LookupState>> run_lookup(LookupStart start);
  // Returns the union of the sibling lists of two members of the target's section, in id order.
  // Its range contains the target. Fewer than `min_listing_count` lists are kOverloaded.
  Task<Result<SectionListing>> list_section(LookupStart start, std::vector<RecordPtr> known_records,
                                            size_t min_listing_count = 1);

  // See UnrankedResponders. No revoked node is among them.
  std::vector<RecordPtr> list_unranked_responders() const;
  // For a while, lookups ask the node only as a last resort.
  void mark_failed(const NodeRecord& record);

  uint64_t get_lookup_count() const { return lookup_count_; }
  uint64_t get_query_count() const { return query_count_; }
  uint64_t get_call_count() const { return batcher_.get_call_count(); }

 private:
  class Lookup;

  void clear_failure(const NodeRecord& record);

  NetworkContext context_;
  const RevocationList& revocations_;
  PeerHealthTable<uint64_t> health_by_fingerprint_;
  UnrankedResponders unranked_responders_;
  RttEstimator latency_;
  uint64_t lookup_count_ = 0;
  uint64_t query_count_ = 0;
  QueryBatcher batcher_;
};

}  // namespace larkspur::dht
