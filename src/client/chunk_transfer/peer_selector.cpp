#include "client/chunk_transfer/peer_selector.hpp"

#include <algorithm>
#include <cmath>

#include "client/chunk_transfer/read_timers.hpp"
#include "common/core/check.hpp"
#include "common/core/scope_exit.hpp"

namespace larkspur::chunk_transfer {
namespace {

constexpr double kInitialLimitFraction = 0.25;
constexpr double kBusyLimitFactor = 0.7;
constexpr Duration kBusyCheckInterval = 40ms;
constexpr Duration kFailurePenalty = 20s;
// A dial costs round trips and an entry in the router's NAT table.
constexpr double kDialCostFactor = 1.5;
constexpr double kTransferDialCostFactor = 1.2;
// Below this share of the dial budget, that factor rises.
constexpr double kAmpleDialBudget = 0.75;
constexpr double kCostPerRunningRequest = 0.5;
// The client's bytes to a node behind NAT cross a relay.
constexpr double kRelayedCostFactor = 8;
constexpr int64_t kRiskPerUnmeasuredRequest = 3;
// A request rather waits for a node at its limit than uses one that is this much slower.
constexpr double kMaxCostRatio = 4;

}  // namespace

PeerSelector::Lease::Lease(PeerSelector& selector, Peer& peer, RecordPtr record)
    : selector_(selector),
      peer_(&peer),
      record_(std::move(record)),
      start_time_(selector.loop_.get_time()) {
  ++peer.request_count;
}

PeerSelector::Lease::Lease(Lease&& other) noexcept
    : selector_(other.selector_),
      peer_(std::exchange(other.peer_, nullptr)),
      record_(std::move(other.record_)),
      start_time_(other.start_time_),
      has_outcome_(other.has_outcome_) {}

PeerSelector::Lease::~Lease() {
  if (peer_ == nullptr) return;
  // A cancelled request, such as one that lost to a hedge, would have taken at least this long.
  if (!has_outcome_ && get_elapsed_time() > selector_.get_typical_duration()) {
    selector_.add_sample(*peer_, 2 * get_elapsed_time());
  }
  --peer_->request_count;
  selector_.assign_waiters();
}

Duration PeerSelector::Lease::get_elapsed_time() const {
  return selector_.loop_.get_time() - start_time_;
}

void PeerSelector::Lease::record_success(double share) {
  const Duration duration = std::chrono::round<Duration>(get_elapsed_time() / share);
  has_outcome_ = true;
  peer_->health.record_success();
  peer_->request_limit =
      std::min(peer_->request_limit + 1 / peer_->request_limit, selector_.max_request_limit_);
  selector_.add_sample(*peer_, duration);
  if (share == 1) selector_.durations_.add_sample(duration, selector_.loop_.get_time());
}

void PeerSelector::Lease::record_error(const Error& error) {
  has_outcome_ = true;
  const TimePoint now = selector_.loop_.get_time();
  switch (classify_error(error)) {
    case ErrorClass::kLocal:
      return;
    case ErrorClass::kBusy:
      // The refusals of one burst count once.
      if (peer_->health.is_backing_off(now)) return;
      peer_->request_limit = std::max(peer_->request_limit * kBusyLimitFactor, 1.0);
      peer_->health.record_error(error, now);
      return;
    case ErrorClass::kRejected:
      // That is about one chunk, unless the node took long to say so.
      selector_.add_sample(*peer_,
                           std::max(get_elapsed_time(), 2 * selector_.get_typical_duration()));
      return;
    default:
      peer_->durations = RttEstimator();
      selector_.add_sample(*peer_, std::max(get_elapsed_time(), kFailurePenalty));
  }
}

PeerSelector::PeerSelector(const NetworkContext& context, size_t max_request_count_per_peer)
    : loop_(context.loop),
      transport_(context.transport),
      max_request_limit_(static_cast<double>(max_request_count_per_peer)),
      busy_timer_(context.loop) {}

Task<PeerSelector::Lease> PeerSelector::acquire_peer(std::vector<RecordPtr> candidates) {
  return acquire_weighted_peer({candidates.begin(), candidates.end()});
}

std::optional<PeerSelector::Lease> PeerSelector::try_acquire_peer(
    const std::vector<RecordPtr>& candidates) {
  Waiter waiter = make_waiter({candidates.begin(), candidates.end()});
  assign_peer(waiter);
  return std::move(waiter.lease);
}

PeerSelector::Waiter PeerSelector::make_waiter(std::vector<Choice> choices) {
  const double scarcity =
      kAmpleDialBudget / std::clamp(transport_.get_dial_budget(), 0.1, kAmpleDialBudget);
  std::vector<Candidate> candidates;
  for (auto& [record, cost_factor, service_duration] : choices) {
    Peer& peer = get_peer(record->id);
    if (!transport_.is_connected(record->key))
      cost_factor *=
          (service_duration ? kTransferDialCostFactor : kDialCostFactor) * std::pow(scarcity, 2);
    if (record->is_relayed()) cost_factor *= kRelayedCostFactor;
    candidates.emplace_back(std::move(record), &peer, cost_factor, service_duration);
  }
  return {std::move(candidates), Condition(loop_), std::nullopt};
}

Task<PeerSelector::Lease> PeerSelector::acquire_weighted_peer(std::vector<Choice> choices) {
  check_invariant(!choices.empty(), "a request has a candidate");
  Waiter waiter = make_waiter(std::move(choices));
  assign_peer(waiter);
  if (!waiter.lease) {
    const auto entry = waiters_.insert(waiters_.end(), &waiter);
    const ScopeExit dequeue([&] { waiters_.erase(entry); });
    if (waiters_.size() == 1) assign_waiters();
    while (!waiter.lease) co_await waiter.assigned.wait();
  }
  co_return std::move(*waiter.lease);
}

PeerSelector::Peer& PeerSelector::get_peer(const NodeId& id) {
  const Peer initial_peer{.request_limit = max_request_limit_ * kInitialLimitFraction};
  return peers_.try_emplace(id, initial_peer).first->second;
}

bool PeerSelector::has_recent_sample(const Peer& peer) const {
  return peer.durations.has_sample() && loop_.get_time() - peer.sample_time < kSampleLifetime;
}

void PeerSelector::add_sample(Peer& peer, Duration duration) {
  if (!has_recent_sample(peer)) peer.durations = RttEstimator();
  peer.durations.add_sample(duration, loop_.get_time());
  peer.sample_time = loop_.get_time();
}

Duration PeerSelector::estimate_duration(const Peer& peer) const {
  if (has_recent_sample(peer)) return peer.durations.get_smoothed_rtt();
  // An unknown node may be much slower than the mean, and only a little faster. If it is slow,
  // every further request waits long, so it rather gets one until that has measured it.
  const auto risk_factor = 1 + kRiskPerUnmeasuredRequest * static_cast<int64_t>(peer.request_count);
  return get_typical_duration() * 3 / 2 * risk_factor;
}

double PeerSelector::estimate_cost(const Candidate& candidate) const {
  const Peer& peer = *candidate.peer;
  if (candidate.service_duration) {
    const Duration latency =
        has_recent_sample(peer) ? estimate_duration(peer) : get_typical_duration();
    return candidate.cost_factor *
           to_seconds(latency +
                      *candidate.service_duration * static_cast<int64_t>(peer.request_count + 1));
  }
  return to_seconds(estimate_duration(peer)) * candidate.cost_factor *
         (1 + kCostPerRunningRequest * static_cast<double>(peer.request_count));
}

void PeerSelector::assign_peer(Waiter& waiter) {
  const TimePoint now = loop_.get_time();
  const Candidate* best = nullptr;
  double best_cost = std::numeric_limits<double>::infinity();
  double lowest_cost = best_cost;
  for (const Candidate& candidate : waiter.candidates) {
    const Peer& peer = *candidate.peer;
    if (peer.health.is_backing_off(now)) continue;
    const double cost = estimate_cost(candidate);
    lowest_cost = std::min(lowest_cost, cost);
    if (static_cast<double>(peer.request_count + 1) <= peer.request_limit && cost < best_cost) {
      best = &candidate;
      best_cost = cost;
    }
  }
  if (best == nullptr || best_cost > kMaxCostRatio * lowest_cost) return;
  waiter.lease.emplace(*this, *best->peer, best->record);
  waiter.assigned.notify_all();
}

void PeerSelector::assign_waiters() {
  if (waiters_.empty()) return;
  for (Waiter* waiter : waiters_) {
    if (!waiter->lease) assign_peer(*waiter);
  }
  // The end of a node's busy delay is not an event of its own.
  busy_timer_.schedule(kBusyCheckInterval, [this] { assign_waiters(); });
}

}  // namespace larkspur::chunk_transfer
