#include "routing/liveness.hpp"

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
// Further dials for a peer that others can reach or that keeps sending pings, and after a dial that
// started when this node had heard from nobody for kMaxConnectedSilence.
constexpr int kExtraDialCount = 3;
constexpr Duration kExtraDialDelay = 2s;
constexpr Duration kMaxConnectedSilence = 5s;
// A node that is cut off keeps its table for this long, since most outages are shorter.
constexpr Duration kMaxOutageTime = 3min;
constexpr Duration kHedgeInterval = 1s;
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
  const PeerStatus old_status = *view_.table.find_status(check.id);
  bool is_suspect = old_status.is_suspect;
  if (!is_suspect && !check.is_revalidation) {
    const bool keeps_connection =
        old_status.is_monitored || view_.context.transport.is_connected(record->key);
    is_suspect =
        is_failure(co_await pinger_.ping_node(record, !keeps_connection, kHeartbeatTimeout));
  }
  if ((is_suspect || check.is_revalidation) && !co_await dial_peer(check.id, kFirstDialTimeout)) {
    for (int index = 0; index < kRevalidationBurst; ++index) {
      start_revalidation(kMinBurstRevalidationAge);
    }
    co_await confirm_failure(check.id);
  }
  if (PeerStatus* status = view_.table.find_status(check.id)) status->is_in_check = false;
}

// Only this node's own dials evict. What others report merely decides how many it takes.
Task<> Liveness::confirm_failure(NodeId id) {
  const PeerStatus old_status = *view_.table.find_status(id);
  ProbeReports reports;
  TaskScope probes(view_.context.loop);
  if (old_status.is_monitored) {
    for (RecordPtr& helper : select_helpers(id)) {
      probes.spawn(probe_indirectly(std::move(helper), view_.find_peer(id), reports));
    }
  }
  for (int dial_count = 0;; ++dial_count) {
    co_await sleep_for(view_.context.loop, view_.context.random.add_jitter(
                                               dial_count == 0 ? kRedialDelay : kExtraDialDelay));
    const bool was_connected = view_.health.get_silence() < kMaxConnectedSilence;
    const bool was_cut_off = view_.health.is_cut_off();
    const auto result = co_await dial_with_hedges(id);
    if (result) co_return;
    if (was_cut_off && result.error().code == ErrorCode::kTimeout &&
        view_.health.get_silence() < kMaxOutageTime)
      continue;
    const bool has_sent_ping =
        view_.table.find_status(id)->heartbeat_time != old_status.heartbeat_time;
    const bool may_be_alive =
        reports.answered_count == kHelperCount || (has_sent_ping && reports.failed_count == 0);
    // The transport's limit on a handshake caps the lengthened timeout, so further dials replace
    // it.
    const bool may_be_own_outage =
        (!was_connected && reports.failed_count == 0) ||
        (result.error().code == ErrorCode::kTimeout && view_.health.is_delayed());
    if (dial_count >= kExtraDialCount || (!may_be_alive && !may_be_own_outage)) {
      view_.evict_peer(view_.find_peer(id), result.error().message);
      co_return;
    }
  }
}

// On a link that drops many packets, TCP's exponential backoff stalls one handshake in several for
// longer than any timeout, while a new one is likely to get through.
Task<Result<>> Liveness::dial_with_hedges(NodeId id) {
  HedgedDial dial{.finished = Condition(view_.context.loop)};
  TaskScope attempts(view_.context.loop);
  attempts.spawn(run_dial_attempt(id, dial, std::nullopt));
  while (!dial.result) {
    if (co_await dial.finished.wait_for(kHedgeInterval)) continue;
    if (auto slot = hedge_slots_.try_acquire())
      attempts.spawn(run_dial_attempt(id, dial, std::move(slot)));
  }
  co_return view_.find_peer(id) ? *dial.result : Result<>();
}

// Only the first attempt, which has no `hedge_slot`, can fail the dial.
Task<> Liveness::run_dial_attempt(NodeId id, HedgedDial& dial,
                                  std::optional<Semaphore::Permit> hedge_slot) {
  Result<> result = co_await dial_peer(id, kSecondDialTimeout);
  if (dial.result || (hedge_slot && !result)) co_return;
  dial.result = std::move(result);
  dial.finished.notify_all();
}

Task<Result<>> Liveness::dial_peer(NodeId id, Duration timeout) {
  const RecordPtr record = view_.find_peer(id);
  if (!record) co_return Result<>();
  const TimePoint start_time = view_.get_time();
  auto result = co_await pinger_.ping_node(record, true, timeout);
  PeerStatus* status = view_.table.find_status(id);
  if (result || !status || status->dial_time > start_time) co_return Result<>();
  if (!is_busy(result.error())) co_return result;
  if (result.error().is_answer) {
    status->dial_time = view_.get_time();
    status->is_suspect = false;
  }
  co_return Result<>();
}

Task<> Liveness::probe_indirectly(RecordPtr helper, RecordPtr target, ProbeReports& reports) {
  const Endpoint endpoint = target->endpoint;
  const auto outcome = co_await request_dial(view_, std::move(helper), target, endpoint, 0);
  if (outcome == wire::DIAL_OUTCOME_ANSWERED) ++reports.answered_count;
  if (is_failure_report(outcome)) ++reports.failed_count;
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
