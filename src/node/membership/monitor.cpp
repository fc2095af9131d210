#include "node/membership/monitor.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/core/coverage_probe.hpp"
#include "common/core/housekeeping.hpp"
#include "node/membership/dial_outcome.hpp"

namespace larkspur::membership {
namespace {

// Two reports confirm a closed port, so the monitors of the other rings spare the dial.
constexpr size_t kDiallingRingCount = 2;
constexpr double kBucketRedialFraction = 0.125;
constexpr size_t kMaxLookaheadCount = 16;
constexpr size_t kInformingSiblingCount = 16;
// Half of the transport's concurrent dials.
constexpr size_t kMaxProbeCount = 64;
// Above this number no probe of a confirmed failure is hedged, so that hedges do not slow a mass
// failure.
constexpr size_t kMaxProbeCountForHedges = 24;

Duration draw_delay(Random& random, Duration max_delay) {
  return from_seconds(random.generate_fraction() * to_seconds(max_delay));
}

uint64_t compute_ring_position(uint64_t id_prefix, size_t ring_index) {
  return SeededRandom(id_prefix + ring_index)();
}

EvictionReason get_eviction_reason(ProbeOutcome failure) {
  if (failure == ProbeOutcome::kRefused) return EvictionReason::kRefused;
  if (failure == ProbeOutcome::kDropped) return EvictionReason::kDropped;
  return failure == ProbeOutcome::kStalled ? EvictionReason::kStalled : EvictionReason::kSilent;
}

}  // namespace

using Action = FailureDetector::Action;
using Load = FailureDetector::Load;
using ProbeKind = FailureDetector::ProbeKind;
using Reports = FailureDetector::Reports;

Monitor::Monitor(LocalView& view, Pinger& pinger, Gossip& gossip)
    : view_(view),
      pinger_(pinger),
      gossip_(gossip),
      woken_(view.context.loop),
      scope_(view.context.loop) {
  view.changes.add_listener([this] { woken_.notify_all(); });
  scope_.spawn(run_checks());
  scope_.spawn(ping_monitors_while_overloaded());
}

std::vector<RecordPtr> Monitor::list_subjects() {
  select_peers();
  std::vector<RecordPtr> records;
  records.reserve(subjects_.size());
  for (const uint64_t id_prefix : subjects_) records.push_back(view_.find_peer(id_prefix));
  return records;
}

void Monitor::raise_suspicion(uint64_t id_prefix, Duration delay) {
  if (!view_.find_peer(id_prefix)) return;
  detectors_[id_prefix].request_check(view_.get_time() + delay);
  woken_.notify_all();
}

// The section's probes of a relayed node would all be handshakes at its three relays. So only those
// check it at once, and the others wait for their reports.
void Monitor::handle_report(uint64_t id_prefix) {
  const RecordPtr peer = view_.find_peer(id_prefix);
  if (!peer) return;
  if (is_observer_of(*peer)) {
    raise_suspicion(id_prefix);
    // The peer may have failed right after a check, which must not delay the next one.
    if (gossip_.is_confirmed(id_prefix)) detectors_[id_prefix].schedule_check(view_.get_time());
  } else if (gossip_.is_confirmed(id_prefix)) {
    const auto is_relay = [&](const RecordPtr& other) { return has_relay(*peer, other->key); };
    const bool awaits_relays = std::ranges::count_if(view_.table.get_siblings(), is_relay) > 1;
    raise_suspicion(id_prefix, awaits_relays ? kProbeHedgeDelay
                                             : draw_delay(view_.context.random, 2 * kRedialDelay));
    // These reports cause no probe, so the rate limit of checks need not postpone the eviction.
    if (gossip_.is_confirmed_by_relays(*peer))
      detectors_.at(id_prefix).schedule_check(view_.get_time() + kProbeHedgeDelay);
  }
  // The probes may have backed off while this node's own dials all failed, as in a mass failure.
  if (gossip_.is_confirmed(id_prefix) && classify_load(*peer) != Load::kSaturated)
    detectors_.at(id_prefix).end_backoff(view_.get_time());
}

void Monitor::handle_admission(const RecordPtr& peer) {
  gossip_.handle_admission(*peer);
  if (is_subject(peer->id.get_prefix())) gossip_.resend_reports(peer);
}

void Monitor::resend_missed_reports(const RecordPtr& peer, const std::vector<RecordPtr>& listed) {
  std::set<uint64_t> subjects;
  for (const RecordPtr& record : listed) {
    if (view_.evicted_keys.contains(record->key.get_prefix()))
      subjects.insert(record->id.get_prefix());
  }
  gossip_.resend_reports(peer, &subjects);
}

void Monitor::record_message(uint64_t id_prefix) {
  const auto entry = detectors_.find(id_prefix);
  if (entry != detectors_.end()) entry->second.record_message(view_.get_time());
}

Task<> Monitor::run_checks() {
  while (true) {
    select_peers();
    const TimePoint next_time = start_due_probes();
    if (!selected_table_version_) continue;
    if (next_time == TimePoint::max()) {
      co_await woken_.wait();
    } else if (!co_await woken_.wait_for(next_time - view_.get_time())) {
      view_.health.record_timer_lag(view_.get_time() - next_time);
    }
  }
}

// Their handshakes may stall, and only a message tells them that this node has not stopped.
Task<> Monitor::ping_monitors_while_overloaded() {
  const uint64_t own_id_prefix = view_.get_own_record()->id.get_prefix();
  while (true) {
    co_await sleep_for(view_.context.loop,
                       view_.health.is_overloaded()
                           ? view_.context.random.add_jitter(kRecoveryInterval)
                           : get_housekeeping_delay(view_.context.loop, kRecoveryInterval));
    if (!view_.health.is_overloaded()) continue;
    std::set<uint64_t> monitors;
    const auto siblings = view_.table.get_index().get_id_prefixes(view_.table.get_sibling_range());
    for (size_t ring_index = 0; ring_index < kSubjectCount && !siblings.empty(); ++ring_index) {
      const uint64_t own_position = compute_ring_position(own_id_prefix, ring_index);
      monitors.insert(std::ranges::min(siblings, {}, [&](uint64_t id_prefix) {
        return own_position - compute_ring_position(id_prefix, ring_index);
      }));
    }
    for (const uint64_t id_prefix : monitors)
      scope_.spawn(ping_open_connection(view_.find_peer(id_prefix)));
  }
}

void Monitor::select_peers() {
  const uint64_t version = view_.get_table_version();
  if (std::exchange(selected_table_version_, version) == version) return;
  const dht::PeerTable& table = view_.table;
  const uint64_t own_id_prefix = view_.get_own_record()->id.get_prefix();
  const std::vector<uint64_t> old_subjects = std::exchange(subjects_, {});
  for (size_t ring_index = 0; ring_index < kSubjectCount; ++ring_index) {
    const uint64_t own_position = compute_ring_position(own_id_prefix, ring_index);
    std::optional<uint64_t> successor;
    uint64_t min_distance = UINT64_MAX;
    for (const uint64_t id_prefix : table.get_index().get_id_prefixes(table.get_sibling_range())) {
      const uint64_t distance = compute_ring_position(id_prefix, ring_index) - own_position;
      if (distance > min_distance || is_subject(id_prefix) || is_suspect(id_prefix)) continue;
      successor = id_prefix;
      min_distance = distance;
    }
    if (!successor) break;
    subjects_.push_back(*successor);
  }
  // Failures come in groups, so the successor of a failed subject is probed at once.
  const bool has_lost_subject = std::ranges::any_of(old_subjects, [&](uint64_t id_prefix) {
    return is_suspect(id_prefix) || !view_.find_peer(id_prefix);
  });
  if (has_lost_subject) on_lost_subject();
  for (const uint64_t id_prefix : subjects_) {
    if (std::ranges::count(old_subjects, id_prefix) > 0) continue;
    const Duration phase = draw_delay(view_.context.random, has_lost_subject ? 0s : kProbeInterval);
    detectors_[id_prefix].schedule_check(view_.get_time() + phase);
    woken_.notify_all();
    gossip_.resend_reports(view_.find_peer(id_prefix));
    if (has_lost_subject) check_further_successors(find_ring_index(id_prefix));
  }
  // In a mass join the subjects change faster than they are probed.
  for (const uint64_t id_prefix : old_subjects) {
    if (!is_subject(id_prefix)) detectors_[id_prefix].cancel_routine_check();
  }
  schedule_bucket_checks();
}

// Each suspect costs a hedge delay, so a run of them is crossed by exponential search.
void Monitor::check_further_successors(size_t ring_index) {
  const auto siblings = view_.table.get_index().get_id_prefixes(view_.table.get_sibling_range());
  std::vector<uint64_t> ring(siblings.begin(), siblings.end());
  const uint64_t own_position =
      compute_ring_position(view_.get_own_record()->id.get_prefix(), ring_index);
  std::ranges::sort(ring, {}, [&](uint64_t id_prefix) {
    return compute_ring_position(id_prefix, ring_index) - own_position;
  });
  const auto subject = std::ranges::find(ring, subjects_[ring_index]);
  const size_t suspect_count = std::count_if(
      ring.begin(), subject, [&](uint64_t id_prefix) { return is_suspect(id_prefix); });
  for (const uint64_t id_prefix :
       std::ranges::subrange(subject, ring.end()) |
           std::views::take(std::min(3 * suspect_count, kMaxLookaheadCount))) {
    raise_suspicion(id_prefix);
  }
}

void Monitor::schedule_bucket_checks() {
  const dht::PeerTable& table = view_.table;
  for (int index = 0; index < table.get_depth(); ++index) {
    for (const RecordPtr& peer : table.get_index().get_records(table.get_bucket_range(index))) {
      FailureDetector& detector = detectors_[peer->id.get_prefix()];
      if (detector.get_probe_time() == TimePoint::max())
        schedule_next_check(*peer, detector, view_.get_time());
    }
  }
}

TimePoint Monitor::start_due_probes() {
  const TimePoint now = view_.get_time();
  std::erase_if(detectors_, [&](const auto& entry) {
    const auto& [id_prefix, detector] = entry;
    return detector.is_disposable(now) ||
           (!detector.has_pending_probe() && !view_.find_peer(id_prefix));
  });
  std::vector<std::pair<TimePoint, uint64_t>> queue;
  queue.reserve(detectors_.size());
  for (const auto& [id_prefix, detector] : detectors_) {
    queue.emplace_back(detector.get_probe_time(), id_prefix);
  }
  std::ranges::sort(queue);
  TimePoint next_time = TimePoint::max();
  for (const auto& [probe_time, id_prefix] : queue) {
    if (probe_time > now) return std::min(next_time, probe_time);
    FailureDetector& detector = detectors_.at(id_prefix);
    const RecordPtr record = view_.find_peer(id_prefix);
    const size_t limit = detector.has_pending_probe() && gossip_.is_confirmed(id_prefix)
                             ? kMaxProbeCountForHedges
                             : kMaxProbeCount;
    if (!record) continue;
    if (!is_observer_of(*record) && gossip_.is_confirmed_by_relays(*record)) {
      record_coverage<"monitor.confirmed_by_relays">();
      view_.evict_peer(record, EvictionReason::kRelayReports,
                       "its relays report that it has failed");
      continue;
    }
    if (probe_count_ >= limit) continue;
    ++probe_count_;
    scope_.spawn(run_probe(record, detector.start_probe(get_evidence(record))));
    if (detector.is_suspect() && is_subject(id_prefix)) selected_table_version_.reset();
    next_time = std::min(next_time, detector.get_probe_time());
  }
  return next_time;
}

// A relayed node has no port that could close, and tests its relays itself, so one ring dials it.
PingOptions Monitor::choose_ping_options(const NodeRecord& record, bool is_routine) const {
  is_routine &= !has_detour(record);
  const size_t ring_index = find_ring_index(record.id.get_prefix());
  if (ring_index == subjects_.size()) {
    return {.use_fresh_connection =
                !is_routine || view_.context.random.generate_fraction() < kBucketRedialFraction};
  }
  return {.use_fresh_connection =
              !is_routine || ring_index < (record.is_relayed() ? 1 : kDiallingRingCount),
          .compares_tables = true};
}

Task<> Monitor::run_probe(RecordPtr record, FailureDetector::Probe probe) {
  const uint64_t id_prefix = record->id.get_prefix();
  const bool is_routine = probe.kind == ProbeKind::kRoutine;
  // Under overload, the dial of a new route can wait for longer than the old route works.
  const RecordPtr target = is_routine ? record : find_newest_record(record);
  PingOptions options = choose_ping_options(*record, is_routine);
  options.timeout = probe.timeout;
  if (options.use_fresh_connection) use_open_connection(record, probe);
  if (needs_indirect_probe(*record, probe)) on_undialable_peer(record);
  const Result<> result = co_await pinger_.ping_node(target, options);
  // A dropped dial counts only if another node was heard meanwhile, which takes its whole timeout.
  if (!result && is_unroutable_error(result.error()))
    co_await sleep_for(view_.context.loop, probe.start.now + probe.timeout - view_.get_time());
  --probe_count_;
  woken_.notify_all();
  if (result) record_answer(options, probe.start.now);

  const ProbeOutcome outcome = classify_probe(*record, result);
  if (RecordPtr peer = view_.find_peer(id_prefix)) record = std::move(peer);
  FailureDetector& detector = detectors_.at(id_prefix);
  if (!is_routine && find_newest_record(record)->sequence > target->sequence)
    detector.record_message(view_.get_time());
  const bool was_suspect = detector.is_suspect();
  const Action action = detector.finish_probe(probe, outcome, get_evidence(record));
  if (!result) {
    spdlog::debug("the probe of {} failed at load level {}, action {}: {}",
                  record->endpoint.to_text(), std::to_underlying(classify_load(*record)),
                  std::to_underlying(action), result.error().message);
  }
  if (was_suspect != detector.is_suspect()) selected_table_version_.reset();
  if (detector.is_checking() &&
      (outcome == ProbeOutcome::kRefused || outcome == ProbeOutcome::kDropped)) {
    view_.undialable_peers.record_failure(record);
  }
  // A closed port can have only one dialling monitor, whose report has already taken kReportDelay.
  const bool confirms_report = outcome == ProbeOutcome::kDropped && detector.is_suspect() &&
                               view_.health.get_contact_time() > probe.start.now &&
                               gossip_.count_reports(id_prefix, 0) > 0;
  if (action == Action::kKeep) {
    if (!result && classify_reports(record) == Reports::kDisputed)
      view_.health.record_disputed_timeout();
    record_probe_duration(*record, options, view_.get_time() - probe.start.now);
    gossip_.refute_reports(id_prefix);
    schedule_next_check(*record, detector, probe.start.now);
  } else if ((action != Action::kNone || confirms_report) && view_.table.is_sibling(*record)) {
    const bool has_outlasted_grace_period =
        detector.get_check_duration(view_.get_time()) >= get_grace_period(*record);
    gossip_.report_failure(*target, was_prompt(id_prefix) || has_outlasted_grace_period);
  }
  if (action == Action::kEvict)
    view_.evict_peer(record, get_eviction_reason(outcome), result.error().message);
}

void Monitor::record_answer(const PingOptions& options, TimePoint start_time) {
  if (view_.get_time() - start_time < kProbeHedgeDelay) prompt_answer_time_ = view_.get_time();
  if (options.use_fresh_connection) handshake_time_ = view_.get_time();
}

bool Monitor::needs_indirect_probe(const NodeRecord& record,
                                   const FailureDetector::Probe& probe) const {
  if (probe.kind != ProbeKind::kRepeated || probe.start.load != Load::kNormal ||
      probe.start.reports == Reports::kConfirmed)
    return false;
  const uint64_t id_prefix = record.id.get_prefix();
  const FailureDetector& detector = detectors_.at(id_prefix);
  const TimePoint start_time = view_.get_time() - detector.get_check_duration(view_.get_time());
  // The monitors find a dead node without any detour, and a killed one has no open connection.
  if (!is_subject(id_prefix)) return probe_count_ <= kMaxProbeCountForHedges;
  return detector.get_message_time() >= start_time ||
         (detector.was_refused() && view_.context.transport.is_connected(record.key));
}

ProbeOutcome Monitor::classify_probe(const NodeRecord& record, const Result<>& result) const {
  const RecordPtr peer = view_.find_peer(record.id);
  if (!peer || !dht::has_same_route(record, *peer)) return ProbeOutcome::kInconclusive;
  if (result) return ProbeOutcome::kAnswered;
  const Error& error = result.error();
  if (record.is_relayed() && !error.is_answer) {
    if (error.code == ErrorCode::kSyncing) return ProbeOutcome::kDetached;
    // The section's probes of a silent node occupy all call slots of its relays.
    if (error.code == ErrorCode::kBusy && gossip_.is_confirmed(record.id.get_prefix())) {
      record_coverage<"monitor.relays_saturated">();
      return ProbeOutcome::kUnanswered;
    }
  }
  switch (get_dial_outcome(error)) {
    case wire::DIAL_OUTCOME_ANSWERED:
      return ProbeOutcome::kAnswered;
    case wire::DIAL_OUTCOME_INCONCLUSIVE:
      return ProbeOutcome::kInconclusive;
    case wire::DIAL_OUTCOME_DROPPED:
      // A peer may have lost two relays, while the third one is merely slow.
      return record.is_relayed() && view_.health.is_saturated() ? ProbeOutcome::kUnanswered
                                                                : ProbeOutcome::kDropped;
    case wire::DIAL_OUTCOME_STALLED:
      return ProbeOutcome::kStalled;
    case wire::DIAL_OUTCOME_UNANSWERED:
      return ProbeOutcome::kUnanswered;
    default:
      return ProbeOutcome::kRefused;
  }
}

void Monitor::use_open_connection(const RecordPtr& record, const FailureDetector::Probe& probe) {
  if (!view_.context.transport.is_connected(record->key)) return;
  // Each sibling probes a confirmed failure, which is enough work for a peer that is only starved.
  if (gossip_.is_confirmed(record->id.get_prefix()) && !is_observer_of(*record) &&
      view_.context.random.generate_below(view_.table.get_siblings().size() + 1) >=
          kInformingSiblingCount)
    return;
  if (probe.kind == ProbeKind::kRepeated || probe.start.load == Load::kOverloaded)
    scope_.spawn(
        ping_open_connection(record, record->is_relayed() && probe.start.load == Load::kNormal));
  // A live peer may be unable to receive the reports in any other way.
  const std::set subjects{record->id.get_prefix()};
  if (classify_reports(record) != Reports::kDisputed) gossip_.resend_reports(record, &subjects);
}

void Monitor::record_probe_duration(const NodeRecord& record, const PingOptions& options,
                                    Duration duration) {
  // A detour first awaits the timeout of the direct dial, which is no sign of load.
  if (pinger_.has_detour(record.key)) return;
  // One stopped relay suffices to stall the probe of a relayed peer, and an early message can be
  // the last one of a peer that has stopped.
  const TimePoint message_time = detectors_.at(record.id.get_prefix()).get_message_time();
  const bool was_running = message_time > view_.get_time() - duration + kProbeHedgeDelay;
  if (!record.is_relayed() && duration >= kProbeTimeout && was_running)
    view_.health.record_starvation();
  if (options.use_fresh_connection) {
    view_.health.record_dial(record.endpoint.address, duration);
  } else {
    view_.health.record_ping(record.endpoint.address, duration);
  }
}

// The answer tells an overloaded peer from a stopped one, and costs it no handshake.
Task<> Monitor::ping_open_connection(RecordPtr record, bool requests_probe) {
  std::ignore = co_await pinger_.ping_node(
      std::move(record), {.use_fresh_connection = false, .requests_probe = requests_probe});
}

void Monitor::schedule_next_check(const NodeRecord& record, FailureDetector& detector,
                                  TimePoint last_time) {
  const uint64_t id_prefix = record.id.get_prefix();
  if (view_.table.is_sibling(record) && !is_subject(id_prefix) && !has_detour(record)) return;
  Duration interval = is_subject(id_prefix) ? kProbeInterval : kKeepAliveInterval;
  // In a mass failure gossip misses some nodes, which then depend on the digests in these probes.
  const size_t eviction_count =
      view_.evicted_peers.count_evictions_since(view_.get_time() - kEvictionDelay);
  if (is_subject(id_prefix) &&
      eviction_count > std::max(kSubjectCount, view_.table.get_siblings().size() / 4) &&
      !view_.health.is_near_overload())
    interval = kProbeHedgeDelay;
  detector.schedule_check(last_time + interval - draw_delay(view_.context.random, interval / 8));
}

RecordPtr Monitor::find_newest_record(const RecordPtr& peer) const {
  const RecordPtr moved = find_new_route(peer->id.get_prefix());
  return moved && moved->sequence > peer->sequence ? moved : peer;
}

Reports Monitor::classify_reports(const RecordPtr& peer) const {
  const uint64_t id_prefix = peer->id.get_prefix();
  if (!view_.table.is_sibling(*peer)) return Reports::kUnavailable;
  if (!gossip_.is_confirmed(id_prefix)) return Reports::kUnconfirmed;
  const uint64_t sequence = find_newest_record(peer)->sequence;
  if (gossip_.count_reports(id_prefix, sequence) == 0) return Reports::kDisputed;
  return gossip_.is_confirmed(id_prefix, sequence) ? Reports::kConfirmed : Reports::kUnconfirmed;
}

Load Monitor::classify_load(const NodeRecord& peer) const {
  const uint64_t id_prefix = peer.id.get_prefix();
  if (view_.health.is_saturated() && !was_prompt(id_prefix) &&
      !gossip_.has_conclusive_report(id_prefix, peer.sequence))
    return Load::kSaturated;
  const bool is_overloaded = view_.suspects_overload(id_prefix) || view_.health.is_saturated();
  const Load load = is_overloaded ? Load::kOverloaded : Load::kNormal;
  if (gossip_.is_confirmed(id_prefix)) return load;
  const TimePoint now = view_.get_time();
  // If no other peer's handshake completes either, or all answer late, the cause is at this end.
  if (!is_overloaded && now - std::min(handshake_time_, prompt_answer_time_) > kReportDelay)
    return Load::kSaturated;
  if (is_suspect(id_prefix) || (!is_overloaded && !view_.health.has_measured_overload()))
    return load;
  // Overload stalls handshakes long before it silences an open connection. So a node without one
  // awaits the reports of the peer's monitors and relays.
  const bool has_connection = peer.is_relayed() || detectors_.at(id_prefix).get_message_time() >
                                                       now - kMaxFailureDetectionTime;
  return is_observer_of(peer) && has_connection ? load : Load::kSaturated;
}

bool Monitor::was_prompt(uint64_t id_prefix) const {
  return !view_.suspects_overload(id_prefix) && !view_.health.is_overloaded() &&
         detectors_.at(id_prefix).get_message_time() > view_.get_time() - kMaxFailureDetectionTime;
}

// A starved peer pings only its monitors, and the stalled dials of other nodes say little. A
// subject that has become a suspect is no longer observed, but its last message is on record.
Duration Monitor::get_grace_period(const NodeRecord& peer) const {
  const bool expects_messages =
      is_observer_of(peer) ||
      detectors_.at(peer.id.get_prefix()).get_message_time() != TimePoint::min();
  return expects_messages ? kMaxGracePeriod : 2 * kMaxGracePeriod;
}

bool Monitor::is_observer_of(const NodeRecord& peer) const {
  return is_subject(peer.id.get_prefix()) || has_relay(peer, view_.get_own_record()->key);
}

bool Monitor::is_suspect(uint64_t id_prefix) const {
  const auto entry = detectors_.find(id_prefix);
  return entry != detectors_.end() && entry->second.is_suspect();
}

FailureDetector::Evidence Monitor::get_evidence(const RecordPtr& peer) const {
  return {.now = view_.get_time(),
          .contact_time = view_.health.get_contact_time(),
          .reports = classify_reports(peer),
          .load = classify_load(*peer),
          .hedge_delay = view_.health.get_hedge_delay(),
          .grace_period = get_grace_period(*peer),
          .is_link_slow = view_.get_time() - prompt_answer_time_ > kReportDelay};
}

}  // namespace larkspur::membership
