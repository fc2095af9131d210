#include "replication/position_controller.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace larkspur::replication {
namespace {

// A map costs CPU in proportion to the table, so the least time between updates grows with it.
constexpr Duration kMinUpdateInterval = 50ms;
constexpr Duration kUpdateIntervalPerPeer = 2ms;
constexpr Duration kPausedUpdateInterval = 1s;
constexpr Duration kIdleUpdateInterval = 10s;
// A process that has not run for this long may have been evicted and missed uploads.
constexpr Duration kMaxUpdateGap = 30s;
// Each new record costs every neighbor a verification, so positions are activated in batches.
constexpr Duration kPartialActivationInterval = 30s;
// After evictions, routing gets this long to find new neighbors before the map relies on them.
constexpr Duration kKnownRangeRetention = 45s;
// The cells of a longer catch-up are compared again after the activation.
constexpr Duration kShortCatchUpDuration = 5s;

}  // namespace

PositionController::PositionController(ReplicationContext context, PersistentState& state,
                                       const MonitoredStore& store, Reconciler& reconciler,
                                       JoinDeferral& deferral, size_t position_count,
                                       MapListener map_listener)
    : context_(context),
      state_(state),
      store_(store),
      reconciler_(reconciler),
      deferral_(deferral),
      position_count_(position_count),
      map_listener_(std::move(map_listener)),
      update_time_(context.get_time()),
      update_requested_(context.loop),
      tasks_(context.loop) {
  context_.membership.add_change_listener([this] {
    has_table_changed_ = true;
    request_update();
  });
  tasks_.spawn(run_updates());
}

void PositionController::request_update() {
  is_update_requested_ = true;
  update_requested_.notify_all();
}

Result<> PositionController::check_ready() const {
  if (context_.membership.get_reachability() != Reachability::kReachable) {
    return make_error(ErrorCode::kSyncing, "{}", context_.membership.get_reachability_reason());
  }
  if (state_.get_values().is_leaving) return make_error(ErrorCode::kSyncing, "the node is leaving");
  if (const auto& failure = store_.get_failure()) {
    return make_error(ErrorCode::kSyncing, "the disk has failed and only reads are served: {}",
                      *failure);
  }
  if (get_target_mask() == 0) {
    return make_error(ErrorCode::kSyncing, "the disk is too full for any position");
  }
  if (history_.is_isolated()) {
    return make_error(ErrorCode::kSyncing,
                      "isolated: {} of {} co-holders are missing; waiting up to 5 minutes for them",
                      history_.get_absent_count(), history_.get_count());
  }
  if (active_mask_ == 0 || has_missed_updates()) {
    return make_error(ErrorCode::kSyncing, "catching up with the other holders");
  }
  return {};
}

bool PositionController::has_current_map() const {
  if (mapped_mask_ != (active_mask_ | syncing_mask_)) return false;
  return mapped_mask_ == 0 || reconciler_.get_mode() == RepairMode::kNormal;
}

std::string PositionController::get_state_reason() const {
  if (const Result<> ready = check_ready(); !ready) return ready.error().message;
  if (syncing_mask_ != 0) {
    return fmt::format("{} positions are catching up", std::popcount(syncing_mask_));
  }
  if (const size_t released_count = state_.get_values().released_position_count) {
    return fmt::format("released {} positions because the disk is nearly full", released_count);
  }
  return {};
}

std::vector<RecordPtr> PositionController::list_catch_up_peers(uint64_t position_mask) const {
  const NetworkParameters& parameters = context_.get_parameters();
  const NodeId own_id = context_.get_own_id();
  std::vector<RecordPtr> former_co_holders;
  for (const NodeId& id : state_.get_values().co_holders) {
    if (RecordPtr peer = context_.membership.find_peer(id)) former_co_holders.push_back(peer);
  }
  std::vector<RecordPtr> peers;
  for (const Position position :
       BandLayout(own_id.get_prefix(), parameters.section_depth, parameters.slot_count)
           .list_positions(position_mask)) {
    const size_t count = parameters.get_copy_count();
    std::ranges::move(
        context_.membership.rank_nearest(position, count + 1, PositionSet::kActiveAndSyncing),
        std::back_inserter(peers));
    std::ranges::move(rank_nodes(former_co_holders, position, count, parameters.failure_domain,
                                 PositionSet::kActiveAndSyncing),
                      std::back_inserter(peers));
  }
  std::erase_if(peers, [&](const RecordPtr& peer) { return peer->id == own_id; });
  return peers;
}

Task<> PositionController::run_updates() {
  co_await state_.load_values();
  history_.restore_ids(state_.get_values().co_holders);
  reconciler_.set_standby_enabled(!state_.get_values().declines_standby_copies);
  while (true) {
    is_update_requested_ = false;
    update_positions();
    co_await sleep_for(context_.loop, kMinUpdateInterval + kUpdateIntervalPerPeer * peer_count_);
    if (is_update_requested_) continue;
    const bool is_settling = history_.is_settling(context_.get_time()) && mapped_mask_ > 0;
    co_await update_requested_.wait_for(
        context_.random.add_jitter(is_settling ? kPausedUpdateInterval : kIdleUpdateInterval));
  }
}

void PositionController::update_positions() {
  if (has_missed_updates()) reconciler_.restart_catch_up();
  update_time_ = context_.get_time();
  const Reachability reachability = context_.membership.get_reachability();
  const uint64_t target_mask = reachability == Reachability::kReachable ? get_target_mask() : 0;
  active_mask_ &= target_mask;
  if ((target_mask & ~active_mask_ & ~syncing_mask_) != 0) {
    catch_up_start_ = activation_time_ = update_time_;
  }
  syncing_mask_ = target_mask & ~active_mask_;
  publish_positions();

  // The first map of a position waits for its neighbors, or it would claim far too much.
  const bool has_new_position = (target_mask & ~mapped_mask_.value_or(0)) != 0;
  const bool is_view_usable = has_new_position
                                  ? context_.membership.has_complete_view()
                                  : mapped_mask_ || reachability != Reachability::kProbing;
  if (is_view_usable) update_map();

  const RepairMode mode = select_mode();
  if (mode == RepairMode::kNormal && reconciler_.get_mode() != mode) {
    reconciler_.invalidate_positions(active_mask_);
  }
  reconciler_.set_mode(mode);
  if (mode == RepairMode::kNormal) activate_positions();
}

uint64_t PositionController::get_target_mask() const {
  const PersistentState::Values& values = state_.get_values();
  if (values.is_leaving || store_.get_failure()) return 0;
  return make_position_mask(position_count_ -
                            std::min(position_count_, values.released_position_count));
}

void PositionController::publish_positions() {
  if (context_.membership.get_reachability() != Reachability::kReachable) return;
  NodeState state = active_mask_ != 0 ? NodeState::kActive : NodeState::kSyncing;
  if (state_.get_values().is_leaving) state = NodeState::kLeaving;
  const RecordPtr record = context_.membership.get_own_record();
  if (record->state == state && record->active_mask == active_mask_ &&
      record->syncing_mask == syncing_mask_) {
    return;
  }
  spdlog::info("{}: {} positions active, {} syncing", get_state_name(state),
               std::popcount(active_mask_), std::popcount(syncing_mask_));
  context_.membership.publish_positions(
      state, {active_mask_, syncing_mask_, 0, context_.get_parameters().section_depth});
}

void PositionController::update_map() {
  Membership& membership = context_.membership;
  const uint64_t mask = active_mask_ | syncing_mask_;
  has_table_changed_ |= update_time_ >= known_range_release_time_;
  // The table's listeners run late, and the map must never be older than the history.
  if (mask != 0) {
    has_table_changed_ |= history_.update_presence(
        update_time_, [&](const NodeId& id) { return membership.find_peer(id); });
  }
  if ((std::exchange(has_table_changed_, false) && mask != 0) || mapped_mask_ != mask) {
    placement::HolderMap map = compute_map();
    if (mask != 0) history_.set_co_holders(map.co_holders);
    mapped_mask_ = mask;
    map_listener_(reconciler_.replace_map(std::move(map), syncing_mask_));
  }
  // During the first catch-up the saved ids must remain those of the previous run.
  if (active_mask_ == 0) return;
  if (std::vector<NodeId> ids = history_.list_ids(); ids != state_.get_values().co_holders) {
    state_.change_values().co_holders = std::move(ids);
  }
}

placement::HolderMap PositionController::compute_map() {
  const std::vector<RecordPtr> peers = context_.membership.list_peers();
  peer_count_ = peers.size();
  std::span<const AddressRange> retained_known_ranges = reconciler_.get_map().known_ranges;
  if (update_time_ >= known_range_release_time_) retained_known_ranges = {};
  placement::HolderMap map = placement::compute_holder_map(
      *context_.membership.get_own_record(), peers, context_.get_parameters(),
      [this](const NodeRecord& peer) { return history_.is_returning(peer); },
      retained_known_ranges);
  known_range_release_time_ =
      map.has_retained_known_range
          ? std::min(known_range_release_time_, update_time_ + kKnownRangeRetention)
          : TimePoint::max();
  return map;
}

RepairMode PositionController::select_mode() const {
  const uint64_t mask = active_mask_ | syncing_mask_;
  if (mask == 0 || mapped_mask_ != mask || !context_.membership.has_complete_view() ||
      history_.is_settling(update_time_)) {
    return RepairMode::kPaused;
  }
  return history_.is_isolated() ? RepairMode::kIsolated : RepairMode::kNormal;
}

void PositionController::activate_positions() {
  if (syncing_mask_ == 0) return;
  const uint64_t ready_mask = syncing_mask_ & ~reconciler_.get_catch_up_mask();
  const bool is_batch_due =
      ready_mask == syncing_mask_ || update_time_ - activation_time_ >= kPartialActivationInterval;
  if (ready_mask == 0 || !is_batch_due) return;
  active_mask_ |= ready_mask;
  syncing_mask_ &= ~ready_mask;
  activation_time_ = update_time_;
  deferral_.record_own_activation();
  publish_positions();
  if (update_time_ - catch_up_start_ > kShortCatchUpDuration) {
    reconciler_.invalidate_positions(ready_mask);
  }
}

bool PositionController::has_missed_updates() const {
  return context_.get_time() - update_time_ > kMaxUpdateGap;
}

}  // namespace larkspur::replication
