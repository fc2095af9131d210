#pragma once

#include <vector>

#include "dht/lookup_state.hpp"
#include "dht/revocation_list.hpp"
#include "dht/section_listing.hpp"
#include "rpc/peer_health.hpp"

namespace larkspur::dht {

struct LookupStart {
  Query query;
  std::vector<RecordPtr> seeds;
  // Tried together with the bootstrap endpoints if no seed gives a useful answer.
  std::function<std::vector<RecordPtr>()> list_fallbacks;
  // The asker's record if it is a node. It is ranked, but not asked.
  RecordPtr own_record;
  bool trusts_seeds = false;
  // If set, it is called with the ranking so far after each listing.
  std::function<void(std::vector<RecordPtr>)> on_listing;
};

// Returns the query that finds a few nodes of the section of `target`, whatever their state.
inline Query make_member_query(Position target) {
  constexpr size_t kCount = 8;
  return {target, kCount, PositionSet::kActiveAndSyncing, FailureDomain::kNode};
}

// Runs the iterative lookups of one participant, and keeps what they share: the latency estimate,
// the nodes that failed recently, and those that answered for each section.
class LookupRunner {
 public:
  // Lookups neither ask nor return a node in `revocations`.
  LookupRunner(NetworkContext context, const RevocationList& revocations);

  // Both fail as GroupFinder::find_nearest does.
  Task<Result<LookupState>> run_lookup(LookupStart start);
  // Returns the union of the sibling lists of two members of the target's section, in id order.
  // Its range contains the target.
  Task<Result<SectionListing>> list_section(LookupStart start,
                                            std::vector<RecordPtr> known_records);

  // For a while, lookups ask the node only as a last resort.
  void mark_failed(const NodeRecord& record);

  uint64_t get_lookup_count() const { return lookup_count_; }
  uint64_t get_query_count() const { return query_count_; }
  uint64_t get_call_count() const { return batcher_.get_call_count(); }

 private:
  class Lookup;

  void clear_failure(const NodeRecord& record);
  AddressRange get_section(Position target) const;

  NetworkContext context_;
  const RevocationList& revocations_;
  PeerHealthTable<uint64_t> health_by_fingerprint_;
  RttEstimator latency_;
  // The responders of the latest lookup in each section. Asking them again saves dials.
  std::map<AddressRange, std::vector<RecordPtr>> responders_by_section_;
  uint64_t lookup_count_ = 0;
  uint64_t query_count_ = 0;
  QueryBatcher batcher_;
};

}  // namespace larkspur::dht
