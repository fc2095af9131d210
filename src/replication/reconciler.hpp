#pragma once

#include <map>
#include <memory>

#include "placement/holder_map.hpp"
#include "replication/cell_repair.hpp"

namespace larkspur::replication {

enum class RepairMode {
  kPaused,    // The view is too incomplete to act on.
  kIsolated,  // Only chunks with very few reachable copies are fetched.
  kNormal,
};

// Owns the holder map, knows which of its cells may lack chunks, and brings those up to date: a
// cheap summary exchange first, then a CellRepair for each cell that differs, fewest copies first.
class Reconciler {
 public:
  struct Listeners {
    // Returns the peers to ask during catch-up besides the holders, for a mask of own positions.
    std::function<std::vector<RecordPtr>(uint64_t)> list_catch_up_peers;
    std::function<void()> on_caught_up;  // At least one cell has caught up.
  };

  Reconciler(RepairServices services, Listeners listeners);

  const placement::HolderMap& get_map() const { return map_; }
  // Installs `map` and returns the previous one. The new addresses of the positions in
  // `syncing_mask` need a catch-up.
  placement::HolderMap replace_map(placement::HolderMap map, uint64_t syncing_mask);
  void set_mode(RepairMode mode);
  RepairMode get_mode() const { return mode_; }
  void set_standby_enabled(bool is_enabled);
  // Returns whether the node takes new chunks in `cell`.
  bool is_enabled(const placement::Cell& cell) const {
    return cell.is_member || is_standby_enabled_;
  }

  // Has `cell` compared again after `delay`, with at least the holders of `peer_ids`, or with all
  // if that is empty. A delayed standby refill keeps its own time.
  void invalidate_cell(const placement::Cell& cell, Duration delay = 0s,
                       std::vector<NodeId> peer_ids = {});
  // Invalidates the cells of the positions in `position_mask`.
  void invalidate_positions(uint64_t position_mask);
  // Invalidates every cell, and withholds its attestations until it has caught up again.
  void restart_catch_up();

  // Returns whether the node has every chunk that it knows of in `cell`.
  bool is_settled(const placement::Cell& cell) const {
    return is_enabled(cell) && !work_.contains(cell.pattern);
  }
  bool is_catching_up(const placement::Cell& cell) const;
  // Returns whether a cell that overlaps `pattern` waits for its standby refill.
  bool awaits_refill(placement::KeyPattern pattern) const;
  // Returns the mask of the positions that have a cell which is catching up.
  uint64_t get_catch_up_mask() const;
  FetchProgress get_backlog() const;

 private:
  enum class Phase : uint8_t { kAwaitingRefill, kWaiting, kExchanging, kQueued, kRepairing };

  // The state of a cell that is not settled.
  struct Work {
    Phase phase = Phase::kWaiting;
    bool is_catching_up = false;
    bool is_invalidated = false;  // The running attempt may have missed something.
    bool awaits_joiners = false;  // The last attempt ended with RepairOutcome::kDeferred.
    int failure_count = 0;
    size_t min_copy_count = 0;  // Of the chunks that the last attempt left for later.
    TimePoint due_time;         // Of the next summary exchange.
    TimePoint
        progress_time;  // Of the first summary exchange, or the last attempt that fetched a chunk.
    std::vector<NodeId> peer_ids;  // Unless it is empty, the next summary exchange asks only these.
    FetchProgress deficit;
    RepairRank rank;
    std::unique_ptr<Comparison> comparison;  // While kQueued.
    std::unique_ptr<CellRepair> repair;      // While kRepairing.

    FetchProgress get_backlog() const;
  };
  using WorkMap = std::map<placement::KeyPattern, Work>;

  std::optional<Work> inherit_work(const placement::Cell& cell,
                                   const placement::HolderMap& previous,
                                   const WorkMap& previous_work, bool is_syncing) const;
  TimePoint draw_refill_time() const;
  Task<> run_exchanges();
  std::optional<TimePoint> find_next_exchange_time() const;
  std::vector<SummaryQuery> start_due_exchanges();
  void apply_comparison(Comparison comparison);
  Task<> run_repairs();
  void finish_repairs();
  void start_repairs();
  size_t get_max_copy_count() const;
  void finish_attempt(WorkMap::iterator entry, RepairOutcome outcome);

  RepairServices services_;
  Listeners listeners_;
  placement::HolderMap map_;
  RepairMode mode_ = RepairMode::kPaused;
  bool is_standby_enabled_ = true;
  Condition exchange_needed_;
  Condition repairs_changed_;
  WorkMap work_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
