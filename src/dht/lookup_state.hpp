#pragma once

#include <functional>
#include <vector>

#include "dht/find_nodes.hpp"

namespace larkspur::dht {

enum class QueryState {
  kUnasked,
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
// A responder is one of the nearest nodes, or a preferred one, that has answered with an
// authoritative listing. The lookup is settled when enough responders agree on the nearest nodes. A
// node on which they disagree is asked directly, and a further responder decides, so one liar can
// neither add a node nor hide one.
class LookupState {
 public:
  // With `trusts_seeds`, one responder suffices if it agrees with the seeds. A record for which
  // `has_failed_recently` holds starts as kSkipped.
  LookupState(const Query& query, bool trusts_seeds,
              std::function<bool(const NodeRecord&)> has_failed_recently)
      : query_(query),
        trusts_seeds_(trusts_seeds),
        has_failed_recently_(std::move(has_failed_recently)) {}

  // Adds a record, or updates an older one, and returns the node's state.
  QueryState add_record(RecordPtr record) { return store_record(std::move(record), false).state; }
  // Adds a node of the target's section that can be a responder although it is not among the
  // nearest.
  void add_preferred_record(RecordPtr record) {
    store_record(std::move(record), false).is_preferred = true;
  }
  void add_listing(const NodeListing& listing);
  void set_state(const NodeId& id, QueryState state);
  // Changes the state of all nodes that are in state `from`, and returns their number.
  size_t replace_state(QueryState from, QueryState to);

  struct Plan {
    bool is_settled = false;
    // Whether one of the nearest nodes has answered.
    bool has_near_answer = false;
    bool has_responder = false;
    std::vector<RecordPtr> disputed_nodes;      // To be asked now.
    std::vector<RecordPtr> unasked_responders;  // Nearest first.
    size_t missing_responder_count = 0;         // Beyond those that have answered or are pending.
  };
  Plan make_plan() const;

  std::vector<RecordPtr> get_ranking() const;
  // Returns the nearest nodes that have answered, the authoritative ones first.
  std::vector<RecordPtr> list_responders() const;
  // Returns the nodes that failed or that the responders refuted.
  std::vector<RecordPtr> list_excluded() const;
  // Returns at most `limit` records, nearest first.
  std::vector<RecordPtr> list_nearest(size_t limit) const;
  // Returns whether the listings changed the seeds' ranking.
  bool has_corrected_seeds() const;

  struct Candidate {
    RecordPtr record;
    uint64_t id_prefix = 0;
    // Nodes without a position in the query's set follow all others, as they can only give hints.
    std::pair<bool, uint64_t> order;
    QueryState state = QueryState::kUnasked;
    bool is_seed = false;
    bool is_preferred = false;
    bool is_authoritative = false;
    uint64_t responder_bit = 0;  // Nonzero once it has given a listing.
    uint64_t listed_mask = 0;    // The responder bits of the listings that contain it.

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
  // Returns the nearest nodes that can still answer.
  std::vector<const Candidate*> select_front() const;
  std::vector<const Candidate*> select_ranked(const Responders& responders) const;

  Query query_;
  bool trusts_seeds_;
  std::function<bool(const NodeRecord&)> has_failed_recently_;
  bool has_listing_ = false;
  uint64_t next_responder_bit_ = 1;
  std::vector<Candidate> candidates_;  // Sorted by `order`.
};

}  // namespace larkspur::dht
