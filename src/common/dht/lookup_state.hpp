#pragma once

#include <functional>
#include <vector>

#include "common/dht/find_nodes.hpp"

namespace larkspur::dht {

// A lookup needs this many responders that agree.
inline constexpr size_t kResponderCount = 2;
// Kademlia's alpha, for a lookup whose latency matters more than its dials.
inline constexpr size_t kParallelQueryCount = 3;

enum class QueryState {
  kUnasked,
  kCached,  // No listing has named it. It is asked only in a dispute or as a last resort.
  kPending,
  kStalled,  // Pending for longer than the short timeout. A late reply still counts.
  kBusy,
  kFailed,
  kSkipped,  // It failed in a recent lookup, and is asked only as a last resort.
  kRelayed,  // It is ranked, but never asked.
  kAnswered,
  kAsker,
};

// The decisions of one iterative lookup, without I/O.
//
// A responder is one of the nearest nodes, or an independent one, that has answered with an
// authoritative listing. The lookup is settled when enough responders agree on the nearest nodes. A
// node on which they disagree is asked directly, and a further responder decides, so one liar can
// neither add a node nor hide one.
class LookupState {
 public:
  // A record for which `has_failed_recently` holds starts as kSkipped.
  LookupState(const Query& query, std::function<bool(const NodeRecord&)> has_failed_recently)
      : query_(query), has_failed_recently_(std::move(has_failed_recently)) {}

  // Adds a record, or updates an older one, and returns the node's state.
  QueryState add_record(RecordPtr record) { return store_record(std::move(record), false).state; }
  // Adds a node that neither its rank nor a member of the target's section has selected. The lookup
  // waits for two such responders unless they stall, so a group cannot confirm itself.
  void add_independent_record(RecordPtr record) {
    store_record(std::move(record), false).is_independent = true;
  }
  // Adds a node as kCached. It must precede the other calls for that node.
  void add_cached_record(RecordPtr record);
  // Returns whether the responder is independent.
  bool add_listing(const NodeListing& listing);
  void set_state(const NodeId& id, QueryState state);
  // Changes the state of all nodes that are in state `from`, and returns their number.
  size_t replace_state(QueryState from, QueryState to);

  struct Plan {
    bool is_settled = false;
    // Whether one of the nearest nodes has answered.
    bool has_near_answer = false;
    bool has_responder = false;
    std::vector<RecordPtr> disputed_nodes;  // To be asked now.
    // Until there is a responder: the unasked ones among the kParallelQueryCount nearest nodes.
    std::vector<RecordPtr> next_hops;
    // Both are nearest first.
    std::vector<RecordPtr> unasked_independent_nodes;
    std::vector<RecordPtr> unasked_nodes;
    size_t missing_responder_count = 0;  // Beyond those that have answered or are pending.
  };
  // Without `needs_exact_ranking`, only a node that no responder lists is disputed.
  Plan make_plan(bool needs_exact_ranking) const;

  std::vector<RecordPtr> get_ranking() const;
  // Returns the nearest nodes that have answered, the authoritative ones first.
  std::vector<RecordPtr> list_responders() const;
  // Returns the nodes that failed or that the responders refuted.
  std::vector<RecordPtr> list_excluded() const;
  // Returns at most `limit` records, nearest first.
  std::vector<RecordPtr> list_nearest(size_t limit) const;

  struct Candidate {
    RecordPtr record;
    uint64_t id_prefix = 0;
    // Nodes without a position in the query's set follow all others, as they can only give hints.
    std::pair<bool, uint64_t> order;
    QueryState state = QueryState::kUnasked;
    bool is_independent = false;
    bool is_authoritative = false;
    uint64_t responder_bit = 0;  // Nonzero once it has given a listing.
    // Only the cache has `record`. The listing with rival_bit has named a lower sequence.
    bool is_only_cached = false;
    uint64_t rival_bit = 0;
    bool has_replaced_cache = false;  // Two listings have, and `record` is theirs.
    uint64_t listed_mask = 0;         // The responder bits of the listings that contain it.

    bool has_failed() const {
      return state == QueryState::kFailed || state == QueryState::kSkipped;
    }
  };
  const std::vector<Candidate>& get_candidates() const { return candidates_; }

  struct Responders {
    size_t count = 0;
    // Their responder bits. Without any responder, as in a new network, those of all nearest nodes.
    uint64_t mask = 0;
  };

 private:
  Candidate* find_candidate(const NodeId& id);
  Candidate& store_record(RecordPtr record, bool is_current);
  Candidate& store_listed_record(const RecordPtr& record, uint64_t responder_bit);
  // Returns the nearest nodes that can still answer.
  std::vector<const Candidate*> select_front() const;
  std::vector<const Candidate*> select_ranked(const Responders& responders) const;

  Query query_;
  std::function<bool(const NodeRecord&)> has_failed_recently_;
  uint64_t next_responder_bit_ = 1;
  std::vector<Candidate> candidates_;  // Sorted by `order`.
};

}  // namespace larkspur::dht
