#pragma once

#include <vector>

#include "dht/expiring_set.hpp"
#include "dht/lookup_state.hpp"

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

// Runs the iterative lookups of one participant, and keeps what they share: the latency estimate
// and the nodes that failed recently.
class LookupRunner {
 public:
  explicit LookupRunner(NetworkContext context);

  // Fails as GroupFinder::find_nearest does.
  Task<Result<LookupState>> run_lookup(LookupStart start);

  // For a while, lookups ask the node only as a last resort.
  void mark_failed(const NodeRecord& record) { failed_.insert_key(compute_fingerprint(record)); }

  uint64_t get_lookup_count() const { return lookup_count_; }
  uint64_t get_query_count() const { return query_count_; }

 private:
  class Lookup;

  NetworkContext context_;
  ExpiringSet failed_;
  Duration mean_latency_;
  uint64_t lookup_count_ = 0;
  uint64_t query_count_ = 0;
};

}  // namespace larkspur::dht
