#include "node/membership/discovery.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/core/async.hpp"
#include "common/core/coverage_probe.hpp"
#include "common/core/scope_exit.hpp"
#include "node/membership/table_depth.hpp"

namespace larkspur::membership {
namespace {

constexpr size_t kSeedCount = 8;
constexpr int kMaxListingCount = 3;
// One or two unknown siblings are joining nodes that would announce themselves anyway.
constexpr size_t kUnstableCandidateCount = 3;
// Bounds the dials that one peer's false listing can cause.
constexpr size_t kMaxOmissionCheckCount = 32;
constexpr double kJoinerCheckFraction = 1.0 / 64;

}  // namespace

Discovery::Discovery(LocalView& view, Admission& admission, Monitor& monitor,
                     dht::LookupRunner& lookups, SeedList& seeds)
    : view_(view),
      admission_(admission),
      monitor_(monitor),
      lookups_(lookups),
      seeds_(seeds),
      checked_omissions_(view.context.loop, kMaxGracePeriod, dht::kMaxPeerCount),
      woken_(view.context.loop),
      scope_(view.context.loop) {
  view.changes.add_listener([this] { handle_table_change(); });
}

void Discovery::join_section() {
  // Only pings count as contacts, so after a slow self-check the first one would look like the end
  // of an outage, and cause another listing.
  view_.health.record_contact();
  if (generation_ == 0) scope_.spawn(run_maintenance());
  ++generation_;
  for (RecordPtr& peer :
       view_.table.get_index().sample_dialable(view_.context.random, SeedList::kCapacity / 2)) {
    seeds_.add_contact(std::move(peer));
  }
  invalidate_view();
  view_.dense_depth.reset();
  view_.reset_table(view_.context.get_parameters().section_depth);
}

void Discovery::invalidate_view() {
  if (generation_ == 0) return;
  ++generation_;
  if (std::exchange(view_.known_depth, std::nullopt)) view_.changes.report_own_change();
  woken_.notify_all();
}

bool Discovery::needs_listing() const { return view_.known_depth != view_.table.get_depth(); }

void Discovery::handle_table_change() {
  if (needs_listing()) return woken_.notify_all();
  if (view_.table.get_peer_count() == 0) return invalidate_view();
  update_depth();
  for (int index = 0; index < view_.table.get_depth(); ++index) {
    const AddressRange bucket = view_.table.get_bucket_range(index);
    if (view_.table.get_index().get_records(bucket).size() < dht::kBucketSize / 2) {
      woken_.notify_all();
    }
  }
}

dht::LookupStart Discovery::make_start(const dht::Query& query) {
  dht::LookupStart start{.query = query, .own_record = view_.get_own_record()};
  start.seeds = view_.table.get_index().list_next_hops(query.target, kSeedCount);
  if (!view_.known_depth) {
    std::ranges::move(seeds_.list_usable_records(), std::back_inserter(start.seeds));
  }
  start.list_fallbacks = [this] {
    return view_.table.get_index().sample_dialable(view_.context.random, kSeedCount);
  };
  return start;
}

Task<Result<dht::LookupState>> Discovery::run_lookup(dht::Query query) {
  return lookups_.run_lookup(make_start(query));
}

dht::LookupStart Discovery::make_member_start(Position target) {
  dht::LookupStart start = make_start(dht::make_member_query(target));
  start.needs_exact_ranking = false;
  return start;
}

Task<Result<dht::LookupState>> Discovery::find_members(Position target) {
  return lookups_.run_lookup(make_member_start(target));
}

Task<Result<dht::SectionListing>> Discovery::list_section(Position target,
                                                          std::vector<RecordPtr> known_records) {
  auto listing = co_await lookups_.list_section(make_member_start(target), known_records);
  if (listing || view_.get_own_record()->is_relayed() ||
      !view_.table.get_sibling_range().contains(target) ||
      !std::ranges::all_of(view_.table.get_index().get_records(), &NodeRecord::is_relayed))
    co_return listing;
  // A lookup asks no relayed node, so it cannot succeed at the only dialable one.
  std::vector<RecordPtr> responders;
  std::ranges::sample(view_.table.get_siblings(), std::back_inserter(responders),
                      dht::kResponderCount, view_.context.random);
  if (responders.empty()) co_return listing;
  dht::RecordIndex records;
  for (const RecordPtr& responder : responders) {
    CO_ASSIGN_OR_RETURN(const dht::SectionListing listed,
                        co_await dht::query_section(view_.context, responder,
                                                    view_.table.get_depth(), known_records));
    for (const RecordPtr& record : listed.records) records.insert_if_newer(record);
  }
  co_return dht::SectionListing{view_.table.get_sibling_range(),
                                dht::copy_records(records.get_records())};
}

Task<> Discovery::merge_with(std::vector<RecordPtr> seeds) {
  dht::LookupStart start{.query = dht::make_member_query(view_.get_own_record()->id.get_prefix()),
                         .seeds = std::move(seeds),
                         .own_record = view_.get_own_record()};
  auto listing = co_await lookups_.list_section(
      std::move(start), view_.list_members(view_.table.get_sibling_range()));
  if (listing)
    nominate_candidates(std::move(listing->records), Admission::Source::kUnverifiedReport);
}

Task<> Discovery::run_maintenance() {
  Random& random = view_.context.random;
  Backoff join_backoff = kJoinBackoff;
  Backoff refresh_backoff = kRefreshBackoff;
  while (true) {
    if (needs_listing()) {
      refresh_backoff.reset();
      if (co_await converge_view()) continue;
      // An initial node's first peer ends the wait.
      const bool was_alone = view_.table.get_peer_count() == 0;
      const auto has_first_peer = [&] { return was_alone && view_.table.get_peer_count() > 0; };
      co_await wait_until(view_.context.loop, woken_, join_backoff.take_delay(random),
                          has_first_peer);
      continue;
    }
    join_backoff.reset();
    const Duration delay = refresh_backoff.take_delay(random);
    // The lookup for a bucket that has just lost its peers may have found other dead nodes.
    const bool has_unexplained_gap =
        std::ranges::any_of(std::views::iota(0, view_.table.get_depth()), [&](int index) {
          return view_.table.get_index().get_records(view_.table.get_bucket_range(index)).empty() &&
                 !empty_buckets_.test(index);
        });
    co_await woken_.wait_for(has_unexplained_gap ? std::min(delay, kRecoveryInterval) : delay);
    if (needs_listing()) continue;
    // Gossip misses a node until its monitors have admitted it.
    if (const auto subjects = monitor_.list_subjects();
        delay < kProbeInterval && !subjects.empty()) {
      compare_tables(subjects[random.generate_below(subjects.size())]);
    }
    co_await fill_buckets();
    if (!needs_listing()) update_depth();
  }
}

Task<bool> Discovery::converge_view() {
  const uint64_t generation = generation_;
  TaskScope bucket_filling(view_.context.loop);
  bucket_filling.spawn(fill_buckets());
  // Nodes that join at the same time are missing from the first listing.
  for (int listing_count = 1; listing_count <= kMaxListingCount; ++listing_count) {
    const Result<size_t> candidate_count = co_await admit_siblings();
    if (!candidate_count) {
      spdlog::debug("cannot list the section: {}", candidate_count.error().message);
      co_return false;
    }
    if (*candidate_count < kUnstableCandidateCount) break;
  }
  co_await bucket_filling.wait_for_all();
  if (view_.table.get_peer_count() == 0) co_return false;
  update_depth();
  if (generation == generation_) {
    spdlog::debug("the view is complete, with {} peers", view_.table.get_peer_count());
    view_.known_depth = view_.table.get_depth();
    view_.changes.report_own_change();
  }
  co_return true;
}

Task<Result<size_t>> Discovery::admit_siblings() {
  std::vector<RecordPtr> listed;
  std::vector<RecordPtr> candidates;
  for (Position target = 0;; ++target) {
    // The offset within a section is the node's own, so that joiners ask different members.
    target = std::max(target, view_.table.get_sibling_range().first) |
             (view_.get_own_record()->id.get_prefix() &
              ~Position{0} >> view_.context.get_parameters().section_depth);
    CO_ASSIGN_OR_RETURN(
        dht::SectionListing listing,
        co_await list_section(target, view_.list_members(view_.table.get_sibling_range())));
    std::erase_if(listing.records, [&](const RecordPtr& record) {
      return !view_.table.is_sibling(*record) || std::ranges::count(listed, record) > 0;
    });
    std::ranges::copy(listing.records, std::back_inserter(listed));
    // The view is complete only after their dials, so a false list needs no second report here.
    for (const RecordPtr& record : listing.records) view_.report_sibling(record);
    std::ranges::move(nominate_candidates(std::move(listing.records), Admission::Source::kListing),
                      std::back_inserter(candidates));
    if (!candidates.empty()) update_depth(candidates);
    target = listing.range.get_last();
    if (target >= view_.table.get_sibling_range().get_last()) break;
  }
  spdlog::debug("the section has {} listed nodes, of which {} need a dial", listed.size(),
                candidates.size());
  co_await admission_.wait_for_dials(candidates);
  const size_t missing_count = std::ranges::count_if(
      listed, [&](const RecordPtr& record) { return view_.needs_dial(*record); });
  if (2 * missing_count <= listed.size()) co_return candidates.size();
  co_return make_error(ErrorCode::kNetworkUnreachable, "{} of {} listed nodes did not answer",
                       missing_count, listed.size());
}

Task<> Discovery::fill_buckets() {
  std::vector<Task<bool>> tasks;
  tasks.reserve(view_.table.get_depth());
  for (int index = 0; index < view_.table.get_depth(); ++index) tasks.push_back(fill_bucket(index));
  co_await gather(view_.context.loop, std::move(tasks));
}

// A random target spreads the entries over the bucket's sections.
Task<bool> Discovery::fill_bucket(int index) {
  const AddressRange bucket = view_.table.get_bucket_range(index);
  const size_t old_size = view_.table.get_index().get_records(bucket).size();
  for (size_t size = old_size; size < dht::kBucketSize; size += 2) {
    const Position target =
        bucket.first | (view_.context.random() & (bucket.get_last() ^ bucket.first));
    const auto state = co_await find_members(target);
    if (!state) co_return false;
    std::vector<RecordPtr> candidates;
    empty_buckets_.set(index);
    for (const dht::LookupState::Candidate& found : state->get_candidates()) {
      const RecordPtr& record = found.record;
      if (!bucket.contains(found.id_prefix) || record->is_relayed() || !record->has_positions() ||
          found.has_failed()) {
        continue;
      }
      empty_buckets_.reset(index);
      if (candidates.size() < 2 &&
          admission_.nominate_candidate(record, Admission::Source::kListing)) {
        candidates.push_back(record);
      }
    }
    if (candidates.empty()) break;
    co_await admission_.wait_for_dials(std::move(candidates));
  }
  co_return true;
}

void Discovery::compare_tables(RecordPtr peer) {
  if (needs_listing() || std::exchange(is_comparing_, true)) return;
  scope_.spawn(run_comparison(std::move(peer)));
}

Task<> Discovery::run_comparison(RecordPtr peer) {
  const ScopeExit end_comparison([this] { is_comparing_ = false; });
  std::vector<RecordPtr> members = view_.list_members(view_.table.get_sibling_range());
  auto listing = co_await dht::query_section(view_.context, peer, view_.table.get_depth(), members);
  if (!listing) co_return;
  std::ranges::sort(listing->records, {}, &NodeRecord::id);
  monitor_.resend_missed_reports(peer, listing->records);
  for (const RecordPtr& record : listing->records)
    view_.report_sibling(record, peer->id.get_prefix());
  const bool is_overloaded = view_.suspects_overload(peer->id.get_prefix());
  // An omission is news if another peer makes it, or this one has listed the member since.
  const uint64_t key_offset =
      is_overloaded || view_.health.is_near_overload() ? 0 : dht::compute_fingerprint(*peer);
  if (key_offset != 0) {
    for (const RecordPtr& record : listing->records)
      checked_omissions_.erase_key(record->id.get_prefix() + key_offset);
  }
  std::erase_if(members, [&](const RecordPtr& member) {
    const uint64_t id_prefix = member->id.get_prefix();
    // Under overload a joining node is missing from many tables for minutes.
    if (is_overloaded && !member->has_active_positions() &&
        view_.context.random.generate_fraction() >= kJoinerCheckFraction)
      return true;
    // A joiner's dials take a moment, but an active peer's monitors may have restarted without it.
    const bool may_be_joining =
        view_.was_admitted_recently(id_prefix) &&
        (key_offset == 0 || !member->is_relayed() || !member->has_active_positions());
    return !listing->range.contains(id_prefix) || may_be_joining ||
           checked_omissions_.contains(id_prefix + key_offset) ||
           std::ranges::binary_search(listing->records, member->id, {}, &NodeRecord::id);
  });
  std::ranges::shuffle(members, view_.context.random);
  // An overloaded peer lacks many live nodes, because it admits them slowly.
  const size_t limit = is_overloaded ? 1 : kMaxOmissionCheckCount;
  members.resize(std::min(members.size(), limit));
  for (const RecordPtr& omitted : members) {
    checked_omissions_.insert_key(omitted->id.get_prefix() + key_offset);
    monitor_.raise_suspicion(omitted->id.get_prefix());
  }
  // The peer's own probe of a node that this one has just evicted may still be running.
  std::erase_if(listing->records, [&](const RecordPtr& record) {
    return view_.evicted_peers.was_evicted_since(*record, view_.get_time() - kProbeTimeout);
  });
  nominate_candidates(std::move(listing->records), Admission::Source::kUnverifiedReport);
  // Tables differ for as long as overload delays admissions.
  if (view_.health.is_near_overload()) co_await sleep_for(view_.context.loop, kProbeInterval);
}

void Discovery::handle_readmission(const RecordPtr& peer) {
  const TimePoint now = view_.get_time();
  const EvictedPeers& evicted = view_.evicted_peers;
  if (now < next_merge_time_ ||
      evicted.count_evictions_since(now - kHistoryLifetime) <=
          evicted.list_returning_peers(now).size() + view_.table.get_siblings().size() / 4) {
    return;
  }
  next_merge_time_ = now + kRecoveryInterval;
  scope_.spawn(merge_table_of(peer));
}

// A very different table is that of the partition's other side. A peer that was only paused has
// nearly the same one, and may list a few dead nodes.
Task<> Discovery::merge_table_of(RecordPtr peer) {
  const std::vector<RecordPtr> members = view_.list_members(view_.table.get_sibling_range());
  auto listing = co_await dht::query_section(view_.context, peer, view_.table.get_depth(), members);
  if (!listing) co_return;
  const size_t common_count = std::ranges::count_if(listing->records, [&](const RecordPtr& record) {
    return view_.find_peer(record->id) != nullptr;
  });
  if (3 * common_count >= 2 * std::max(members.size(), listing->records.size())) co_return;
  // A peer that shares many members may be on its side, and still evicting the other one.
  // A false return would be spread, and would then suppress the true one.
  const bool may_lag = 3 * common_count >= members.size();
  for (RecordPtr& record : listing->records) {
    if (may_lag &&
        view_.evicted_peers.was_evicted_since(*record, view_.get_time() - kEvictionDelay)) {
      admission_.nominate_candidate(std::move(record), Admission::Source::kUnverifiedReport);
    } else {
      admission_.nominate_reached_node(std::move(record));
    }
  }
}

std::vector<RecordPtr> Discovery::nominate_candidates(std::vector<RecordPtr> records,
                                                      Admission::Source source) {
  std::erase_if(records, [&](const RecordPtr& record) {
    return !admission_.nominate_candidate(record, source);
  });
  return records;
}

void Discovery::record_dense_depth(const NodeRecord& peer, const wire::NodeCondition& condition) {
  if (view_.table.is_sibling(peer) || !condition.has_dense_depth()) return;
  const uint64_t id_prefix = peer.id.get_prefix();
  const int index = std::countl_zero(id_prefix ^ view_.get_own_record()->id.get_prefix());
  const int depth = dht::decode_depth(condition.dense_depth());
  if (view_.find_peer(id_prefix)) dense_depths_[id_prefix] = depth;
  if (depth > index || needs_listing()) return;
  // The bucket's other peers must agree, so their answers are needed now.
  for (const uint64_t other :
       view_.table.get_index().get_id_prefixes(view_.table.get_bucket_range(index))) {
    const auto entry = dense_depths_.find(other);
    if (entry == dense_depths_.end() || entry->second > index) monitor_.raise_suspicion(other);
  }
  update_depth();
}

// Siblings with a narrower table send this node no news from outside it.
void Discovery::record_subject_depth(int depth) {
  narrower_subjects_ <<= 1;
  narrower_subjects_.set(0, depth > view_.table.get_depth());
  if ((narrower_subjects_.test(0) || is_widening_deferred_) && !needs_listing()) update_depth();
  // The nodes that have made the rest of the range dense may never have called this one.
  if (narrower_subjects_.all() && !needs_listing()) {
    narrower_subjects_.reset();
    scope_.spawn(relist_siblings());
  }
}

Task<> Discovery::relist_siblings() { std::ignore = co_await admit_siblings(); }

// One dishonest peer must not make this node dial the whole network.
bool Discovery::is_sparse_bucket(int index) const {
  const auto peers = view_.table.get_index().get_id_prefixes(view_.table.get_bucket_range(index));
  if (peers.empty()) return empty_buckets_.test(index);
  return std::ranges::all_of(peers, [&](uint64_t id_prefix) {
    const auto entry = dense_depths_.find(id_prefix);
    return entry != dense_depths_.end() && entry->second <= index;
  });
}

void Discovery::update_depth(const std::vector<RecordPtr>& candidates) {
  const NetworkParameters& parameters = view_.context.get_parameters();
  const dht::PeerTable& table = view_.table;
  if (parameters.section_depth == 0) return;
  std::erase_if(dense_depths_, [&](const auto& entry) {
    return !view_.find_peer(entry.first) || table.get_sibling_range().contains(entry.first);
  });
  int max_depth = parameters.section_depth;
  for (int index = table.get_depth() - 1; index >= 0; --index) {
    if (is_sparse_bucket(index)) max_depth = index;
  }
  std::vector<RecordPtr> members = view_.list_members(table.get_sibling_range());
  std::ranges::copy_if(candidates, std::back_inserter(members),
                       [&](const RecordPtr& record) { return !view_.find_peer(record->id); });
  const DepthChoice choice =
      choose_depth(table, members, parameters, max_depth, narrower_subjects_.count() > 1);
  const bool is_wider = choice.table_depth < table.get_depth();
  // In the minority of a partition, a wider table would multiply the dials after its healing.
  const bool has_lost_quarter =
      3 * view_.evicted_peers.count_evictions_since(view_.get_time() - kMaxGracePeriod) >
      table.get_siblings().size();
  const bool may_wait =
      has_lost_quarter && table.get_siblings().size() >= parameters.get_copy_count();
  is_widening_deferred_ = is_wider && (!candidates.empty() || may_wait);
  if (is_widening_deferred_) return;
  view_.dense_depth = choice.dense_depth;
  if (choice.table_depth == table.get_depth()) return;
  spdlog::info("the sibling list now has depth {}", choice.table_depth);
  empty_buckets_.reset();
  narrower_subjects_.reset();
  view_.set_table_depth(choice.table_depth);
  if (!is_wider) return;
  record_coverage<"discovery.table_widened">();
  ++generation_;
  woken_.notify_all();
}

}  // namespace larkspur::membership
