#include "membership/monitor.hpp"

#include <ranges>

#include "core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

// Two reports confirm a closed port, so the monitors of the other rings spare the handshake.
constexpr size_t kDiallingRingCount = 2;
constexpr double kBucketRedialFraction = 0.125;
constexpr size_t kMaxLookaheadCount = 16;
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

}  // namespace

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
  detectors_[id_prefix].raise_suspicion(view_.get_time() + delay);
  woken_.notify_all();
}

// The section's probes of a relayed node would all be handshakes at its three relays. So only those
// check it at once, and the others wait for their reports.
void Monitor::handle_report(uint64_t id_prefix) {
  const RecordPtr peer = view_.find_peer(id_prefix);
  if (!peer) return;
  if (is_subject(id_prefix) || has_relay(*peer, view_.get_own_record()->key)) {
    raise_suspicion(id_prefix);
  } else if (gossip_.is_confirmed(id_prefix)) {
    const auto is_relay = [&](const RecordPtr& other) { return has_relay(*peer, other->key); };
    const bool awaits_relays = std::ranges::count_if(view_.table.get_siblings(), is_relay) > 1;
    raise_suspicion(id_prefix, awaits_relays ? kMaxGossipTime
                                             : draw_delay(view_.context.random, 2 * kRedialDelay));
  }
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
  if (entry != detectors_.end()) entry->second.record_message();
}

Task<> Monitor::run_checks() {
  while (true) {
    select_peers();
    const TimePoint next_time = start_due_probes();
    if (has_new_suspects_) continue;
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
    co_await sleep_for(view_.context.loop, kProbeTimeout);
    if (!view_.health.is_overloaded() ||
        (view_.health.is_overload_widespread() && view_.health.has_slow_dials()))
      continue;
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
  if (std::exchange(selected_table_version_, version) == version && !has_new_suspects_) return;
  has_new_suspects_ = false;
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
      if (detector.get_probe_time() == TimePoint::max()) schedule_next_check(*peer, detector);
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
    RecordPtr record = view_.find_peer(id_prefix);
    const size_t limit = detector.has_pending_probe() && gossip_.is_confirmed(id_prefix)
                             ? kMaxProbeCountForHedges
                             : kMaxProbeCount;
    if (!record) continue;
    if (!is_subject(id_prefix) && !has_relay(*record, view_.get_own_record()->key) &&
        gossip_.is_confirmed_by_relays(*record)) {
      record_coverage<"monitor.confirmed_by_relays">();
      view_.evict_peer(record, "its relays report that it has failed");
      continue;
    }
    if (probe_count_ >= limit) continue;
    ++probe_count_;
    scope_.spawn(run_probe(std::move(record), detector.start_probe(get_evidence(id_prefix))));
    has_new_suspects_ |= detector.is_suspect() && is_subject(id_prefix);
    next_time = std::min(next_time, detector.get_probe_time());
  }
  return next_time;
}

// A relayed node has no port that could close, and tests its relays itself, so one ring dials it.
PingOptions Monitor::choose_ping_options(const NodeRecord& record, bool is_routine) const {
  const size_t ring_index = find_ring_index(record.id.get_prefix());
  if (ring_index == subjects_.size()) {
    return {.use_fresh_connection =
                !is_routine || view_.context.random.generate_fraction() < kBucketRedialFraction,
            .keeps_connection = is_routine};
  }
  return {.use_fresh_connection =
              !is_routine || ring_index < (record.is_relayed() ? 1 : kDiallingRingCount),
          .keeps_connection = true,
          .compares_tables = true};
}

Task<> Monitor::run_probe(RecordPtr record, FailureDetector::Probe probe) {
  const uint64_t id_prefix = record->id.get_prefix();
  use_open_connection(record, probe);
  // Under overload, the dial of a new route can wait for longer than the old route works.
  const RecordPtr target = probe.is_routine ? record : find_newest_record(record);
  const PingOptions options = choose_ping_options(*record, probe.is_routine);
  const Result<> result = co_await pinger_.ping_node(target, options);
  wire::DialOutcome outcome =
      result ? wire::DIAL_OUTCOME_ANSWERED : get_dial_outcome(result.error());
  const auto have_relays_answered = [&](ErrorCode code) {
    return !result && result.error().code == code && !result.error().is_answer &&
           record->is_relayed();
  };
  const bool have_relays_restarted = have_relays_answered(ErrorCode::kSyncing);
  // The section's probes of a silent node occupy all call slots of its relays.
  if ((have_relays_restarted || have_relays_answered(ErrorCode::kBusy)) &&
      gossip_.is_confirmed(id_prefix)) {
    record_coverage<"monitor.relays_saturated">();
    outcome = wire::DIAL_OUTCOME_UNANSWERED;
  } else if (have_relays_restarted) {
    outcome = detectors_.at(id_prefix).record_relay_restart(view_.get_time());
  }
  const RecordPtr peer = view_.find_peer(id_prefix);
  if (!peer || !dht::has_same_route(*record, *peer)) outcome = wire::DIAL_OUTCOME_INCONCLUSIVE;

  --probe_count_;
  woken_.notify_all();
  FailureDetector& detector = detectors_.at(id_prefix);
  const bool was_suspect = detector.is_suspect();
  if (!probe.is_routine && peer && find_newest_record(peer)->sequence > target->sequence)
    detector.record_message();
  const auto verdict = detector.finish_probe(probe, outcome, get_evidence(id_prefix));
  if (detector.is_checking() && (is_refusal(outcome) || outcome == wire::DIAL_OUTCOME_DROPPED))
    view_.undialable_peers.record_failure(peer);
  has_new_suspects_ |= was_suspect != detector.is_suspect();
  if (verdict == FailureDetector::Verdict::kAlive) {
    record_probe_duration(*record, options, view_.get_time() - probe.start_time);
    gossip_.refute_reports(id_prefix);
    schedule_next_check(*peer, detector);
  } else if (verdict != FailureDetector::Verdict::kNone && view_.table.is_sibling(*peer)) {
    gossip_.report_failure(*target);
  }
  if (verdict == FailureDetector::Verdict::kEvict) view_.evict_peer(peer, result.error().message);
}

void Monitor::use_open_connection(const RecordPtr& record, const FailureDetector::Probe& probe) {
  if (!view_.context.transport.is_connected(record->key)) return;
  if (probe.is_repeated) scope_.spawn(ping_open_connection(record));
  // A live peer may be unable to receive the reports in any other way.
  const std::set subjects{record->id.get_prefix()};
  if (!is_disputed(record->id.get_prefix())) gossip_.resend_reports(record, &subjects);
}

void Monitor::record_probe_duration(const NodeRecord& record, const PingOptions& options,
                                    Duration duration) {
  if (!record.is_relayed()) view_.health.record_live_peer_dial(duration);
  if (options.use_fresh_connection) {
    view_.health.record_dial(record.endpoint.address, duration);
  } else {
    view_.health.record_ping(record.endpoint.address, duration);
  }
}

// The answer tells an overloaded peer from a stopped one, and costs it no handshake.
Task<> Monitor::ping_open_connection(RecordPtr record) {
  std::ignore = co_await pinger_.ping_node(std::move(record), {.use_fresh_connection = false});
}

void Monitor::schedule_next_check(const NodeRecord& record, FailureDetector& detector) {
  const uint64_t id_prefix = record.id.get_prefix();
  if (view_.table.is_sibling(record) && !is_subject(id_prefix)) return;
  // The first rings suffice for a single failure, so under overload the others keep only their
  // connections.
  const bool is_shed = find_ring_index(id_prefix) >= kDiallingRingCount &&
                       (view_.health.is_overloaded() || view_.overloaded_peers.contains(id_prefix));
  const Duration interval = is_subject(id_prefix) && !is_shed ? kProbeInterval : kKeepAliveInterval;
  detector.schedule_check(view_.get_time() + interval -
                          draw_delay(view_.context.random, interval / 8));
}

RecordPtr Monitor::find_newest_record(const RecordPtr& peer) const {
  const RecordPtr moved = find_new_route(peer->id.get_prefix());
  return moved && moved->sequence > peer->sequence ? moved : peer;
}

bool Monitor::is_disputed(uint64_t id_prefix) const {
  const RecordPtr peer = view_.find_peer(id_prefix);
  return peer && gossip_.is_confirmed(id_prefix) &&
         !gossip_.is_confirmed(id_prefix, find_newest_record(peer)->sequence);
}

bool Monitor::is_suspect(uint64_t id_prefix) const {
  const auto entry = detectors_.find(id_prefix);
  return entry != detectors_.end() && entry->second.is_suspect();
}

FailureDetector::Evidence Monitor::get_evidence(uint64_t id_prefix) const {
  // The reporters know of the peer's overload, but not of the section's probes that they cause.
  const bool is_confirmed = gossip_.is_confirmed(id_prefix);
  return {view_.get_time(),
          view_.health.get_contact_time(),
          is_confirmed,
          is_confirmed ? view_.health.is_overload_widespread() && view_.health.has_slow_dials()
                       : view_.suspects_overload(id_prefix),
          is_confirmed && view_.health.is_overload_shared() ? kProbeTimeout
                                                            : view_.health.get_hedge_delay(),
          !view_.health.is_overload_widespread() && !view_.health.is_delayed(),
          view_.health.has_slow_dials(),
          is_disputed(id_prefix)};
}

}  // namespace larkspur::membership
