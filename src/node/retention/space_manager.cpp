#include "node/retention/space_manager.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/core/async.hpp"
#include "common/core/housekeeping.hpp"
#include "common/core/units.hpp"

namespace larkspur::retention {
namespace {

using enum placement::Role;

// Thresholds of fullness. The gaps keep a node from fetching what it has just deleted.
constexpr double kRetakeBandBelow = 0.50;
constexpr double kRetakeStandbyBelow = 0.70;
constexpr double kSpareSpaceBelow = 0.80;
constexpr double kReclaimDownTo = 0.85;
constexpr double kReclaimFrom = 0.90;
constexpr double kRefuseQuotesFrom = 0.96;
static_assert(kRetakeBandBelow < kRetakeStandbyBelow && kRetakeStandbyBelow < kReclaimDownTo &&
              kSpareSpaceBelow < kReclaimDownTo && kReclaimDownTo < kReclaimFrom &&
              kReclaimFrom < kRefuseQuotesFrom);

constexpr size_t kNeighborSampleSize = 9;
// While few peers have space, a node releases bands only if their mean is this share of its
// capacity, and lowers its bands at most by this factor.
constexpr double kMinSpareShare = 0.25;
constexpr size_t kMaxReleaseFactor = 8;
// A node that can delete nothing releases at least this fraction of its bands in each attempt.
constexpr size_t kMaxStepCount = 16;
// Copies are often provable one attempt later, when their new holders have fetched them.
constexpr size_t kToleratedAttemptCount = 2;
// The deletions of a large store can take days, and the release of bands must not wait for them.
constexpr Duration kMaxDeletionDuration = 1min;
constexpr Duration kMaxNoRoomDuration = 4min;
static_assert(kMaxNoRoomDuration + 2 * kMaxDeletionDuration < replication::kRepairDeadline);

// One more chunk is included, so that a disk with no room for it counts as full even when empty.
double get_fullness(const StoreUsage& usage) {
  return static_cast<double>(usage.stored_bytes + kMaxChunkSize) /
         static_cast<double>(usage.capacity_bytes + 1);
}

}  // namespace

SpaceManager::SpaceManager(replication::ReplicationContext context, ChunkStore& store,
                           replication::PersistentState& state,
                           replication::SectionTracker& section, SpaceReclaimer& reclaimer,
                           replication::Reconciler& reconciler, replication::BandController& bands)
    : context_(context),
      store_(store),
      state_(state),
      section_(section),
      reclaimer_(reclaimer),
      reconciler_(reconciler),
      bands_(bands),
      nearly_full_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(run_checks());
}

void SpaceManager::notify_usage_change() {
  if (is_nearly_full()) nearly_full_.notify_all();
}

Result<> SpaceManager::check_free_space() const {
  const StoreUsage usage = store_.get_usage();
  if (get_fullness(usage) < kRefuseQuotesFrom) return {};
  return make_error(ErrorCode::kNetworkFull, "the node stores {} of at most {} bytes",
                    usage.stored_bytes, usage.capacity_bytes);
}

bool SpaceManager::has_spare_space() const {
  return get_fullness(get_owed_usage()) < kSpareSpaceBelow && has_member_space();
}

bool SpaceManager::has_member_space() const {
  // A node that lacks the space for its own bands would only pass the chunks on.
  // Soon after a release, it has not yet fetched what it inherits from other full nodes.
  const bool has_just_released =
      release_time_ && context_.get_time() - *release_time_ < replication::kRepairDeadline;
  if (state_.get_values().released_position_count > 0 && (is_nearly_full() || has_just_released))
    return false;
  return failed_attempt_count_ <= kToleratedAttemptCount &&
         get_fullness(get_usage_without({kDistant, kSurplus, kRefilledStandby, kStandby})) <
             kSpareSpaceBelow;
}

uint64_t SpaceManager::count_spare_bytes() const {
  if (!has_spare_space()) return 0;
  const StoreUsage usage = get_owed_usage();
  return static_cast<uint64_t>((kSpareSpaceBelow - get_fullness(usage)) *
                               static_cast<double>(usage.capacity_bytes));
}

StoreUsage SpaceManager::get_owed_usage() const {
  return get_usage_without({kDistant, kSurplus, kRefilledStandby, kSubstituteMember});
}

StoreUsage SpaceManager::get_usage_without(std::initializer_list<placement::Role> roles) const {
  StoreUsage usage = store_.get_usage();
  // A node without positions has no share, but will have these chunks as its share again.
  if (section_.get_view()->nodes.empty()) return usage;
  for (const placement::Role role : roles) {
    usage.stored_bytes -= std::min(usage.stored_bytes, section_.get_index().get_byte_count(role));
  }
  return usage;
}

bool SpaceManager::is_nearly_full() const {
  return get_fullness(store_.get_usage()) >= kReclaimFrom;
}

Task<> SpaceManager::run_checks() {
  while (true) {
    if (!is_nearly_full())
      co_await nearly_full_.wait_for(
          get_housekeeping_delay(context_.loop, replication::kAntiEntropyInterval));
    if (!is_nearly_full()) {
      failed_attempt_count_ = 0;
      no_room_time_.reset();
      retake_released_ranges();
      continue;
    }
    const bool has_released =
        reclaimer_.has_usable_view() && !state_.get_values().is_leaving && co_await reduce_usage();
    if (!is_nearly_full()) continue;
    // The neighbors learn of a released band within seconds, and then prove its chunks.
    co_await sleep_for(
        context_.loop,
        context_.random.add_jitter(has_released && failed_attempt_count_ <= kToleratedAttemptCount
                                       ? replication::kForwardingDelay
                                       : replication::kAntiEntropyInterval));
  }
}

Task<bool> SpaceManager::reduce_usage() {
  const bool had_no_room = get_fullness(store_.get_usage()) >= 1;
  const uint64_t deleted_count = context_.counters.deleted_chunk_count;
  if (!co_await delete_optional_copies()) co_return false;
  const bool has_failed = had_no_room && context_.counters.deleted_chunk_count == deleted_count;
  failed_attempt_count_ = has_failed ? failed_attempt_count_ + 1 : 0;
  if (count_excess_bands(had_no_room) == 0) co_return false;
  const size_t releasable_count = co_await count_releasable_bands(had_no_room);
  if (releasable_count == 0)
    failed_attempt_count_ = std::min(failed_attempt_count_, kToleratedAttemptCount + 1);
  // The capacity can change while the peers answer.
  const size_t count = std::min(count_excess_bands(had_no_room), releasable_count);
  if (count == 0) co_return false;
  const StoreUsage usage = get_required_usage(had_no_room);
  spdlog::warn(
      "releasing a position and {} more: {} are stored, {} are required, and the capacity is {}",
      count - 1, format_size(store_.get_usage().stored_bytes), format_size(usage.stored_bytes),
      format_size(usage.capacity_bytes));
  release_bands(count);
  co_return true;
}

// Copies in place of absent nodes count only once they leave no room, since those often return.
StoreUsage SpaceManager::get_required_usage(bool had_no_room) const {
  StoreUsage usage =
      get_usage_without({kDistant, kSurplus, kRefilledStandby, kStandby, kSubstituteMember});
  if (had_no_room) {
    usage.stored_bytes += section_.get_index().get_byte_count(kSubstituteMember) +
                          reconciler_.count_missing_member_bytes();
  }
  return usage;
}

size_t SpaceManager::count_excess_bands(bool had_no_room) {
  const size_t kept_count = bands_.count_kept_bands();
  if (!is_nearly_full() || kept_count == 0) return 0;
  const double fullness = get_fullness(get_required_usage(had_no_room));
  // Whatever keeps the node from making room, its groups must be complete within kRepairDeadline.
  const size_t overdue_count =
      failed_attempt_count_ - std::min(failed_attempt_count_, kToleratedAttemptCount);
  const bool is_too_slow = update_no_room_time();
  if (fullness < kReclaimDownTo && overdue_count == 0 && !is_too_slow) return 0;
  // The required bytes fall in proportion to the bands.
  const double excess_share = is_too_slow ? 1 : std::max(0.0, 1 - kReclaimDownTo / fullness);
  return std::max({size_t{1}, static_cast<size_t>(static_cast<double>(kept_count) * excess_share),
                   overdue_count * std::max<size_t>(1, kept_count / kMaxStepCount)});
}

bool SpaceManager::update_no_room_time() {
  if (get_fullness(store_.get_usage()) < 1 || reconciler_.count_missing_member_bytes() == 0) {
    no_room_time_.reset();
  } else if (!no_room_time_) {
    no_room_time_ = context_.get_time();
  }
  return no_room_time_ && context_.get_time() - *no_room_time_ >= kMaxNoRoomDuration;
}

Task<Result<>> SpaceManager::delete_optional_copies() {
  const auto limit_bytes = static_cast<uint64_t>(
      kReclaimDownTo * static_cast<double>(store_.get_usage().capacity_bytes));
  const uint64_t target_bytes = limit_bytes - std::min<uint64_t>(limit_bytes, kMaxChunkSize);
  const TimePoint deadline = context_.get_time() + kMaxDeletionDuration;
  for (const placement::Role role : {kDistant, kSurplus, kRefilledStandby, kStandby}) {
    CO_RETURN_IF_ERROR(co_await section_.update_index());
    if (role == kRefilledStandby) {
      // Surplus copies that cannot be proved yet are no reason to give up needed ones.
      if (!is_nearly_full() ||
          get_fullness(get_usage_without({kDistant, kSurplus})) < kReclaimDownTo)
        co_return {};
      set_standby_enabled(false);
    }
    co_await reclaimer_.delete_chunks(role, target_bytes, Provers::kHolders, deadline);
    if (role <= kSurplus && state_.get_values().released_position_count > 0 &&
        get_fullness(store_.get_usage()) >= 1)
      co_await reclaimer_.delete_chunks(role, target_bytes, Provers::kHoldersAndSurplus, deadline);
  }
  co_return co_await section_.update_index();
}

void SpaceManager::release_bands(size_t count) {
  bands_.set_kept_band_count(bands_.count_kept_bands() -
                             std::min(count, bands_.count_kept_bands()));
  release_time_ = context_.get_time();
  release_capacity_bytes_ = store_.get_usage().capacity_bytes;
  if (std::exchange(has_retaken_bands_, false))
    retake_time_ = context_.get_time() + retake_delay_.take_delay();
}

void SpaceManager::retake_released_ranges() {
  if (get_fullness(get_usage_without({kDistant, kSurplus})) < kRetakeStandbyBelow)
    set_standby_enabled(true);
  const size_t kept_count = bands_.count_kept_bands();
  if (state_.get_values().released_position_count == 0 ||
      context_.membership.get_own_record()->active_mask != make_position_mask(kept_count))
    return;
  const StoreUsage usage = get_usage_without({kDistant, kSurplus, kRefilledStandby});
  const bool has_grown =
      usage.capacity_bytes > release_capacity_bytes_ + release_capacity_bytes_ / 4;
  if (context_.get_time() < retake_time_ && !has_grown) return;
  // The required bytes grow in proportion to the bands. Without a band, only trying one tells.
  size_t fitting_count = kept_count + 1;
  if (kept_count > 0) {
    const double fullness = get_fullness(usage);
    const double band_fullness = fullness / static_cast<double>(kept_count);
    if (fullness >= kRetakeBandBelow || fullness + band_fullness >= kRetakeStandbyBelow) return;
    fitting_count = std::max(fitting_count, static_cast<size_t>(kRetakeBandBelow / band_fullness));
  }
  has_retaken_bands_ = true;
  bands_.set_kept_band_count(fitting_count);
}

void SpaceManager::set_standby_enabled(bool is_enabled) {
  if (state_.get_values().declines_standby_copies != is_enabled) return;
  state_.change_values().declines_standby_copies = !is_enabled;
  reconciler_.set_standby_enabled(is_enabled);
}

Task<size_t> SpaceManager::count_releasable_bands(bool is_urgent) {
  const placement::SectionView& view = *section_.get_view();
  std::vector<RecordPtr> peers;
  for (const placement::SectionNode& node : view.nodes) {
    // The repair of an awaited node's chunks is deferred, so the peers report its space as free.
    if (node.presence == placement::Presence::kAwaited) co_return 0;
    if (node.record && !node.is_suspended && node.id_prefix != view.own_id_prefix)
      peers.push_back(node.record);
  }
  // Fewer failure domains than a group's can neither prove a copy nor replace this node.
  const NetworkParameters& parameters = context_.get_parameters();
  if (rank_nodes(peers, view.own_id_prefix, parameters.group_size, parameters.failure_domain)
          .size() < parameters.group_size)
    co_return 0;
  std::vector<RecordPtr> sample;
  std::ranges::sample(peers, std::back_inserter(sample), kNeighborSampleSize, context_.random);
  std::vector<Task<Result<Reply<wire::GetRepairStatusResponse>>>> calls;
  calls.reserve(sample.size());
  for (const RecordPtr& peer : sample) {
    calls.push_back(
        call_rpc(context_.transport, get_destination(*peer), wire::GetRepairStatusRequest()));
  }
  size_t spare_count = 0;
  double spare_bytes = 0;
  const auto replies = co_await gather(context_.loop, std::move(calls));
  const double min_spare_bytes =
      kMinSpareShare * static_cast<double>(store_.get_usage().capacity_bytes);
  for (auto peer = sample.begin(); const auto& reply : replies) {
    const NodeId& id = (*peer++)->id;
    if (!reply) continue;
    if (static_cast<double>(reply->body.spare_bytes()) >= min_spare_bytes) {
      if (spare_reports_.back().first != id) spare_reports_.front() = spare_reports_.back();
      spare_reports_.back() = {id, context_.get_time()};
    }
    if (reply->body.has_spare_space() || (is_urgent && reply->body.has_member_space()))
      ++spare_count;
    spare_bytes += static_cast<double>(reply->body.spare_bytes());
  }
  const size_t kept_count = bands_.count_kept_bands();
  if (3 * spare_count >= sample.size()) co_return kept_count;
  // A few large disks help only if all full nodes release bands together, which moves most of their
  // copies. One peer's spare_bytes could be false, and the least number of bands bounds what two
  // can attract.
  const std::optional<TimePoint>& other_report_time = spare_reports_.front().second;
  if (!is_urgent || spare_bytes < min_spare_bytes * static_cast<double>(sample.size()) ||
      !other_report_time || context_.get_time() - *other_report_time > replication::kRepairDeadline)
    co_return 0;
  const size_t min_count =
      1 + (kept_count + state_.get_values().released_position_count - 1) / kMaxReleaseFactor;
  co_return kept_count - std::min(kept_count, min_count);
}

}  // namespace larkspur::retention
