#include "node/replication/band_controller.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/coverage_probe.hpp"
#include "common/core/housekeeping.hpp"

namespace larkspur::replication {
namespace {

using placement::SectionNode;
using placement::SectionView;

// Each new record costs every member of the section a verification, so bands activate in batches.
constexpr Duration kPartialActivationInterval = 30s;
static_assert(2 * kPartialActivationInterval <= placement::kJoinerTimeout);
// The old bands are withdrawn once this share of the nodes has its new ones. Earlier, the nodes
// that have not moved would inherit chunks that they soon give up again.
constexpr size_t kMovedPercent = 90;
constexpr Duration kStallDuration = placement::kIsolationTimeout + kMaxDetectionDelay;
// Each such record has the nodes in a handoff list their stores.
constexpr Duration kLossAnnouncementInterval = 4min;

}  // namespace

BandController::BandController(ReplicationContext context, PersistentState& state,
                               const MonitoredStore& store, const SectionTracker& section,
                               const AttestationState& attestation, Reconciler& reconciler,
                               size_t band_count)
    : context_(context),
      state_(state),
      store_(store),
      section_(section),
      attestation_(attestation),
      reconciler_(reconciler),
      band_count_(band_count),
      update_requested_(context.loop),
      tasks_(context.loop) {
  context_.membership.add_change_listener([this] { request_update(); });
  tasks_.spawn(run_updates());
}

size_t BandController::count_kept_bands() const {
  return band_count_ - std::min(band_count_, state_.get_values().released_position_count);
}

void BandController::set_band_count(size_t band_count) {
  const size_t kept_count = count_kept_bands();
  if (band_count < std::exchange(band_count_, band_count)) set_kept_band_count(kept_count);
  request_update();
}

void BandController::set_kept_band_count(size_t count) {
  PersistentState::Values& values = state_.change_values();
  values.position_count = band_count_;
  values.released_position_count = band_count_ - std::min(band_count_, count);
  request_update();
}

Result<> BandController::check_ready() const {
  if (context_.membership.get_reachability() != Reachability::kReachable) {
    return make_error(ErrorCode::kSyncing, "{}", context_.membership.get_reachability_reason());
  }
  if (state_.get_values().is_leaving) return make_error(ErrorCode::kSyncing, "the node is leaving");
  if (const auto& failure = store_.get_failure()) {
    return make_error(ErrorCode::kSyncing, "the disk has failed and only reads are served: {}",
                      *failure);
  }
  if (get_target_mask() == 0)
    return make_error(ErrorCode::kSyncing, "the disk is too full for any position");
  RETURN_IF_ERROR(context_.membership.check_mutual_admission());
  if (!can_fetch_)
    return make_error(
        ErrorCode::kSyncing,
        "all downloads from other nodes fail; check the connection, its firewall and its MTU");
  // That check is part of each first catch-up.
  if (!attestation_.is_in<AttestationState::Checking>())
    RETURN_IF_ERROR(attestation_.check_majority());
  if (((bands_.active_mask & ~pending_mask_) | bands_.parent_mask) == 0 ||
      !context_.membership.has_complete_view()) {
    return make_error(ErrorCode::kSyncing, "catching up with the other holders");
  }
  return attestation_.check_majority();
}

bool BandController::has_caught_up(Position target) const {
  const SectionView& view = *section_.get_view();
  if (bands_.parent_mask == 0 &&
      (view.get_own_band_mask(view.get_slot(target)) & pending_mask_) != 0)
    return false;
  if (!view.has_restarted &&
      std::ranges::count(view.nodes, placement::Presence::kReturning, &SectionNode::presence) == 0)
    return true;
  // The node does not fetch what the returning nodes are about to take back.
  const auto scope = view.has_restarted ? placement::Scope::kExpected : placement::Scope::kServing;
  return std::ranges::any_of(
      placement::SlotRanking(view).rank_holders(target, scope, view.parameters.get_copy_count()),
      [&](const auto& holder) { return holder.node->id_prefix == view.own_id_prefix; });
}

std::string BandController::get_state_reason() const {
  if (const Result<> ready = check_ready(); !ready) return ready.error().message;
  if (bands_.parent_mask != 0) {
    return fmt::format("moving to section depth {}: {} positions are catching up",
                       bands_.section_depth, pending_mask_.count_bands());
  }
  if (pending_mask_ != 0)
    return fmt::format("{} positions are catching up", pending_mask_.count_bands());
  if (const size_t released_count = state_.get_values().released_position_count) {
    return fmt::format("released {} positions because the disk is nearly full", released_count);
  }
  return {};
}

bool BandController::is_stalled() const {
  return pending_mask_ != 0 && context_.get_time() - progress_time_ >= kStallDuration;
}

Task<> BandController::run_updates() {
  co_await state_.wait_until_loaded();
  const PersistentState::Values& values = state_.get_values();
  // The bands that a lower setting removes are those that were released.
  if (values.position_count > band_count_)
    set_kept_band_count(values.position_count - values.released_position_count);
  reconciler_.set_standby_enabled(!values.declines_standby_copies);
  while (true) {
    update_bands();
    // A catch-up that has nothing to fetch ends within a few round trips.
    const Duration catch_up_interval =
        std::clamp((context_.get_time() - activation_time_) / 4, kPollInterval / 20, kPollInterval);
    co_await update_requested_.wait_for(
        pending_mask_ != 0 ? catch_up_interval
                           : get_housekeeping_delay(context_.loop, kAntiEntropyInterval));
  }
}

void BandController::update_bands() {
  if (const uint64_t count = context_.counters.fetched_bytes;
      std::exchange(fetched_bytes_, count) != count || pending_mask_ == 0)
    progress_time_ = context_.get_time();
  const bool is_reachable = context_.membership.get_reachability() == Reachability::kReachable;
  const BandMask target_mask = is_reachable ? get_target_mask() : 0;
  if (const int depth = context_.get_parameters().section_depth; depth != bands_.section_depth) {
    bands_ = {.parent_mask = depth == bands_.section_depth + 1 ? bands_.active_mask : 0,
              .section_depth = depth};
  }
  // A node that cannot fetch its chunks leaves its ranks to nodes that can.
  const bool could_fetch = can_fetch_;
  can_fetch_ = reconciler_.can_fetch() && context_.membership.check_mutual_admission();
  // The running catch-up has given up chunks meanwhile.
  if (can_fetch_ && !could_fetch) is_catch_up_running_ = false;
  if (!can_fetch_) bands_.active_mask = bands_.parent_mask = 0;
  const BandMask new_mask = target_mask & ~bands_.active_mask & ~bands_.syncing_mask;
  bands_.active_mask &= target_mask;
  bands_.parent_mask &= target_mask;
  bands_.syncing_mask = target_mask & ~bands_.active_mask;
  // A node that was paused or cut off may have been evicted and missed uploads.
  const bool has_complete_view = context_.membership.has_complete_view();
  BandMask stale_mask = has_complete_view ? 0 : target_mask & ~pending_mask_;
  if (const uint64_t count = store_.get_usage().recovery_count;
      std::exchange(recovery_count_, count) != count) {
    stale_mask = target_mask;
    reconciler_.handle_store_recovery();
  }
  if (!has_complete_view) bands_.parent_mask = 0;  // They have no catch-up.
  pending_mask_ = (pending_mask_ | new_mask | stale_mask) & target_mask;
  // A running catch-up restarts too, because it forgets the chunks of each peer that is evicted.
  const bool has_lost_view =
      std::exchange(had_complete_view_, has_complete_view) && !has_complete_view;
  if ((new_mask | stale_mask) != 0 || has_lost_view) {
    is_catch_up_running_ = false;
    activation_time_ = context_.get_time();
  }
  advance_catch_up();
  if (bands_.parent_mask != 0 && can_leave_parent_section()) {
    record_coverage<"replication.parent_bands_withdrawn">();
    bands_.parent_mask &= ~bands_.active_mask;
  }
  if (is_reachable) publish_bands();
  announce_losses();
}

void BandController::announce_losses() {
  const StoreUsage usage = store_.get_usage();
  const uint64_t loss_count = usage.unlisted_chunk_count + usage.recovery_count;
  if (context_.get_time() < next_loss_announcement_time_ ||
      std::exchange(announced_loss_count_, loss_count) == loss_count ||
      !context_.membership.get_own_record()->has_active_positions())
    return;
  next_loss_announcement_time_ = context_.get_time() + kLossAnnouncementInterval;
  context_.membership.renew_record();
}

BandMask BandController::get_target_mask() const {
  const PersistentState::Values& values = state_.get_values();
  if (values.is_leaving || store_.get_failure()) return 0;
  return make_position_mask(count_kept_bands());
}

void BandController::advance_catch_up() {
  const SectionView& view = *section_.get_view();
  const SectionNode* own = view.find_node(view.own_id_prefix);
  if (pending_mask_ == 0 || own == nullptr || own->bands != bands_) return;
  if (!std::exchange(is_catch_up_running_, true)) reconciler_.start_catch_up();
  if (!attestation_.may_activate(own->held_mask == 0) || !can_fetch_ ||
      !context_.membership.has_complete_view())
    return;

  BandMask ready_mask = pending_mask_ & ~reconciler_.compute_pending_mask();
  const bool is_batch_due = ready_mask == pending_mask_ ||
                            context_.get_time() - activation_time_ >= kPartialActivationInterval;
  if (ready_mask == 0 || !is_batch_due) return;
  ready_mask = context_.membership.announce_activation(ready_mask);
  if (ready_mask == 0) return;
  pending_mask_ &= ~ready_mask;
  bands_.active_mask |= ready_mask;
  bands_.syncing_mask &= ~ready_mask;
  progress_time_ = activation_time_ = context_.get_time();
  if (pending_mask_ == 0) reconciler_.end_catch_up();
}

// A nearly full node cannot hold the chunks of both depths, so it does not wait for the others.
bool BandController::can_leave_parent_section() const {
  if (state_.get_values().declines_standby_copies) return true;
  size_t node_count = 0;
  size_t moved_count = 0;
  for (const SectionNode& node : section_.get_view()->nodes) {
    if (!node.record || !node.record->has_active_positions()) continue;
    ++node_count;
    if (node.bands.section_depth >= bands_.section_depth &&
        (node.bands.parent_mask & node.bands.syncing_mask) == 0)
      ++moved_count;
  }
  return 100 * moved_count >= kMovedPercent * node_count;
}

void BandController::publish_bands() {
  NodeState state =
      (bands_.active_mask | bands_.parent_mask) != 0 ? NodeState::kActive : NodeState::kSyncing;
  if (state_.get_values().is_leaving) state = NodeState::kLeaving;
  const RecordPtr record = context_.membership.get_own_record();
  if (record->state == state && record->get_bands() == bands_) return;
  spdlog::info("{}: {} positions active, {} syncing", get_state_name(state),
               (bands_.active_mask | bands_.parent_mask).count_bands(),
               bands_.syncing_mask.count_bands());
  context_.membership.publish_positions(state, bands_);
}

}  // namespace larkspur::replication
