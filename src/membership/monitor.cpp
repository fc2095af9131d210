#include "membership/monitor.hpp"

#include "core/coverage_probe.hpp"

namespace larkspur::membership {
namespace {

// Two reports confirm a closed port, so the monitors of the other rings spare the handshake.
constexpr int kDiallingRingCount = 2;
constexpr double kBucketRedialFraction = 0.125;
// Half of the transport's concurrent dials.
constexpr size_t kMaxProbeCount = 64;
// Above this number no probe is hedged, so that hedges do not slow a mass failure.
constexpr size_t kMaxProbeCountForHedges = 24;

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
}

std::vector<RecordPtr> Monitor::list_subjects() {
  select_peers();
  std::vector<RecordPtr> records;
  records.reserve(subjects_.size());
  for (const uint64_t id_prefix : subjects_) records.push_back(view_.find_peer(id_prefix));
  return records;
}

void Monitor::raise_suspicion(uint64_t id_prefix) {
  if (!view_.find_peer(id_prefix)) return;
  detectors_[id_prefix].raise_suspicion(view_.get_time());
  woken_.notify_all();
}

void Monitor::handle_report(uint64_t id_prefix) {
  if (is_subject(id_prefix) || gossip_.is_confirmed(id_prefix)) raise_suspicion(id_prefix);
}

void Monitor::record_message(uint64_t id_prefix, bool is_overloaded) {
  const auto entry = detectors_.find(id_prefix);
  if (entry != detectors_.end()) entry->second.record_message(is_overloaded);
}

Task<> Monitor::run_checks() {
  while (true) {
    select_peers();
    const TimePoint next_time = start_due_probes();
    if (has_new_suspects_) continue;
    if (next_time == TimePoint::max()) {
      co_await woken_.wait();
    } else {
      co_await woken_.wait_for(next_time - view_.get_time());
    }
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
  for (const uint64_t id_prefix : subjects_) {
    if (std::ranges::count(old_subjects, id_prefix) > 0) continue;
    const double phase = has_lost_subject ? 0 : view_.context.random.generate_fraction();
    detectors_[id_prefix].schedule_check(view_.get_time() +
                                         from_seconds(phase * to_seconds(kProbeInterval)));
    woken_.notify_all();
  }
  // In a mass join the subjects change faster than they are probed.
  for (const uint64_t id_prefix : old_subjects) {
    if (!is_subject(id_prefix)) detectors_[id_prefix].cancel_routine_check();
  }
  schedule_bucket_checks();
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
    const size_t limit = detector.has_pending_probe() && !is_subject(id_prefix)
                             ? kMaxProbeCountForHedges
                             : kMaxProbeCount;
    if (!record || probe_count_ >= limit) continue;
    ++probe_count_;
    scope_.spawn(run_probe(std::move(record), detector.start_probe(get_evidence(id_prefix))));
    has_new_suspects_ |= detector.is_suspect() && is_subject(id_prefix);
    next_time = std::min(next_time, detector.get_probe_time());
  }
  return next_time;
}

Task<> Monitor::run_probe(RecordPtr record, FailureDetector::Probe probe) {
  const uint64_t id_prefix = record->id.get_prefix();
  if (probe.is_repeated && view_.context.transport.is_connected(record->key)) {
    scope_.spawn(ping_open_connection(record));
  }
  PingKind kind = PingKind::kProbe;
  if (const auto subject = std::ranges::find(subjects_, id_prefix); subject != subjects_.end()) {
    const bool needs_dial = subject - subjects_.begin() < kDiallingRingCount || !probe.is_routine;
    kind = needs_dial ? PingKind::kSubjectProbe : PingKind::kSubjectPing;
  } else if (probe.is_routine &&
             view_.context.random.generate_fraction() >= kBucketRedialFraction) {
    kind = PingKind::kOpenConnection;
  }
  const Result<> result = co_await pinger_.ping_node(record, kind);
  wire::DialOutcome outcome =
      result ? wire::DIAL_OUTCOME_ANSWERED : get_dial_outcome(result.error());
  // The section's probes of a silent node occupy all call slots of its relays.
  if (!result && result.error().code == ErrorCode::kBusy && !result.error().is_answer &&
      record->is_relayed() && gossip_.is_confirmed(id_prefix)) {
    record_coverage<"monitor.relays_saturated">();
    outcome = wire::DIAL_OUTCOME_UNANSWERED;
  }
  const RecordPtr peer = view_.find_peer(id_prefix);
  if (!peer || !dht::has_same_route(*record, *peer)) outcome = wire::DIAL_OUTCOME_INCONCLUSIVE;

  --probe_count_;
  woken_.notify_all();
  FailureDetector& detector = detectors_.at(id_prefix);
  const bool was_suspect = detector.is_suspect();
  const auto verdict = detector.finish_probe(probe, outcome, get_evidence(id_prefix));
  has_new_suspects_ |= was_suspect != detector.is_suspect();
  if (verdict == FailureDetector::Verdict::kAlive) {
    if (kind == PingKind::kProbe || kind == PingKind::kSubjectProbe) {
      view_.health.record_dial(record->endpoint.address, view_.get_time() - probe.start_time);
    }
    gossip_.clear_reports(id_prefix);
    schedule_next_check(*peer, detector);
  } else if (verdict != FailureDetector::Verdict::kNone && view_.table.is_sibling(*peer)) {
    gossip_.report_failure(id_prefix);
  }
  if (verdict == FailureDetector::Verdict::kEvict) view_.evict_peer(peer, result.error().message);
}

// The answer tells an overloaded peer from a stopped one, and costs it no handshake.
Task<> Monitor::ping_open_connection(RecordPtr record) {
  std::ignore = co_await pinger_.ping_node(std::move(record), PingKind::kOpenConnection);
}

void Monitor::schedule_next_check(const NodeRecord& record, FailureDetector& detector) {
  const bool is_sibling = view_.table.is_sibling(record);
  if (is_sibling && !is_subject(record.id.get_prefix())) return;
  const Duration interval = is_sibling ? kProbeInterval : kBucketProbeInterval;
  detector.schedule_check(view_.get_time() + view_.context.random.add_jitter(interval));
}

bool Monitor::is_suspect(uint64_t id_prefix) const {
  const auto entry = detectors_.find(id_prefix);
  return entry != detectors_.end() && entry->second.is_suspect();
}

FailureDetector::Evidence Monitor::get_evidence(uint64_t id_prefix) const {
  return {view_.get_time(), view_.health.get_contact_time(), gossip_.is_confirmed(id_prefix),
          view_.health.get_hedge_delay()};
}

}  // namespace larkspur::membership
