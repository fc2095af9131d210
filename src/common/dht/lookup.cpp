#include "common/dht/lookup.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/async.hpp"
#include "common/core/hedge.hpp"
#include "common/dht/timers.hpp"

namespace larkspur::dht {
namespace {

constexpr size_t kMaxFailureCount = 4096;
// Bounds the memory of a lookup that liars keep supplying with records.
constexpr size_t kMaxListingCount = 64;
constexpr size_t kMinListingCount = 3;
constexpr size_t kKnownRecordSlack = 4;

// The union of the sibling lists that have arrived for one target.
struct SectionUnion {
  RecordIndex index;
  AddressRange range;
  size_t listing_count = 0;
};

// Succeeds once `result` has enough lists.
Task<Result<>> add_sibling_list(NetworkContext context, RecordPtr responder, Position target,
                                const std::vector<RecordPtr>& known_records, SectionUnion& result) {
  auto records =
      result.listing_count > 0 ? copy_records(result.index.get_records()) : known_records;
  CO_ASSIGN_OR_RETURN(SectionListing listing,
                      co_await query_section(context, std::move(responder), 0, std::move(records)));
  for (RecordPtr& record : listing.records) result.index.insert_if_newer(std::move(record));
  // The smaller range counts, so that one liar cannot hide other sections.
  if (listing.range.contains(target) &&
      (result.listing_count == 0 || listing.range.prefix_length > result.range.prefix_length)) {
    result.range = listing.range;
  }
  if (++result.listing_count >= kResponderCount) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "only one node has listed the section");
}

}  // namespace

class LookupRunner::Lookup {
 public:
  Lookup(LookupRunner& runner, LookupStart start)
      : runner_(runner),
        context_(runner.context_),
        start_(std::move(start)),
        state_(start_.query.with_sanctions(runner.revocations_.get_sanctions(),
                                           context_.get_parameters()),
               [&runner](const NodeRecord& record) {
                 return runner.health_by_fingerprint_.get_health(compute_fingerprint(record))
                     .is_backing_off(runner.context_.loop.get_time());
               }),
        changed_(context_.loop),
        queries_(context_.loop) {
    if (start_.own_record) {
      state_.add_record(start_.own_record);
      state_.set_state(start_.own_record->id, QueryState::kAsker);
    }
    for (auto* records : {&start_.cached_records, &start_.seeds, &start_.independent_records})
      erase_revoked(*records);
    for (const RecordPtr& record : start_.cached_records) state_.add_cached_record(record);
    for (const RecordPtr& record : start_.seeds) state_.add_record(record);
    for (const RecordPtr& record : start_.independent_records)
      state_.add_independent_record(record);
  }

  Task<Result<LookupState>> run() {
    const TimePoint deadline = context_.loop.get_time() + kLookupTimeout;
    // The fallbacks come from the cache too, so the bootstrap nodes precede them.
    if (!start_.cached_records.empty() && start_.independent_records.empty()) {
      start_bootstrap_queries();
      co_await wait_until(context_.loop, changed_, get_stall_timeout(),
                          [this] { return has_useful_answer_ || running_count_ == 0; });
      if (!has_useful_answer_) start_fallback();
    }
    while (context_.loop.get_time() < deadline && listing_count_ < kMaxListingCount) {
      LookupState::Plan plan = state_.make_plan(start_.needs_exact_ranking);
      if (plan.is_settled) co_return std::move(state_);
      start_queries(plan);
      if (!has_useful_answer_ && (running_count_ == 0 || stall_count_ >= 2)) start_fallback();
      if (running_count_ > 0) {
        co_await changed_.wait_for(deadline - context_.loop.get_time());
      } else if (!co_await widen_search(plan)) {
        // Too few responders exist, as in a new network, and all nearest nodes have been asked.
        if (has_useful_answer_ && plan.has_near_answer) co_return std::move(state_);
        break;
      }
    }
    co_return get_error();
  }

 private:
  bool is_revoked(const RecordPtr& record) const {
    return runner_.revocations_.is_revoked(record->id);
  }

  void erase_revoked(std::vector<RecordPtr>& records) const {
    std::erase_if(records, [&](const RecordPtr& record) { return is_revoked(record); });
  }

  bool is_in_section(const NodeRecord& record) const {
    return AddressRange::from_prefix(start_.query.target, context_.get_parameters().section_depth)
        .contains(record.id.get_prefix());
  }

  Duration get_stall_timeout() const {
    // If most replies are slow, more queries would only add to the load.
    const RttEstimator& latency = runner_.latency_;
    const Duration timeout = latency.get_timeout(kMinStallTimeout, kMaxStallTimeout);
    return latency.has_sample() ? std::max(timeout, 2 * latency.get_smoothed_rtt()) : timeout;
  }

  void start_queries(LookupState::Plan& plan) {
    const auto start_planned_query = [&](const RecordPtr& record) {
      start_query(record);
      std::erase(plan.unasked_independent_nodes, record);
      std::erase(plan.unasked_nodes, record);
    };
    std::ranges::for_each(plan.disputed_nodes, start_planned_query);
    // Each stall widens the search, so that many dead seeds do not cost a timeout each.
    size_t count = plan.missing_responder_count;
    if (count > 0 && !has_useful_answer_) count += stall_count_;
    if (start_.is_parallel) {
      std::ranges::for_each(plan.next_hops, start_planned_query);
      count -= std::min(count, plan.next_hops.size());
    }
    for (; count > 0; --count) {
      const std::vector<RecordPtr>& nodes = plan.unasked_independent_nodes.empty()
                                                ? plan.unasked_nodes
                                                : plan.unasked_independent_nodes;
      if (nodes.empty()) return;
      const auto connected = std::ranges::find_if(nodes, [&](const RecordPtr& record) {
        return context_.transport.is_connected(record->key);
      });
      start_planned_query(RecordPtr(connected == nodes.end() ? nodes.front() : *connected));
    }
  }

  void start_query(const RecordPtr& record) {
    state_.set_state(record->id, QueryState::kPending);
    ++running_count_;
    queries_.spawn(ask_node(record));
  }

  void start_fallback() {
    if (std::exchange(has_started_fallback_, true)) return;
    if (start_.list_fallbacks) {
      for (const RecordPtr& record : start_.list_fallbacks()) {
        if (state_.add_record(record) == QueryState::kUnasked) start_query(record);
      }
    }
    start_bootstrap_queries();
  }

  void start_bootstrap_queries() {
    std::vector<std::vector<Task<Result<>>>> sequences(start_.is_parallel ? kParallelQueryCount
                                                                          : 1);
    for (size_t index = 0; HostPort & host : shuffle_bootstrap_hosts(context_)) {
      sequences[index++ % sequences.size()].push_back(ask_bootstrap_host(std::move(host)));
    }
    for (auto& attempts : sequences) {
      ++running_count_;
      queries_.spawn(ask_bootstrap_hosts(std::move(attempts)));
    }
  }

  // Is called when no query is left and the lookup is not settled. Returns false if nothing helps.
  Task<bool> widen_search(const LookupState::Plan& plan) {
    // The few nodes that answered may have hidden the rest of the network.
    if (has_useful_answer_ && listing_count_ < kMinListingCount &&
        !std::exchange(asks_all_bootstrap_hosts_, true)) {
      has_started_fallback_ = false;
      start_fallback();
      co_return true;
    }
    if (state_.replace_state(QueryState::kCached, QueryState::kUnasked) > 0) co_return true;
    if (plan.has_responder) co_return false;
    if (state_.replace_state(QueryState::kSkipped, QueryState::kUnasked) > 0) co_return true;
    if (!std::exchange(has_busy_answer_, false)) co_return false;
    was_busy_ = true;
    has_started_fallback_ = false;
    state_.replace_state(QueryState::kBusy, QueryState::kUnasked);
    co_await sleep_for(context_.loop, context_.random.add_jitter(kBusyRetryDelay));
    co_return true;
  }

  bool needs_bootstrap_host() const { return !has_useful_answer_ || asks_all_bootstrap_hosts_; }

  std::unexpected<Error> get_error() const {
    if (was_busy_ || has_useful_answer_) {
      return make_error(ErrorCode::kOverloaded, "the nodes nearest to {:016x} are busy or slow",
                        start_.query.target);
    }
    return make_error(
        ErrorCode::kNetworkUnreachable,
        "no known node and none of the {} bootstrap endpoints gave a list of nodes: {}",
        context_.network.bootstrap_endpoints.size(), last_failure_);
  }

  Task<> ask_node(RecordPtr record) {
    Timer stall_timer(context_.loop);
    stall_timer.schedule(get_stall_timeout(), [this, &record] {
      state_.set_state(record->id, QueryState::kStalled);
      ++stall_count_;
      changed_.notify_all();
    });
    const Result<> result = co_await send_query(get_relayable_destination(record), record);
    if (result) {
      runner_.clear_failure(*record);
    } else if (result.error().code == ErrorCode::kBusy) {
      state_.set_state(record->id, QueryState::kBusy);
    } else {
      state_.set_state(record->id, QueryState::kFailed);
      runner_.mark_failed(*record);
    }
    finish_query();
  }

  Task<> ask_bootstrap_hosts(std::vector<Task<Result<>>> attempts) {
    if (!attempts.empty()) {
      std::ignore = co_await run_hedged(context_.loop, get_stall_timeout(), std::move(attempts));
    }
    finish_query();
  }

  Task<Result<>> ask_bootstrap_host(HostPort host) {
    const auto endpoints = co_await context_.transport.resolve_host(std::move(host));
    if (!endpoints) last_failure_ = endpoints.error().message;
    for (const Endpoint& endpoint : endpoints.value_or(std::vector<Endpoint>())) {
      if (!needs_bootstrap_host()) break;
      Destination destination{endpoint, std::nullopt};
      std::ignore = co_await send_query(std::move(destination), nullptr);
    }
    if (needs_bootstrap_host()) co_return get_error();
    co_return {};
  }

  Task<Result<>> send_query(Destination destination, RecordPtr responder) {
    ++runner_.query_count_;
    Query query = start_.query;
    // One node more shows that the nodes after the last ranked one were not omitted.
    query.count = std::max(query.count, context_.get_parameters().get_copy_count()) + 1;
    const TimePoint start_time = context_.loop.get_time();
    auto listing = co_await runner_.batcher_.query_node(
        destination, std::move(responder), query,
        state_.list_nearest(query.count + kKnownRecordSlack), kQueryTimeout);
    if (listing && is_revoked(listing->responder)) {
      listing = make_error(ErrorCode::kPermissionDenied, "node {} is revoked",
                           destination.endpoint.to_text());
    }
    if (!listing) {
      has_busy_answer_ |= listing.error().code == ErrorCode::kBusy;
      last_failure_ = listing.error().message;
      co_return std::unexpected(listing.error());
    }
    runner_.latency_.add_sample(context_.loop.get_time() - start_time, context_.loop.get_time());
    erase_revoked(listing->records);
    if (start_.own_record && listing->responder->id == start_.own_record->id) co_return Result<>();
    ++listing_count_;
    if (!listing->responder->has_positions()) {
      runner_.unranked_responders_.add_responder(*listing->responder, destination.endpoint,
                                                 context_.loop.get_time());
    }
    has_useful_answer_ |= listing->responder->has_positions() || !listing->records.empty();
    add_listing(*listing, !destination.key);
    co_return Result<>();
  }

  void add_listing(const NodeListing& listing, bool is_from_bootstrap_node) {
    const bool is_from_member = is_in_section(*listing.responder);
    spdlog::debug("{} listed {} {} for {:016x}", listing.responder->endpoint.to_text(),
                  listing.records.size(), listing.is_authoritative ? "members" : "hops",
                  start_.query.target);
    // A node has verified its seeds itself, so it needs no independent responders.
    if (!start_.own_record) {
      if (is_from_member && is_from_bootstrap_node)
        state_.add_independent_record(listing.responder);
      for (const RecordPtr& record : listing.records) {
        if (!is_from_member && is_in_section(*record)) state_.add_independent_record(record);
      }
    }
    const bool is_independent = state_.add_listing(listing);
    if (start_.on_responder && is_from_member && !is_from_bootstrap_node &&
        listing.is_authoritative)
      start_.on_responder(listing.responder, is_independent);
    if (start_.on_listing) start_.on_listing(state_.get_ranking());
  }

  void finish_query() {
    --running_count_;
    changed_.notify_all();
  }

  LookupRunner& runner_;
  NetworkContext context_;
  LookupStart start_;
  LookupState state_;
  std::string last_failure_ = "those that answered have not joined the network yet";
  size_t running_count_ = 0;
  size_t stall_count_ = 0;
  size_t listing_count_ = 0;
  bool has_useful_answer_ = false;
  bool has_busy_answer_ = false;
  bool was_busy_ = false;
  bool has_started_fallback_ = false;
  bool asks_all_bootstrap_hosts_ = false;
  Condition changed_;
  TaskScope queries_;
};

LookupRunner::LookupRunner(NetworkContext context, const RevocationList& revocations)
    : context_(context),
      revocations_(revocations),
      health_by_fingerprint_(kMaxFailureCount, PeerHealth(kFailureBackoff)),
      latency_(kMinStallTimeout),
      batcher_(context) {}

Task<Result<LookupState>> LookupRunner::run_lookup(LookupStart start) {
  ++lookup_count_;
  Lookup lookup(*this, std::move(start));
  co_return co_await lookup.run();
}

Task<Result<SectionListing>> LookupRunner::list_section(LookupStart start,
                                                        std::vector<RecordPtr> known_records,
                                                        size_t min_listing_count) {
  const Position target = start.query.target;
  CO_ASSIGN_OR_RETURN(const LookupState state, co_await run_lookup(std::move(start)));
  const std::vector<RecordPtr> responders = state.list_responders();
  // Unless a sibling list covers the target, its subtree up to the nearest responder is empty.
  int depth = 0;
  for (const RecordPtr& responder : responders) {
    depth = std::max(depth, std::countl_zero(responder->id.get_prefix() ^ target) + 1);
  }
  SectionUnion result{.range = AddressRange::from_prefix(
                          target, std::min(depth, context_.get_parameters().section_depth))};
  std::vector<Task<Result<>>> attempts;
  attempts.reserve(responders.size());
  for (const RecordPtr& responder : responders) {
    attempts.push_back(add_sibling_list(context_, responder, target, known_records, result));
  }
  const Result<> listed = co_await run_hedged(context_.loop, kMaxStallTimeout, std::move(attempts));
  if (result.listing_count < min_listing_count) {
    co_return make_error(ErrorCode::kOverloaded, "{} nodes listed the section of {:016x}: {}",
                         result.listing_count, target, listed.error().message);
  }
  for (RecordPtr& record : state.get_ranking()) result.index.insert_if_newer(std::move(record));
  std::vector<RecordPtr> records = copy_records(result.index.get_records());
  std::erase_if(records,
                [&](const RecordPtr& record) { return revocations_.is_revoked(record->id); });
  co_return SectionListing{result.range, std::move(records)};
}

std::vector<RecordPtr> LookupRunner::list_unranked_responders() const {
  std::vector<RecordPtr> records = unranked_responders_.list_records(context_.loop.get_time());
  std::erase_if(records,
                [&](const RecordPtr& record) { return revocations_.is_revoked(record->id); });
  return records;
}

void LookupRunner::mark_failed(const NodeRecord& record) {
  health_by_fingerprint_.update_health(compute_fingerprint(record))
      .record_error({.code = ErrorCode::kConnectionFailed}, context_.loop.get_time());
}

void LookupRunner::clear_failure(const NodeRecord& record) {
  const uint64_t fingerprint = compute_fingerprint(record);
  if (health_by_fingerprint_.get_health(fingerprint).get_failure_count() == 0) return;
  health_by_fingerprint_.update_health(fingerprint).record_success();
}

}  // namespace larkspur::dht
