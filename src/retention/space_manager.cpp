#include "retention/space_manager.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/async.hpp"
#include "core/units.hpp"

namespace larkspur::retention {
namespace {

// Thresholds of fullness. The gaps keep a node from fetching what it has just deleted.
constexpr double kRetakePositionBelow = 0.50;
constexpr double kRetakeStandbyBelow = 0.70;
constexpr double kSpareSpaceBelow = 0.80;
constexpr double kReclaimDownTo = 0.85;
constexpr double kReclaimFrom = 0.90;
constexpr double kRefuseQuotesFrom = 0.96;
static_assert(kRetakePositionBelow < kRetakeStandbyBelow && kRetakeStandbyBelow < kReclaimDownTo &&
              kSpareSpaceBelow < kReclaimDownTo && kReclaimDownTo < kReclaimFrom &&
              kReclaimFrom < kRefuseQuotesFrom);

constexpr Duration kCheckInterval = 15s;
// Lets a released position reach the map and the neighbors before the next step.
constexpr Duration kStepInterval = 3s;
// The wait for the group to take over a released position before another one is released anyway.
constexpr Duration kReleaseTimeout = 10min;
constexpr size_t kNeighborSampleSize = 9;

}  // namespace

SpaceManager::SpaceManager(replication::ReplicationContext context, ChunkStore& store,
                           replication::PersistentState& state, SpaceReclaimer& reclaimer,
                           replication::Reconciler& reconciler,
                           replication::PositionController& positions)
    : context_(context),
      store_(store),
      state_(state),
      reclaimer_(reclaimer),
      reconciler_(reconciler),
      positions_(positions),
      nearly_full_(context.loop),
      tasks_(context.loop) {
  tasks_.spawn(run_checks());
}

void SpaceManager::notify_usage_change() {
  if (get_fullness() >= kReclaimFrom) nearly_full_.notify_all();
}

Result<> SpaceManager::check_free_space() const {
  if (get_fullness() < kRefuseQuotesFrom) return {};
  const StoreUsage usage = store_.get_usage();
  return make_error(ErrorCode::kNetworkFull, "the node stores {} of at most {} bytes",
                    usage.stored_bytes, usage.capacity_bytes);
}

bool SpaceManager::has_spare_space() const { return get_fullness() < kSpareSpaceBelow; }

// One more chunk is included, so that a disk with no room for it counts as full even when empty.
double SpaceManager::get_fullness() const {
  const StoreUsage usage = store_.get_usage();
  return static_cast<double>(usage.stored_bytes + kMaxChunkSize) /
         static_cast<double>(usage.capacity_bytes + 1);
}

Task<> SpaceManager::run_checks() {
  while (true) {
    if (get_fullness() < kReclaimFrom) {
      co_await nearly_full_.wait_for(context_.random.add_jitter(kCheckInterval));
    }
    if (get_fullness() < kReclaimFrom) {
      retake_released_ranges();
      continue;
    }
    if (positions_.has_current_map() && !state_.get_values().is_leaving) co_await reduce_usage();
    if (get_fullness() >= kReclaimFrom) {
      co_await sleep_for(context_.loop, context_.random.add_jitter(kStepInterval));
    }
  }
}

Task<> SpaceManager::reduce_usage() {
  const auto limit_bytes = static_cast<uint64_t>(
      kReclaimDownTo * static_cast<double>(store_.get_usage().capacity_bytes));
  const uint64_t target_bytes = limit_bytes - std::min<uint64_t>(limit_bytes, kMaxChunkSize);
  const placement::HolderMap& map = reconciler_.get_map();
  const bool is_surplus_gone =
      co_await reclaimer_.delete_chunks(map.list_surplus_patterns(), target_bytes);
  if (get_fullness() < kReclaimFrom) co_return;

  set_standby_enabled(false);
  std::vector<placement::KeyPattern> standby_patterns;
  for (const placement::Cell& cell : map.cells) {
    if (!cell.is_member) standby_patterns.push_back(cell.pattern);
  }
  co_await reclaimer_.delete_chunks(std::move(standby_patterns), target_bytes);
  if (get_fullness() < kReclaimFrom) co_return;

  const bool is_release_pending =
      !is_surplus_gone && release_time_ && context_.get_time() - *release_time_ < kReleaseTimeout;
  if (is_release_pending || !co_await have_neighbors_spare_space()) {
    co_await sleep_for(context_.loop, context_.random.add_jitter(kCheckInterval));
    co_return;
  }
  const StoreUsage usage = store_.get_usage();
  spdlog::warn("releasing a position: {} are stored and the capacity is {}",
               format_size(usage.stored_bytes), format_size(usage.capacity_bytes));
  ++state_.change_values().released_position_count;
  release_time_ = context_.get_time();
  positions_.request_update();
}

void SpaceManager::retake_released_ranges() {
  if (get_fullness() < kRetakeStandbyBelow) set_standby_enabled(true);
  const bool is_catching_up = context_.membership.get_own_record()->syncing_mask != 0;
  if (get_fullness() < kRetakePositionBelow && !is_catching_up &&
      state_.get_values().released_position_count > 0) {
    --state_.change_values().released_position_count;
    positions_.request_update();
  }
}

void SpaceManager::set_standby_enabled(bool is_enabled) {
  if (state_.get_values().declines_standby_copies != is_enabled) return;
  state_.change_values().declines_standby_copies = !is_enabled;
  reconciler_.set_standby_enabled(is_enabled);
}

Task<bool> SpaceManager::have_neighbors_spare_space() {
  const std::vector<RecordPtr>& co_holders = reconciler_.get_map().co_holders;
  if (co_holders.size() < context_.get_parameters().group_size) co_return false;
  std::vector<RecordPtr> sample;
  std::ranges::sample(co_holders, std::back_inserter(sample), kNeighborSampleSize, context_.random);
  std::vector<Task<Result<Reply<wire::GetRepairStatusResponse>>>> calls;
  calls.reserve(sample.size());
  for (const RecordPtr& peer : sample) {
    calls.push_back(
        call_rpc(context_.transport, get_destination(*peer), wire::GetRepairStatusRequest()));
  }
  const size_t spare_count = std::ranges::count_if(
      co_await gather(context_.loop, std::move(calls)),
      [](const auto& reply) { return reply && reply->body.has_spare_space(); });
  co_return 3 * spare_count >= sample.size();
}

}  // namespace larkspur::retention
