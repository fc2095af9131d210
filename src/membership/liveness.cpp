#include "membership/liveness.hpp"

#include "membership/peer_check.hpp"

namespace larkspur::membership {
namespace {

constexpr Duration kTickInterval = 2s;
constexpr size_t kMaxHedgeCount = 16;  // Over all peers, so that a mass failure is not slowed.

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
  dht::PeerStatus& status = view_.table.get_statuses()[*slot];
  if (view_.get_time() - status.dial_time < kMinReportAge) return;
  status.raise_suspicion();
  if (status.is_suspect) start_check(*slot, false);
}

void Liveness::reset_acknowledgements() {
  for (dht::PeerStatus& status : view_.table.get_statuses()) status.acknowledged_sequence = 0;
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
      const size_t revalidation_tick_count = std::max(
          kMinRevalidationTickCount, view_.table.get_peer_count() / kPeerCountPerRevalidationTick);
      if (tick_count - revalidation_tick >= view_.health.scale_interval(revalidation_tick_count)) {
        revalidation_tick = tick_count;
        start_revalidation(kMinRevalidationAge);
      }
    }
    start_due_checks();
    co_await woken_.wait_for(tick_time - view_.get_time());
  }
}

void Liveness::update_monitored_peers() {
  const dht::RecordIndex& index = view_.table.get_index();
  const auto statuses = view_.table.get_statuses();
  for (dht::PeerStatus& status : statuses) status.is_monitored = false;
  for (const uint64_t id_prefix : co_holder_id_prefixes_) {
    if (const auto slot = index.find_slot(id_prefix)) statuses[*slot].is_monitored = true;
  }
  for (const dht::Neighborhood& neighborhood : view_.table.get_neighborhoods()) {
    for (const dht::RecordIndex::Slot slot : index.list_nearest_slots(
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
    const dht::PeerStatus& status = statuses[slot];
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
    const dht::PeerStatus& status = statuses[slot];
    if (!status.is_present || status.is_in_check || status.dial_time >= oldest_time) continue;
    oldest_time = status.dial_time;
    oldest_slot = slot;
  }
  if (oldest_slot) start_check(*oldest_slot, true);
}

void Liveness::start_check(size_t slot, bool is_revalidation) {
  dht::PeerStatus& status = view_.table.get_statuses()[slot];
  if (std::exchange(status.is_in_check, true)) return;
  (status.is_monitored ? urgent_checks_ : background_checks_)
      .push_item({view_.table.get_index().get_slots()[slot]->id, is_revalidation});
}

Task<> Liveness::run_check(Check check) {
  if (!view_.find_peer(check.id)) co_return;
  const dht::PeerStatus old_status = *view_.table.find_status(check.id);
  PeerCheck peer_check(view_, pinger_, hedge_slots_, check.id, old_status);
  const bool needs_dial =
      old_status.is_suspect || check.is_revalidation || !co_await peer_check.send_heartbeat();
  if (needs_dial && !co_await peer_check.try_first_dial()) {
    // Dead peers come in groups. But gossip will report the others too, and load explains a stall.
    const bool may_be_mass_failure = !old_status.is_reported && !peer_check.may_be_overload();
    for (int index = 0; may_be_mass_failure && index < kRevalidationBurst; ++index) {
      start_revalidation(kMinBurstRevalidationAge);
    }
    co_await peer_check.confirm_failure();
  }
  if (dht::PeerStatus* status = view_.table.find_status(check.id)) status->is_in_check = false;
}

}  // namespace larkspur::membership
