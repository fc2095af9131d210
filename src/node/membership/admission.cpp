#include "node/membership/admission.hpp"

#include "common/core/hedge.hpp"
#include "common/rpc/error_class.hpp"
#include "node/membership/dial_outcome.hpp"

namespace larkspur::membership {
namespace {

constexpr double kDialBurstCount = 64;
// The rest of the transport's dial budget is left to probes and transfers.
constexpr double kMinDialBudget = 0.5;
constexpr int kMaxAttemptCount = 3;
constexpr int kSuccessCountPerLateDial = 11;

}  // namespace

Admission::Admission(LocalView& view, Pinger& pinger)
    : view_(view),
      pinger_(pinger),
      health_by_fingerprint_(dht::kMaxPeerCount / 4, PeerHealth(kCandidateBackoff)),
      dial_bucket_(1 / to_seconds(kAdmissionInterval), kDialBurstCount, view.get_time()),
      pacer_(kSuccessCountPerLateDial),
      queued_(view.context.loop),
      finished_(view.context.loop),
      scope_(view.context.loop) {
  scope_.spawn(dispatch_dials());
}

bool Admission::nominate_candidate(RecordPtr record, Source source) {
  if (record->id == view_.get_own_record()->id) view_.own.exceed_sequence(record->sequence);
  view_.apply_record(record);
  const TimePoint now = view_.get_time();
  const PeerHealth& health = health_by_fingerprint_.get_health(dht::compute_fingerprint(*record));
  if (!view_.needs_dial(*record) || candidates_.size() >= dht::kMaxPeerCount ||
      (source != Source::kSelf && health.is_backing_off(now))) {
    return false;
  }
  const uint64_t id_prefix = record->id.get_prefix();
  const TimePoint dial_time = now + draw_dial_delay(*record, source);
  const auto [entry, is_new] =
      candidates_.try_emplace(id_prefix, record, dial_time, nomination_count_++);
  Candidate& candidate = entry->second;
  // A repeated unverified report must not shorten the random delay.
  const bool is_newer = record->sequence > candidate.record->sequence;
  const bool is_sooner =
      (is_newer || source != Source::kUnverifiedReport) && dial_time < candidate.dial_time;
  if (is_newer) candidate.record = std::move(record);
  if (is_new || (is_sooner && queue_.erase({candidate.dial_time, id_prefix}) > 0)) {
    candidate.dial_time = dial_time;
    queue_.emplace(dial_time, id_prefix);
    queued_.notify_all();
  }
  return true;
}

void Admission::nominate_reached_node(RecordPtr record) {
  if (view_.needs_dial(*record) && view_.evicted_peers.record_return(record, view_.get_time())) {
    health_by_fingerprint_.update_health(dht::compute_fingerprint(*record)).record_success();
    view_.on_news(record);
  }
  nominate_candidate(std::move(record), Source::kUnverifiedReport);
}

// A listing is dialled in random order, so that concurrent joiners do not all dial the same node.
Duration Admission::draw_dial_delay(const NodeRecord& record, Source source) const {
  Duration window = 1ms;
  if (source == Source::kUnverifiedReport) {
    // A syncing node is normally joining, and announces itself at its own pace.
    Duration interval = record.has_active_positions() ? kAdmissionInterval / 4 : 2 * kRedialDelay;
    if (view_.health.is_near_overload()) interval = std::max(interval, kAdmissionInterval);
    window = std::ssize(view_.table.get_siblings()) * interval;
  }
  return from_seconds(view_.context.random.generate_fraction() * to_seconds(window));
}

RecordPtr Admission::find_candidate(uint64_t id_prefix) const {
  const auto entry = candidates_.find(id_prefix);
  return entry == candidates_.end() ? nullptr : entry->second.record;
}

Task<> Admission::wait_for_dials(std::vector<RecordPtr> records) {
  const auto is_pending = [this, end_index = nomination_count_](const RecordPtr& record) {
    const auto entry = candidates_.find(record->id.get_prefix());
    return entry != candidates_.end() && entry->second.nomination_index < end_index;
  };
  for (const RecordPtr& record : records) {
    while (is_pending(record)) co_await finished_.wait();
  }
}

Task<> Admission::dispatch_dials() {
  while (true) {
    while (queue_.empty()) co_await queued_.wait();
    Semaphore::Permit slot = co_await view_.health.acquire_dial_slot();
    if (!view_.health.is_near_overload()) pacer_.reset();
    const TimePoint now = view_.get_time();
    const auto [dial_time, id_prefix] = *queue_.begin();
    const RecordPtr record = candidates_.at(id_prefix).record;
    const bool has_budget = view_.context.transport.get_dial_budget() >= kMinDialBudget;
    const Duration delay =
        std::max({dial_time - now, dial_bucket_.get_delay(1, now), pacer_.get_delay(now),
                  has_budget ? Duration() : kAdmissionInterval});
    if (!view_.needs_dial(*record)) {
      queue_.erase(queue_.begin());
      // No dial would end its rank if the table had room for it again.
      view_.evicted_peers.cancel_return(record->id);
      remove_candidate(record);
    } else if (delay > 0s) {
      co_await queued_.wait_for(delay);
    } else {
      queue_.erase(queue_.begin());
      dial_bucket_.remove_tokens(1, now);
      pacer_.record_dial(now);
      if (view_.undialable_peers.has_lasting_failure(*record)) on_undialable_candidate(record);
      scope_.spawn(dial_candidate(record, std::move(slot)));
      // The dial must reach the transport before its budget is read again.
      co_await sleep_for(view_.context.loop, 0s);
    }
  }
}

Task<> Admission::dial_candidate(RecordPtr record, Semaphore::Permit slot) {
  co_await prepare_dial(record);
  const TimePoint recovery_deadline = view_.get_time() + kEvictionDelay;
  const auto has_newer_record = [&] {
    return candidates_.at(record->id.get_prefix()).record != record;
  };
  bool is_inconclusive = false;
  for (int attempt = 0; view_.needs_dial(*record); ++attempt) {
    const TimePoint start_time = view_.get_time();
    const bool was_returning = view_.evicted_peers.is_returning(record->id, start_time);
    const Result<> result = co_await probe_with_hedge(record);
    record_dial(*record, view_.get_time() - start_time, result);
    is_inconclusive =
        !result && is_caused_by_load(result.error()) && view_.health.is_near_overload();
    if (result) break;
    // The candidate keeps its rank until the detour has failed too.
    if (prepare_detour(record, result.error()) && attempt == 0) continue;
    view_.record_failed_dial(*record, result.error());
    // A dial that started before the report of the peer's return does not refute that report.
    if (!was_returning && view_.evicted_peers.is_returning(record->id, view_.get_time())) continue;
    // A joiner would otherwise complete its view without a node that is renewing its reservations.
    if (result.error().code == ErrorCode::kSyncing && !result.error().is_answer &&
        view_.get_time() < recovery_deadline && !has_newer_record()) {
      // Under overload the window has two slots, which the other candidates need meanwhile.
      slot = {};
      co_await sleep_for(view_.context.loop, 2 * kSeedHedgeDelay);
      if (has_newer_record()) break;
      slot = co_await view_.health.acquire_dial_slot();
      continue;
    }
    // After its own outage or pause, a node would take its table for complete without the
    // candidates that it dialled meanwhile.
    const bool was_offline = result.error().code == ErrorCode::kTimeout && attempt == 0 &&
                             (view_.health.get_contact_time() < start_time + kProbeHedgeDelay ||
                              view_.get_time() - start_time > 2 * kProbeTimeout);
    const bool may_repeat = result.error().code == ErrorCode::kBusy || was_offline;
    if (!may_repeat || attempt + 1 >= kMaxAttemptCount || view_.health.is_near_overload()) break;
    co_await sleep_for(view_.context.loop, view_.context.random.add_jitter(kRedialDelay));
  }
  if (view_.needs_dial(*record)) record_failed_admission(*record);
  if (!is_inconclusive && !has_newer_record()) view_.evicted_peers.cancel_return(record->id);
  remove_candidate(record);
}

bool Admission::prepare_detour(const RecordPtr& record, const Error& error) {
  // Without load, a stall can be a path that drops large packets. The dialler's TLS handshake ends
  // before the listener's, so the loss of its last flight shows as an unacknowledged request.
  const wire::DialOutcome outcome = get_dial_outcome(error);
  const bool has_stalled = outcome == wire::DIAL_OUTCOME_STALLED ||
                           (outcome == wire::DIAL_OUTCOME_UNANSWERED &&
                            !view_.context.transport.is_acknowledged(record->key));
  const bool is_path_blocked =
      has_stalled && !record->is_relayed() && !view_.health.is_near_overload();
  if (!is_path_blocked && classify_error(error) != ErrorClass::kUnreachable) return false;
  view_.undialable_peers.record_failure(record);
  if (!on_undialable_candidate(record)) return false;
  // A late dial ends no rank, so a paused sibling need not delay a join by a second one.
  return view_.may_be_late(error) ? view_.context.transport.is_connected(record->key)
                                  : view_.has_sign_of_life(*record);
}

void Admission::record_failed_admission(const NodeRecord& record) {
  PeerHealth& health = health_by_fingerprint_.update_health(dht::compute_fingerprint(record));
  health.record_error({.code = ErrorCode::kConnectionFailed}, view_.get_time());
  if (record.is_relayed() && !view_.get_own_record()->is_relayed() &&
      health.get_failure_count() > 1 && !view_.health.is_near_overload())
    on_failed_dial_backs(record.key);
}

void Admission::record_dial(const NodeRecord& record, Duration duration, const Result<>& result) {
  // A detour first awaits the timeout of the direct dial, which is no sign of load.
  if (result ? pinger_.has_detour(record.key) : !indicates_congestion(result.error(), duration))
    return;
  // A first dial is compared with this node's shortest, but a relay adds two paths.
  const bool suspects_overload = view_.suspects_overload(record.id.get_prefix());
  if (!record.is_relayed()) {
    view_.health.record_dial(record.endpoint.address, duration, suspects_overload);
  }
  const bool is_late = duration > 2 * (kMaxQueueingDelay + view_.health.get_path_delay());
  if (!result || (is_late && suspects_overload)) {
    pacer_.record_congestion(view_.get_time() - duration, view_.get_time());
  } else {
    pacer_.record_success();
  }
}

Task<Result<>> Admission::probe_with_hedge(RecordPtr record) {
  std::vector<Task<Result<>>> attempts;
  PingOptions options;
  // A dial-back follows the dial to the relay, and its other end may be as distant as this one.
  if (record->is_relayed())
    options.timeout += 2 * std::min(view_.health.get_path_delay(), kProbeHedgeDelay);
  attempts.push_back(pinger_.ping_node(record, options));
  const Duration delay = view_.health.get_hedge_delay();
  if (!view_.health.is_near_overload() && delay < kProbeTimeout / 2) {
    options.timeout -= delay;
    attempts.push_back(pinger_.ping_node(record, options));
  }
  return run_hedged(view_.context.loop, delay, std::move(attempts));
}

void Admission::remove_candidate(const RecordPtr& dialled_record) {
  const uint64_t id_prefix = dialled_record->id.get_prefix();
  const Candidate newest = std::move(candidates_.extract(id_prefix).mapped());
  if (newest.record != dialled_record && nominate_candidate(newest.record, Source::kListing))
    candidates_.at(id_prefix).nomination_index = newest.nomination_index;
  finished_.notify_all();
}

}  // namespace larkspur::membership
