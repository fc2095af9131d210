#include "routing/liveness.hpp"

#include "core/async.hpp"
#include "routing/witness_service.hpp"

namespace larkspur::routing {
namespace {

// A dead monitored peer is out after at most 32 s of silence, one tick and the three timeouts
// below: 57 s.
constexpr Duration kTickInterval = 2s;
constexpr Duration kHeartbeatTimeout = 5s;
constexpr Duration kFirstDialTimeout = 6s;
constexpr Duration kSecondDialTimeout = 10s;
constexpr Duration kRedialDelay = 500ms;
// A peer whose handshakes stall is kept until it has been silent for this long.
constexpr Duration kMaxSilence = 56s;
constexpr Duration kContactPollInterval = 500ms;
constexpr Duration kMaxHeartbeatGap = 35s;
// Further dials for a peer that others can reach or that keeps sending pings, and after a dial that
// started when this node had heard from nobody for kMaxConnectedSilence.
constexpr int kExtraDialCount = 3;
constexpr Duration kExtraDialDelay = 2s;
constexpr Duration kMaxConnectedSilence = 5s;
// A node that is cut off keeps its table for this long, since most outages are shorter.
constexpr Duration kMaxOutageTime = 3min;
constexpr Duration kHedgeInterval = 1s;
// The peer may lack CPU time, and each dial costs it a handshake.
constexpr Duration kStalledHedgeInterval = 4s;
constexpr size_t kMaxHedgeCount = 16;  // Over all peers, so that a mass failure is not slowed.
constexpr size_t kHelperCount = 2;

// Each position's nearest peers are monitored even if they are not co-holders yet.
constexpr size_t kMonitoredNeighborCount = 4;
// Handshakes dominate the idle cost. The first holder whose revalidation fails gossips that, so a
// long cycle through the table delays little.
constexpr size_t kMinRevalidationTickCount = 3;
constexpr size_t kPeerCountPerRevalidationTick = 50;
constexpr Duration kMinRevalidationAge = 90s;
// A failed dial starts this many revalidations, so that a mass failure is found in few steps.
constexpr int kRevalidationBurst = 3;
constexpr Duration kMinBurstRevalidationAge = 30s;
constexpr Duration kMinReportAge = 2s;
// A peer without an open connection gets only a record that has been current for this long.
constexpr Duration kPushDelay = 3s;
constexpr size_t kPruneTickCount = 30;

constexpr size_t kUrgentWorkerCount = 256;
constexpr size_t kBackgroundWorkerCount = 16;

bool is_failure(const Result<>& result) { return !result && !is_busy(result.error()); }

bool is_stalled_handshake(const Result<>& result) {
  return !result && result.error().timeout_phase == CallPhase::kHandshake;
}

}  // namespace

Liveness::Liveness(LocalView& view, Pinger& pinger)
    : view_(view),
      pinger_(pinger),
      woken_(view.context.loop),
      hedge_slots_(view.context.loop, kMaxHedgeCount),
      urgent_checks_(view.context.loop, kUrgentWorkerCount,
                     [this](Check check) { return run_check(check); }),
      background_checks_(view.context.loop, kBackgroundWorkerCount,
                         [this](Check check) { return run_check(check); }),
      scope_(view.context.loop) {
  view.changes.add_listener([this] {
    is_monitored_set_stale_ = true;
    woken_.notify_all();
  });
  scope_.spawn(run_ticks());
}

void Liveness::set_co_holders(std::vector<NodeId> ids) {
  co_holder_id_prefixes_.clear();
  for (const NodeId& id : ids) co_holder_id_prefixes_.push_back(id.get_prefix());
  is_monitored_set_stale_ = true;
}

void Liveness::report_failure(const NodeId& id) {
  const auto slot = view_.table.get_index().find_slot(id.get_prefix());
  if (!slot) return;
  PeerStatus& status = view_.table.get_statuses()[*slot];
  if (view_.get_time() - status.dial_time < kMinReportAge) return;
  status.is_suspect = true;
  start_check(*slot, false);
}

void Liveness::reset_acknowledgements() {
  for (PeerStatus& status : view_.table.get_statuses()) status.acknowledged_sequence = 0;
  woken_.notify_all();
}

Task<> Liveness::run_ticks() {
  TimePoint tick_time;
  for (size_t tick_count = 0, revalidation_tick = 0;;) {
    // A node without peers, such as an unreachable one, needs no timer.
    while (view_.table.get_peer_count() == 0) co_await woken_.wait();
    if (view_.get_time() >= tick_time) {
      tick_time = view_.get_time() + view_.context.random.add_jitter(kTickInterval);
      if (std::exchange(is_monitored_set_stale_, false)) update_monitored_peers();
      if (++tick_count % kPruneTickCount == 0) view_.prune_peers_if_changed();
      if (tick_count - revalidation_tick >=
          std::max(kMinRevalidationTickCount,
                   view_.table.get_peer_count() / kPeerCountPerRevalidationTick)) {
        revalidation_tick = tick_count;
        start_revalidation(kMinRevalidationAge);
      }
    }
    start_due_checks();
    co_await woken_.wait_for(tick_time - view_.get_time());
  }
}

void Liveness::update_monitored_peers() {
  const RecordIndex& index = view_.table.get_index();
  const auto statuses = view_.table.get_statuses();
  for (PeerStatus& status : statuses) status.is_monitored = false;
  for (const uint64_t id_prefix : co_holder_id_prefixes_) {
    if (const auto slot = index.find_slot(id_prefix)) statuses[*slot].is_monitored = true;
  }
  for (const Neighborhood& neighborhood : view_.table.get_neighborhoods()) {
    for (const RecordIndex::Slot slot : index.list_nearest_slots(
             {neighborhood.position, kMonitoredNeighborCount, PositionSet::kActiveAndSyncing})) {
      statuses[slot].is_monitored = true;
    }
  }
}

void Liveness::start_due_checks() {
  const TimePoint now = view_.get_time();
  const uint64_t own_sequence = view_.get_own_record()->sequence;
  const auto statuses = view_.table.get_statuses();
  for (size_t slot = 0; slot < statuses.size(); ++slot) {
    const PeerStatus& status = statuses[slot];
    if (!status.is_present || status.is_in_check) continue;
    if (status.is_suspect || (status.is_monitored && status.heartbeat_time <= now) ||
        (status.acknowledged_sequence != own_sequence && is_push_due(slot))) {
      start_check(slot, false);
    }
  }
}

// The positions of a syncing node often become active one by one, and each push to a peer without
// an open connection costs a handshake.
bool Liveness::is_push_due(size_t slot) const {
  const NodeRecord& own_record = *view_.get_own_record();
  return own_record.syncing_mask == 0 ||
         view_.get_time() - view_.own.get_change_time() >= kPushDelay ||
         view_.table.get_statuses()[slot].is_monitored ||
         view_.context.transport.is_connected(view_.table.get_index().get_slots()[slot]->key);
}

void Liveness::start_revalidation(Duration min_age) {
  const auto statuses = view_.table.get_statuses();
  TimePoint oldest_time = view_.get_time() - min_age;
  std::optional<size_t> oldest_slot;
  for (size_t slot = 0; slot < statuses.size(); ++slot) {
    const PeerStatus& status = statuses[slot];
    if (!status.is_present || status.is_in_check || status.dial_time >= oldest_time) continue;
    oldest_time = status.dial_time;
    oldest_slot = slot;
  }
  if (oldest_slot) start_check(*oldest_slot, true);
}

void Liveness::start_check(size_t slot, bool is_revalidation) {
  PeerStatus& status = view_.table.get_statuses()[slot];
  if (std::exchange(status.is_in_check, true)) return;
  (status.is_monitored ? urgent_checks_ : background_checks_)
      .push_item({view_.table.get_index().get_slots()[slot]->id, is_revalidation});
}

Task<> Liveness::run_check(Check check) {
  const RecordPtr record = view_.find_peer(check.id);
  if (!record) co_return;
  Evidence evidence{.id = check.id,
                    .start_time = view_.get_time(),
                    .old_status = *view_.table.find_status(check.id),
                    .tasks = TaskScope(view_.context.loop)};
  const bool needs_dial = evidence.old_status.is_suspect || check.is_revalidation ||
                          !co_await send_heartbeat(record, evidence);
  if (needs_dial) co_await check_with_dials(evidence);
  if (PeerStatus* status = view_.table.find_status(check.id)) status->is_in_check = false;
}

Task<> Liveness::check_with_dials(Evidence& evidence) {
  if (evidence.old_status.is_monitored) evidence.tasks.spawn(continue_heartbeats(evidence.id));
  Task<Result<>> dial = dial_peer(evidence, kFirstDialTimeout, evidence.get_priority());
  if (evidence.heartbeat) {
    dial = race(view_.context.loop, wait_for_late_answer(*evidence.heartbeat), std::move(dial));
  }
  if (co_await dial) co_return;
  // Dead peers come in groups, but a stalled handshake more often shows load, which dials add to.
  for (int index = 0; index < kRevalidationBurst && !evidence.has_stalled_handshake; ++index) {
    start_revalidation(kMinBurstRevalidationAge);
  }
  co_await confirm_failure(evidence);
}

Task<bool> Liveness::send_heartbeat(RecordPtr record, Evidence& evidence) {
  if (!view_.context.transport.is_connected(record->key)) {
    const bool keeps_connection = evidence.old_status.is_monitored;
    const auto result = co_await pinger_.ping_node(record, !keeps_connection, kHeartbeatTimeout,
                                                   evidence.get_priority());
    evidence.has_stalled_handshake = is_stalled_handshake(result);
    co_return !is_failure(result);
  }
  start_heartbeat(std::move(record), evidence);
  PendingPing& heartbeat = *evidence.heartbeat;
  co_await heartbeat.finished.wait_for(view_.health.scale_timeout(kHeartbeatTimeout));
  co_return heartbeat.result && !is_failure(*heartbeat.result);
}

void Liveness::start_heartbeat(RecordPtr record, Evidence& evidence) {
  PendingPing& heartbeat = evidence.heartbeat.emplace(view_.context.loop);
  evidence.tasks.spawn(run_heartbeat(std::move(record), heartbeat));
}

Task<> Liveness::run_heartbeat(RecordPtr record, PendingPing& heartbeat) {
  heartbeat.result = co_await pinger_.ping_node(std::move(record), false, kMaxSilence);
  heartbeat.finished.notify_all();
}

Task<Result<>> Liveness::wait_for_late_answer(PendingPing& heartbeat) {
  while (!heartbeat.result || is_failure(*heartbeat.result)) co_await heartbeat.finished.wait();
  co_return Result<>();
}

Task<> Liveness::continue_heartbeats(NodeId id) {
  for (;;) {
    co_await sleep_for(view_.context.loop, kHeartbeatTimeout);
    const RecordPtr record = view_.find_peer(id);
    if (record && view_.table.find_status(id)->heartbeat_time <= view_.get_time() &&
        view_.context.transport.is_connected(record->key)) {
      std::ignore = co_await pinger_.ping_node(record, false, kMaxSilence);
    }
  }
}

// Only this node's own dials evict. What others report merely decides how many it takes.
Task<> Liveness::confirm_failure(Evidence& evidence) {
  const RecordPtr record = view_.find_peer(evidence.id);
  if (evidence.has_stalled_handshake && !evidence.heartbeat &&
      view_.context.transport.is_connected(record->key)) {
    start_heartbeat(record, evidence);
  }
  if (evidence.old_status.is_monitored) {
    for (RecordPtr& helper : select_helpers(evidence.id)) {
      evidence.tasks.spawn(probe_indirectly(std::move(helper), record, evidence));
    }
  }
  for (int dial_count = 0;; ++dial_count) {
    co_await sleep_for(view_.context.loop, view_.context.random.add_jitter(
                                               dial_count == 0 ? kRedialDelay : kExtraDialDelay));
    const bool was_connected = view_.health.get_silence() < kMaxConnectedSilence;
    const bool was_cut_off = view_.health.is_cut_off();
    const auto result = co_await dial_with_hedges(evidence);
    if (result) co_return;
    const bool is_timeout = result.error().code == ErrorCode::kTimeout;
    if (is_timeout &&
        ((was_cut_off && view_.health.get_silence() < kMaxOutageTime) ||
         view_.get_time() + kExtraDialDelay + kSecondDialTimeout < get_stall_deadline(evidence))) {
      continue;
    }
    const bool has_failed_probe = evidence.failed_probe_count > 0;
    const bool may_be_alive = evidence.answered_probe_count == kHelperCount ||
                              (has_had_contact(evidence) && !has_failed_probe);
    // The transport's limit on a handshake caps the lengthened timeout, so further dials replace
    // it.
    const bool may_be_own_outage =
        (!was_connected && !has_failed_probe) || (is_timeout && view_.health.is_delayed());
    if (dial_count >= kExtraDialCount || (!may_be_alive && !may_be_own_outage)) {
      co_return co_await evict_unless_overloaded(evidence, result.error());
    }
  }
}

bool Liveness::has_had_contact(const Evidence& evidence) const {
  const PeerStatus* status = view_.table.find_status(evidence.id);
  return status != nullptr && status->contact_time > evidence.start_time;
}

// The accepted connection shows that the peer is dialable, and the ping that its process runs.
bool Liveness::clear_overloaded_peer(const Evidence& evidence) {
  if (!evidence.has_stalled_handshake || !has_had_contact(evidence)) return false;
  view_.table.find_status(evidence.id)->record_successful_dial(view_.get_time());
  return true;
}

// A stopped process accepts connections too, so a stalled handshake alone only postpones eviction.
TimePoint Liveness::get_stall_deadline(const Evidence& evidence) const {
  if (!evidence.has_stalled_handshake) return evidence.start_time;
  if (view_.health.is_slow()) return evidence.start_time + kMaxOutageTime;
  const TimePoint contact_time = evidence.old_status.contact_time;
  if (evidence.start_time - contact_time <= kMaxHeartbeatGap) return contact_time + kMaxSilence;
  const bool is_evicted_elsewhere = view_.table.find_status(evidence.id)->is_evicted_elsewhere;
  return evidence.start_time + (is_evicted_elsewhere ? 0s : kMaxSilence);
}

Task<> Liveness::evict_unless_overloaded(const Evidence& evidence, Error error) {
  while (error.code == ErrorCode::kTimeout && view_.get_time() < get_stall_deadline(evidence)) {
    co_await sleep_for(view_.context.loop, kContactPollInterval);
    if (!view_.find_peer(evidence.id) || clear_overloaded_peer(evidence)) co_return;
  }
  view_.evict_peer(view_.find_peer(evidence.id), error.message);
}

// On a link that drops many packets, TCP's exponential backoff stalls one handshake in several for
// longer than any timeout, while a new one is likely to get through.
Task<Result<>> Liveness::dial_with_hedges(Evidence& evidence) {
  if (clear_overloaded_peer(evidence)) co_return Result<>();
  PendingPing dial(view_.context.loop);
  TaskScope attempts(view_.context.loop);
  attempts.spawn(run_dial_attempt(evidence, dial, std::nullopt));
  while (!dial.result) {
    const Duration interval =
        evidence.has_stalled_handshake ? kStalledHedgeInterval : kHedgeInterval;
    if (co_await dial.finished.wait_for(interval)) continue;
    if (clear_overloaded_peer(evidence)) co_return Result<>();
    if (auto slot = hedge_slots_.try_acquire())
      attempts.spawn(run_dial_attempt(evidence, dial, std::move(slot)));
  }
  co_return view_.find_peer(evidence.id) ? *dial.result : Result<>();
}

// Only the first attempt, which has no `hedge_slot`, can fail the dial.
Task<> Liveness::run_dial_attempt(Evidence& evidence, PendingPing& dial,
                                  std::optional<Semaphore::Permit> hedge_slot) {
  Result<> result = co_await dial_peer(
      evidence, kSecondDialTimeout, hedge_slot ? DialPriority::kNormal : evidence.get_priority());
  if (dial.result || (hedge_slot && !result)) co_return;
  dial.result = std::move(result);
  dial.finished.notify_all();
}

Task<Result<>> Liveness::dial_peer(Evidence& evidence, Duration timeout, DialPriority priority) {
  const RecordPtr record = view_.find_peer(evidence.id);
  if (!record) co_return Result<>();
  const TimePoint start_time = view_.get_time();
  auto result = co_await pinger_.ping_node(record, true, timeout, priority);
  PeerStatus* status = view_.table.find_status(evidence.id);
  if (result || !status || status->dial_time > start_time) co_return Result<>();
  if (is_busy(result.error())) {
    if (result.error().is_answer) status->record_successful_dial(view_.get_time());
    co_return Result<>();
  }
  evidence.has_stalled_handshake |= is_stalled_handshake(result);
  const bool is_timeout = result.error().code == ErrorCode::kTimeout;
  co_return is_timeout&& clear_overloaded_peer(evidence) ? Result<>() : result;
}

Task<> Liveness::probe_indirectly(RecordPtr helper, RecordPtr target, Evidence& evidence) {
  const Endpoint endpoint = target->endpoint;
  const auto outcome = co_await request_dial(view_, std::move(helper), target, endpoint, 0);
  if (outcome == wire::DIAL_OUTCOME_ANSWERED) ++evidence.answered_probe_count;
  if (is_failure_report(outcome)) ++evidence.failed_probe_count;
}

std::vector<RecordPtr> Liveness::select_helpers(const NodeId& target_id) {
  constexpr size_t kSampleSize = 16;
  auto helpers = view_.table.get_index().sample_records(view_.context.random, kSampleSize);
  std::erase_if(helpers, [&](const RecordPtr& record) {
    return record->id == target_id || view_.table.find_status(record->id)->is_suspect;
  });
  std::ranges::partition(helpers, [&](const RecordPtr& record) {
    return view_.context.transport.is_connected(record->key);
  });
  helpers.resize(std::min(helpers.size(), kHelperCount));
  return helpers;
}

}  // namespace larkspur::routing
