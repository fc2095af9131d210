#include "replication/reconciler.hpp"

#include <algorithm>

namespace larkspur::replication {
namespace {

// A cell starts its repair while fewer than kRepairsPerRank cells of at least its urgency run.
constexpr size_t kRepairsPerRank = 8;
constexpr size_t kMaxRepairCount = 24;
constexpr size_t kMaxIsolatedCopyCount = 2;
// Cells that become due within this time share their requests.
constexpr Duration kExchangeWindow = 1s;
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 30s;

// Returns how long a cell without progress delays the activation of its position. One peer alone
// can cause kUnverified, while kIncomplete needs an honest witness.
Duration get_catch_up_timeout(RepairOutcome outcome) {
  return outcome == RepairOutcome::kUnverified ? Duration(20s) : Duration(5min);
}

}  // namespace

FetchProgress Reconciler::Work::get_backlog() const {
  const FetchProgress done = repair ? repair->get_progress() : FetchProgress{};
  return {deficit.chunk_count - std::min(deficit.chunk_count, done.chunk_count),
          deficit.byte_count - std::min(deficit.byte_count, done.byte_count)};
}

Reconciler::Reconciler(RepairServices services, Listeners listeners)
    : services_(services),
      listeners_(std::move(listeners)),
      exchange_needed_(services.context.loop),
      repairs_changed_(services.context.loop),
      tasks_(services.context.loop) {
  tasks_.spawn(run_exchanges());
  tasks_.spawn(run_repairs());
}

placement::HolderMap Reconciler::replace_map(placement::HolderMap map, uint64_t syncing_mask) {
  placement::HolderMap previous = std::exchange(map_, std::move(map));
  WorkMap previous_work = std::exchange(work_, {});
  for (const placement::Cell& cell : map_.cells) {
    if (!is_enabled(cell)) continue;
    if (placement::is_unchanged(previous, map_, cell)) {
      work_.insert(previous_work.extract(cell.pattern));
      continue;
    }
    services_.deferral.record_group_change();
    const bool is_syncing = (cell.position_mask & syncing_mask) != 0;
    if (auto work = inherit_work(cell, previous, previous_work, is_syncing)) {
      work_.emplace(cell.pattern, *std::move(work));
    }
  }
  exchange_needed_.notify_all();
  repairs_changed_.notify_all();
  return previous;
}

std::optional<Reconciler::Work> Reconciler::inherit_work(const placement::Cell& cell,
                                                         const placement::HolderMap& previous,
                                                         const WorkMap& previous_work,
                                                         bool is_syncing) const {
  const TimePoint now = services_.context.get_time();
  const placement::CellOrigin origin = placement::find_origin(previous, cell.pattern);
  Work work{.is_catching_up = is_syncing && origin.has_new_addresses, .due_time = now};
  bool is_due = false;
  TimePoint refill_time = origin.has_new_addresses ? draw_refill_time() : TimePoint::max();
  for (const placement::Cell* predecessor : origin.predecessors) {
    is_due |= cell.is_member && !predecessor->is_member;
    const auto entry = previous_work.find(predecessor->pattern);
    if (entry == previous_work.end()) continue;
    const Work& inherited = entry->second;
    is_due = true;
    if (inherited.phase == Phase::kAwaitingRefill)
      refill_time = std::min(refill_time, inherited.due_time);
    work.is_catching_up |= inherited.is_catching_up;
    if (predecessor->pattern == cell.pattern) work.deficit = inherited.get_backlog();
  }
  if (refill_time == TimePoint::max())
    return is_due ? std::optional(std::move(work)) : std::nullopt;
  if (cell.is_member || work.is_catching_up) return work;
  return Work{.phase = Phase::kAwaitingRefill, .due_time = refill_time};
}

// Most nodes that fail return with their disks, so a standby waits before it replaces one.
TimePoint Reconciler::draw_refill_time() const {
  constexpr double kJitterFraction = 0.1;
  const ReplicationContext& context = services_.context;
  const double delay_s = to_seconds(context.get_parameters().standby_refill_delay);
  return context.get_time() +
         from_seconds(delay_s * (1 + kJitterFraction * context.random.generate_fraction()));
}

void Reconciler::set_mode(RepairMode mode) {
  if (mode == std::exchange(mode_, mode)) return;
  for (auto& [pattern, work] : work_) {
    if (work.phase == Phase::kAwaitingRefill) continue;
    work = {.is_catching_up = work.is_catching_up, .deficit = work.get_backlog()};
  }
  exchange_needed_.notify_all();
}

void Reconciler::set_standby_enabled(bool is_enabled) {
  if (is_enabled == std::exchange(is_standby_enabled_, is_enabled)) return;
  for (const placement::Cell& cell : map_.cells) {
    if (cell.is_member) continue;
    work_.erase(cell.pattern);
    invalidate_cell(cell);
  }
  repairs_changed_.notify_all();
  listeners_.on_caught_up();
}

void Reconciler::invalidate_cell(const placement::Cell& cell, Duration delay,
                                 std::vector<NodeId> peer_ids) {
  if (!is_enabled(cell)) return;
  const TimePoint due_time = services_.context.get_time() + delay;
  const auto [entry, is_new] = work_.try_emplace(cell.pattern, Work{.due_time = due_time});
  Work& work = entry->second;
  if (work.phase == Phase::kAwaitingRefill) return;
  work.peer_ids = is_new ? std::move(peer_ids) : std::vector<NodeId>();
  work.due_time = std::min(work.due_time, due_time);
  work.is_invalidated = true;
  exchange_needed_.notify_all();
}

void Reconciler::invalidate_positions(uint64_t position_mask) {
  for (const placement::Cell& cell : map_.cells) {
    if ((cell.position_mask & position_mask) != 0) invalidate_cell(cell);
  }
}

void Reconciler::restart_catch_up() {
  for (const placement::Cell& cell : map_.cells) {
    if (is_enabled(cell)) work_[cell.pattern] = {.is_catching_up = true};
  }
  exchange_needed_.notify_all();
}

bool Reconciler::is_catching_up(const placement::Cell& cell) const {
  const auto entry = work_.find(cell.pattern);
  return entry != work_.end() && entry->second.is_catching_up;
}

bool Reconciler::awaits_refill(placement::KeyPattern pattern) const {
  return std::ranges::any_of(work_, [pattern](const auto& entry) {
    return entry.second.phase == Phase::kAwaitingRefill && entry.first.intersects(pattern);
  });
}

uint64_t Reconciler::get_catch_up_mask() const {
  uint64_t mask = 0;
  for (const auto& [pattern, work] : work_) {
    if (work.is_catching_up) mask |= map_.find_cell(pattern)->position_mask;
  }
  return mask;
}

FetchProgress Reconciler::get_backlog() const {
  FetchProgress total;
  for (const auto& [pattern, work] : work_) {
    const FetchProgress backlog = work.get_backlog();
    total.chunk_count += backlog.chunk_count;
    total.byte_count += backlog.byte_count;
  }
  return total;
}

Task<> Reconciler::run_exchanges() {
  const ReplicationContext& context = services_.context;
  while (true) {
    const std::optional<TimePoint> exchange_time = find_next_exchange_time();
    if (!exchange_time) {
      co_await exchange_needed_.wait();
    } else if (*exchange_time > context.get_time()) {
      co_await exchange_needed_.wait_for(*exchange_time - context.get_time());
    } else {
      auto comparisons = co_await exchange_summaries(context.loop, services_.store,
                                                     services_.remote_index, start_due_exchanges());
      for (Comparison& comparison : comparisons) apply_comparison(std::move(comparison));
      repairs_changed_.notify_all();
    }
  }
}

std::optional<TimePoint> Reconciler::find_next_exchange_time() const {
  std::optional<TimePoint> time;
  if (mode_ == RepairMode::kPaused) return time;
  for (const auto& [pattern, work] : work_) {
    if (work.phase > Phase::kWaiting) continue;
    time = std::min(time.value_or(TimePoint::max()), work.due_time);
  }
  return time;
}

std::vector<SummaryQuery> Reconciler::start_due_exchanges() {
  const TimePoint now = services_.context.get_time();
  std::vector<SummaryQuery> items;
  std::map<uint64_t, std::vector<RecordPtr>> catch_up_peers;
  for (auto& [pattern, work] : work_) {
    if (work.phase > Phase::kWaiting || work.due_time > now + kExchangeWindow) continue;
    const TimePoint deferral_end_time = services_.deferral.get_end_time();
    if (work.awaits_joiners && !work.is_invalidated && deferral_end_time > now + kExchangeWindow) {
      work.due_time = deferral_end_time;
      continue;
    }
    work.phase = Phase::kExchanging;
    work.is_invalidated = false;
    if (work.failure_count == 0) work.progress_time = now;

    const placement::Cell& cell = *map_.find_cell(pattern);
    std::vector<RecordPtr> peers = map_.list_holders(cell);
    if (work.is_catching_up) {
      const auto [entry, is_new] = catch_up_peers.try_emplace(cell.position_mask);
      if (is_new) entry->second = listeners_.list_catch_up_peers(cell.position_mask);
      for (const RecordPtr& peer : entry->second) {
        if (std::ranges::find(peers, peer->id, &NodeRecord::id) == peers.end()) {
          peers.push_back(peer);
        }
      }
    }
    if (const std::vector<NodeId> ids = std::exchange(work.peer_ids, {}); !ids.empty()) {
      std::erase_if(peers,
                    [&](const RecordPtr& peer) { return std::ranges::count(ids, peer->id) == 0; });
    }
    items.push_back({pattern, std::move(peers)});
  }
  return items;
}

void Reconciler::apply_comparison(Comparison comparison) {
  // Exchanges run one at a time, so a cell that changed meanwhile is in another phase.
  const auto entry = work_.find(comparison.pattern);
  if (entry == work_.end() || entry->second.phase != Phase::kExchanging) return;
  Work& work = entry->second;
  work.deficit = comparison.estimate_deficit();
  if (comparison.differing.empty()) {
    // One slow holder must not make this node ask all the others again and again.
    if (!work.is_invalidated) work.peer_ids = comparison.unanswered_ids;
    finish_attempt(entry, comparison.unanswered_ids.empty() ? RepairOutcome::kComplete
                                                            : RepairOutcome::kUnverified);
    return;
  }
  work.phase = Phase::kQueued;
  work.rank = {std::max(comparison.estimate_copy_count(), work.min_copy_count),
               !map_.find_cell(entry->first)->is_member};
  work.comparison = std::make_unique<Comparison>(std::move(comparison));
}

Task<> Reconciler::run_repairs() {
  while (true) {
    co_await repairs_changed_.wait();
    finish_repairs();
    start_repairs();
  }
}

void Reconciler::finish_repairs() {
  for (auto next = work_.begin(); next != work_.end();) {
    const auto entry = next++;
    Work& work = entry->second;
    if (!work.repair || !work.repair->get_outcome()) continue;
    if (work.repair->get_progress().chunk_count > 0) {
      work.progress_time = services_.context.get_time();
      work.failure_count = 0;
    }
    const RepairOutcome outcome = *work.repair->get_outcome();
    const std::optional<size_t> skipped_copy_count = work.repair->get_skipped_copy_count();
    work.min_copy_count = skipped_copy_count.value_or(0);
    work.deficit = work.get_backlog();
    if (!work.is_invalidated) work.peer_ids = work.repair->get_retry_peer_ids();
    work.repair.reset();
    if (!skipped_copy_count) {
      finish_attempt(entry, outcome);
    } else if (*skipped_copy_count > get_max_copy_count()) {
      work.min_copy_count = 0;
      finish_attempt(entry, RepairOutcome::kIncomplete);
    } else {
      work.phase = Phase::kWaiting;
      exchange_needed_.notify_all();
    }
  }
}

void Reconciler::start_repairs() {
  std::vector<Work*> queue;
  std::vector<RepairRank> running_ranks;
  for (auto& [pattern, work] : work_) {
    if (work.phase == Phase::kQueued) queue.push_back(&work);
    if (work.phase == Phase::kRepairing) running_ranks.push_back(work.rank);
  }
  // Neighboring cells share their sources, so a random order among equals spreads the load.
  std::ranges::shuffle(queue, services_.context.random);
  std::ranges::sort(queue, {}, &Work::rank);
  for (Work* work : queue) {
    const size_t running_count = std::ranges::count_if(
        running_ranks, [work](RepairRank rank) { return rank <= work->rank; });
    if (running_count >= kRepairsPerRank || running_ranks.size() >= kMaxRepairCount) return;
    // Chunks with more copies wait until other cells have had their turn, unless none is urgent.
    const bool is_urgent = work->rank.copy_count < services_.context.get_parameters().group_size;
    const RepairOptions options{
        work->rank.is_standby, work->is_catching_up,
        std::min(is_urgent ? work->rank.copy_count : SIZE_MAX, get_max_copy_count())};
    work->repair = std::make_unique<CellRepair>(services_, std::move(*work->comparison), options,
                                                repairs_changed_);
    work->comparison.reset();
    work->phase = Phase::kRepairing;
    running_ranks.push_back(work->rank);
  }
}

size_t Reconciler::get_max_copy_count() const {
  return mode_ == RepairMode::kIsolated ? kMaxIsolatedCopyCount : SIZE_MAX;
}

void Reconciler::finish_attempt(WorkMap::iterator entry, RepairOutcome outcome) {
  const TimePoint now = services_.context.get_time();
  Work& work = entry->second;
  const bool is_complete = outcome == RepairOutcome::kComplete;
  const bool has_timed_out =
      mode_ == RepairMode::kNormal && now - work.progress_time >= get_catch_up_timeout(outcome);
  work.awaits_joiners = outcome == RepairOutcome::kDeferred;
  if (work.is_catching_up && (is_complete || work.awaits_joiners || has_timed_out)) {
    work.is_catching_up = false;
    listeners_.on_caught_up();
  }
  if (is_complete && !work.is_invalidated) {
    work_.erase(entry);
    return;
  }
  if (is_complete) {
    work = {.due_time = now};
  } else if (work.awaits_joiners) {
    work = {.is_invalidated = work.is_invalidated,
            .awaits_joiners = true,
            .due_time = now + kMinRetryDelay};
  } else {
    const Duration delay = kMinRetryDelay * (1 << std::min(work.failure_count++, 8));
    work.phase = Phase::kWaiting;
    work.due_time = now + services_.context.random.add_jitter(std::min(delay, kMaxRetryDelay));
  }
  exchange_needed_.notify_all();
}

}  // namespace larkspur::replication
