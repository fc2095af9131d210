#include "dht/lookup.hpp"

#include <algorithm>

#include "core/task_scope.hpp"
#include "dht/staggered.hpp"

namespace larkspur::dht {
namespace {

constexpr Duration kLookupTimeout = 30s;
constexpr Duration kMinQueryTimeout = 5s;
constexpr Duration kMinStallTimeout = 300ms;
constexpr Duration kMaxStallTimeout = 3s;
constexpr Duration kInitialLatency = 300ms;
constexpr Duration kBusyRetryDelay = 500ms;
constexpr Duration kFailureLifetime = 60s;
constexpr size_t kMaxFailureCount = 4096;
// Bounds the memory of a lookup that liars keep supplying with records.
constexpr size_t kMaxListingCount = 64;
constexpr size_t kMinListingCount = 3;
constexpr size_t kKnownRecordSlack = 4;
// A connected node is preferred to at most this many nearer ones, which saves a dial.
constexpr size_t kConnectedPreferenceCount = 4;

}  // namespace

class LookupRunner::Lookup {
 public:
  Lookup(LookupRunner& runner, LookupStart start)
      : runner_(runner),
        context_(runner.context_),
        start_(std::move(start)),
        state_(start_.query, start_.trusts_seeds, runner.failed_),
        changed_(context_.loop),
        queries_(context_.loop) {
    if (start_.own_record) {
      state_.add_record(start_.own_record);
      state_.set_state(start_.own_record->id, QueryState::kAsker);
    }
    for (const RecordPtr& record : start_.seeds) state_.add_record(record);
  }

  Task<Result<LookupState>> run() {
    const TimePoint deadline = context_.loop.get_time() + kLookupTimeout;
    while (context_.loop.get_time() < deadline && listing_count_ < kMaxListingCount) {
      LookupState::Plan plan = state_.make_plan();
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
  Duration get_stall_timeout() const {
    return std::clamp(3 * runner_.mean_latency_, kMinStallTimeout, kMaxStallTimeout);
  }

  void start_queries(LookupState::Plan& plan) {
    for (const RecordPtr& record : plan.disputed_nodes) {
      start_query(record);
      std::erase(plan.unasked_responders, record);
    }
    // Each stall widens the search, so that many dead seeds do not cost a timeout each.
    size_t count = plan.missing_responder_count;
    if (count > 0 && !has_useful_answer_) count += stall_count_;
    auto& responders = plan.unasked_responders;
    for (; count > 0 && !responders.empty(); --count) {
      const auto last = responders.begin() +
                        std::min<ptrdiff_t>(std::ssize(responders), kConnectedPreferenceCount + 1);
      auto choice = std::find_if(responders.begin(), last, [&](const RecordPtr& record) {
        return context_.transport.is_connected(record->key);
      });
      if (choice == last) choice = responders.begin();
      start_query(*choice);
      responders.erase(choice);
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
    ++running_count_;
    queries_.spawn(ask_bootstrap_hosts());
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
      runner_.failed_.erase_key(compute_fingerprint(*record));
    } else if (is_busy(result.error())) {
      state_.set_state(record->id, QueryState::kBusy);
    } else {
      state_.set_state(record->id, QueryState::kFailed);
      runner_.mark_failed(*record);
    }
    finish_query();
  }

  Task<> ask_bootstrap_hosts() {
    std::vector<Task<bool>> attempts;
    for (HostPort& host : shuffle_bootstrap_hosts(context_)) {
      attempts.push_back(ask_bootstrap_host(std::move(host)));
    }
    co_await run_staggered(context_.loop, get_stall_timeout(), std::move(attempts));
    finish_query();
  }

  Task<bool> ask_bootstrap_host(HostPort host) {
    const auto endpoints = co_await context_.transport.resolve_host(std::move(host));
    if (!endpoints) last_failure_ = endpoints.error().message;
    for (const Endpoint& endpoint : endpoints.value_or(std::vector<Endpoint>())) {
      if (!needs_bootstrap_host()) break;
      co_await send_query({endpoint, std::nullopt}, nullptr);
    }
    co_return !needs_bootstrap_host();
  }

  Task<Result<>> send_query(Destination destination, RecordPtr responder) {
    ++runner_.query_count_;
    Query query = start_.query;
    // One node more shows that the nodes after the last ranked one were not omitted.
    query.count = std::max(query.count, kCoreCount) + 1;
    const TimePoint start_time = context_.loop.get_time();
    const auto listing = co_await query_node(context_, destination, std::move(responder), query,
                                             state_.list_nearest(query.count + kKnownRecordSlack),
                                             std::max(kMinQueryTimeout, 4 * get_stall_timeout()));
    if (!listing) {
      has_busy_answer_ |= is_busy(listing.error());
      last_failure_ = listing.error().message;
      co_return std::unexpected(listing.error());
    }
    runner_.mean_latency_ += (context_.loop.get_time() - start_time - runner_.mean_latency_) / 8;
    if (start_.own_record && listing->responder->id == start_.own_record->id) co_return Result<>();
    ++listing_count_;
    has_useful_answer_ |= has_positions(*listing->responder) || !listing->records.empty();
    state_.add_listing(*listing);
    if (start_.on_listing) start_.on_listing(state_.get_ranking());
    co_return Result<>();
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

LookupRunner::LookupRunner(NetworkContext context)
    : context_(context),
      failed_(context.loop, kFailureLifetime, kMaxFailureCount),
      mean_latency_(kInitialLatency) {}

Task<Result<LookupState>> LookupRunner::run_lookup(LookupStart start) {
  ++lookup_count_;
  Lookup lookup(*this, std::move(start));
  co_return co_await lookup.run();
}

}  // namespace larkspur::dht
