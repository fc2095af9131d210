#include "common/dht/lookup_state.hpp"

#include <algorithm>

#include "common/dht/peer_table.hpp"

namespace larkspur::dht {
namespace {

using Candidate = LookupState::Candidate;

constexpr size_t kFrontCount = 8;
constexpr size_t kDisputeResponderCount = 3;

// How the responders other than the node itself judge it.
struct ListingCounts {
  ListingCounts(const Candidate& candidate, const LookupState::Responders& responders)
      : listed_count(
            std::popcount(responders.mask & ~candidate.responder_bit & candidate.listed_mask)),
        omitted_count(
            std::popcount(responders.mask & ~candidate.responder_bit & ~candidate.listed_mask)),
        is_authoritative(responders.count > 0) {}

  bool is_confirmed() const { return listed_count >= 2 && listed_count > omitted_count; }
  bool is_refuted() const { return omitted_count >= 2 && omitted_count > listed_count; }

  size_t listed_count;
  size_t omitted_count;
  bool is_authoritative;
};

// A node that its neighbors list stays ranked even if it does not answer the asker, because all
// participants must rank alike. One that answers but that no neighbor admits, as after a
// revocation, is dropped.
bool is_excluded(const Candidate& candidate, const ListingCounts& listings) {
  if (candidate.state == QueryState::kAsker) return false;
  if (candidate.has_failed()) return listings.omitted_count > listings.listed_count;
  const bool is_silent =
      candidate.state == QueryState::kStalled || candidate.state == QueryState::kRelayed;
  if (is_silent && listings.is_refuted()) return true;
  return listings.is_authoritative && listings.listed_count == 0 &&
         listings.omitted_count >= kDisputeResponderCount;
}

bool has_current_record(const Candidate& candidate) {
  return candidate.state == QueryState::kAnswered || candidate.state == QueryState::kAsker;
}

bool is_alive(const Candidate& candidate) {
  return has_current_record(candidate) || candidate.state == QueryState::kBusy;
}

bool is_disputed(const Candidate& candidate, const ListingCounts& listings) {
  if (candidate.state == QueryState::kAsker || !listings.is_authoritative) return false;
  if (listings.omitted_count == 0 || listings.is_confirmed()) return false;
  return listings.listed_count == 0 || !is_alive(candidate);
}

LookupState::Responders find_responders(const std::vector<const Candidate*>& front) {
  LookupState::Responders responders;
  responders.count = std::ranges::count_if(front, &Candidate::is_authoritative);
  for (const Candidate* candidate : front) {
    if (candidate->is_authoritative || responders.count == 0)
      responders.mask |= candidate->responder_bit;
  }
  return responders;
}

}  // namespace

Candidate* LookupState::find_candidate(const NodeId& id) {
  const auto match = std::ranges::find(candidates_, id.get_prefix(), &Candidate::id_prefix);
  return match == candidates_.end() ? nullptr : &*match;
}

// What a node says of itself is current even with a lower sequence, as after a lost disk.
Candidate& LookupState::store_record(RecordPtr record, bool is_current) {
  Candidate candidate{.id_prefix = record->id.get_prefix()};
  if (Candidate* known = find_candidate(record->id)) {
    if (known->state == QueryState::kCached) known->state = QueryState::kUnasked;
    const bool is_newer = record->sequence > known->record->sequence && !has_current_record(*known);
    if (record == known->record || (!is_current && !is_newer)) return *known;
    candidate = *known;
    if (candidate.has_failed() || candidate.state == QueryState::kRelayed) {
      candidate.state = QueryState::kUnasked;
    }
    candidates_.erase(candidates_.begin() + (known - candidates_.data()));
  }
  if (candidate.state == QueryState::kUnasked) {
    if (has_failed_recently_(*record)) candidate.state = QueryState::kSkipped;
    if (record->is_relayed()) candidate.state = QueryState::kRelayed;
  }
  auto distance = compute_distance(*record, query_.target, query_.set);
  const bool is_unranked = !distance;
  if (is_unranked)
    distance = compute_distance(*record, query_.target, PositionSet::kActiveAndSyncing);
  candidate.order = {is_unranked, distance.value_or(UINT64_MAX)};
  candidate.record = std::move(record);
  const auto next = std::ranges::upper_bound(candidates_, candidate.order, {}, &Candidate::order);
  return *candidates_.insert(next, std::move(candidate));
}

void LookupState::add_cached_record(RecordPtr record) {
  Candidate& candidate = store_record(std::move(record), false);
  candidate.is_only_cached = !has_current_record(candidate);
  if (candidate.state == QueryState::kUnasked) candidate.state = QueryState::kCached;
}

// A node that has lost its state, and whose clock was ahead, signs lower sequences than before.
Candidate& LookupState::store_listed_record(const RecordPtr& record, uint64_t responder_bit) {
  Candidate& candidate = store_record(record, false);
  candidate.is_only_cached &=
      candidate.record->sequence > record->sequence && !has_current_record(candidate);
  // A peer that only lags behind the node's gossip lists the same route.
  if (!candidate.is_only_cached || has_same_route(*candidate.record, *record)) return candidate;
  const uint64_t rival_bit = std::exchange(candidate.rival_bit, responder_bit);
  if (rival_bit == 0 || rival_bit == responder_bit) return candidate;
  candidate.is_only_cached = false;
  candidate.has_replaced_cache = true;
  return store_record(record, true);
}

bool LookupState::add_listing(const NodeListing& listing) {
  Candidate& responder = store_record(listing.responder, true);
  responder.state = QueryState::kAnswered;
  responder.is_authoritative = listing.is_authoritative;
  if (responder.responder_bit == 0) {
    responder.responder_bit = std::exchange(next_responder_bit_, next_responder_bit_ << 1);
  }
  const uint64_t responder_bit = responder.responder_bit;
  const bool is_independent = responder.is_independent;
  for (const RecordPtr& record : listing.records) {
    store_listed_record(record, responder_bit).listed_mask |= responder_bit;
  }
  return is_independent;
}

void LookupState::set_state(const NodeId& id, QueryState state) {
  Candidate& candidate = *find_candidate(id);
  if (!has_current_record(candidate)) candidate.state = state;
}

size_t LookupState::replace_state(QueryState from, QueryState to) {
  size_t replaced_count = 0;
  for (Candidate& candidate : candidates_) {
    if (candidate.state != from) continue;
    candidate.state = to;
    ++replaced_count;
  }
  return replaced_count;
}

std::vector<const Candidate*> LookupState::select_front() const {
  std::vector<const Candidate*> front;
  for (const Candidate& candidate : candidates_) {
    const bool can_answer = !candidate.has_failed() && candidate.state != QueryState::kStalled &&
                            candidate.state != QueryState::kRelayed &&
                            candidate.state != QueryState::kCached;
    if (can_answer && (front.size() < kFrontCount || candidate.is_independent))
      front.push_back(&candidate);
  }
  return front;
}

std::vector<const Candidate*> LookupState::select_ranked(const Responders& responders) const {
  // Failure domains can skip nodes, so rank_nodes gets more than it returns.
  const size_t limit =
      query_.failure_domain == FailureDomain::kNode ? query_.count + 1 : candidates_.size();
  std::vector<const Candidate*> eligible;
  std::vector<RecordPtr> records;
  for (const Candidate& candidate : candidates_) {
    if (eligible.size() == limit) break;
    if (is_excluded(candidate, {candidate, responders}) || query_.omits_node(*candidate.record))
      continue;
    eligible.push_back(&candidate);
    records.push_back(candidate.record);
  }
  std::vector<const Candidate*> ranked;
  for (const RecordPtr& record : query_.rank_candidates(records)) {
    ranked.push_back(*std::ranges::find(eligible, record, &Candidate::record));
  }
  return ranked;
}

LookupState::Plan LookupState::make_plan(bool needs_exact_ranking) const {
  Plan plan;
  const auto front = select_front();
  const Responders responders = find_responders(front);
  const auto ranked = select_ranked(responders);
  bool has_dispute = false;
  for (size_t rank = 0; rank < ranked.size(); ++rank) {
    const Candidate& candidate = *ranked[rank];
    const ListingCounts listings(candidate, responders);
    if (!is_disputed(candidate, listings) || (!needs_exact_ranking && listings.listed_count > 0))
      continue;
    has_dispute = true;
    if (candidate.state == QueryState::kUnasked || candidate.state == QueryState::kCached)
      plan.disputed_nodes.push_back(candidate.record);
  }

  plan.has_responder = responders.count > 0;
  size_t expected_count = responders.count;
  size_t independent_count = 0;
  bool awaits_independent_node = false;
  for (size_t rank = 0; rank < front.size(); ++rank) {
    const Candidate& candidate = *front[rank];
    plan.has_near_answer |= candidate.state == QueryState::kAnswered;
    if (candidate.is_independent && candidate.is_authoritative) ++independent_count;
    if (candidate.state == QueryState::kPending) {
      ++expected_count;
      awaits_independent_node |= candidate.is_independent;
    }
    if (candidate.state != QueryState::kUnasked) continue;
    (candidate.is_independent ? plan.unasked_independent_nodes : plan.unasked_nodes)
        .push_back(candidate.record);
    if (!plan.has_responder && rank < kParallelQueryCount)
      plan.next_hops.push_back(candidate.record);
  }
  const size_t required_count = has_dispute ? kDisputeResponderCount : kResponderCount;
  plan.missing_responder_count = required_count - std::min(required_count, expected_count);
  plan.is_settled = !has_dispute && responders.count >= required_count &&
                    (independent_count >= kResponderCount || !awaits_independent_node);
  return plan;
}

std::vector<RecordPtr> LookupState::get_ranking() const {
  std::vector<RecordPtr> ranking;
  for (const Candidate* candidate : select_ranked(find_responders(select_front()))) {
    ranking.push_back(candidate->record);
  }
  return ranking;
}

std::vector<RecordPtr> LookupState::list_responders() const {
  std::vector<RecordPtr> records;
  for (const bool is_authoritative : {true, false}) {
    for (const Candidate* candidate : select_front()) {
      if (candidate->state == QueryState::kAnswered &&
          candidate->is_authoritative == is_authoritative) {
        records.push_back(candidate->record);
      }
    }
  }
  return records;
}

std::vector<RecordPtr> LookupState::list_excluded() const {
  const Responders responders = find_responders(select_front());
  std::vector<RecordPtr> excluded;
  size_t rank = 0;
  for (const Candidate& candidate : candidates_) {
    const bool is_ranked = !candidate.order.first && rank < query_.count;
    if (candidate.has_failed() || (is_ranked && is_excluded(candidate, {candidate, responders}))) {
      excluded.push_back(candidate.record);
    } else {
      ++rank;
    }
  }
  return excluded;
}

std::vector<RecordPtr> LookupState::list_nearest(size_t limit) const {
  std::vector<RecordPtr> records;
  for (const Candidate& candidate : candidates_) {
    if (records.size() == limit) break;
    records.push_back(candidate.record);
  }
  return records;
}

}  // namespace larkspur::dht
