#pragma once

#include <functional>

#include "node/placement/slot_index.hpp"
#include "node/replication/persistent_state.hpp"
#include "node/replication/replication_context.hpp"
#include "node/replication/saved_slots.hpp"

namespace larkspur::replication {

// Keeps the SectionView in step with the table, and the SlotIndex with the view and the store.
class SectionTracker {
 public:
  // The second argument has the id prefixes of the peers that may have new duties.
  using Listener = std::function<void(const placement::ViewChange&, const std::set<uint64_t>&)>;

  SectionTracker(ReplicationContext context, ChunkStore& store, PersistentState& state,
                 SavedSlots& saved_slots);

  // The listeners are called after each update, in the order of their addition.
  void add_listener(Listener listener) { listeners_.push_back(std::move(listener)); }
  const placement::ViewPtr& get_view() const { return view_; }
  const placement::SlotIndex& get_index() const { return index_; }

  // Returns whether the view was made from a complete table.
  bool has_complete_view() const {
    return is_view_complete_ && context_.membership.has_complete_view();
  }

  // Returns once the index has every chunk that is stored now.
  Task<Result<>> update_index();
  // Tells the other holders of a chunk that was just stored that this node has it.
  void announce_address(const ChunkAddress& address);
  void add_stored_chunk(const ChunkEntry& entry) { index_.add_stored_chunk(entry); }
  // Returns whether the table may have peers that the view still lacks.
  bool is_view_outdated() const { return has_table_changed_ || view_ != history_.get_view(); }

 private:
  Task<> run_updates();
  TimePoint get_next_view_time() const;
  void update_view();
  void save_nodes();

  ReplicationContext context_;
  PersistentState& state_;
  SavedSlots& saved_slots_;
  placement::SectionHistory history_;
  placement::SlotIndex index_;
  placement::ViewPtr view_ = history_.get_view();  // That of the last update.
  std::vector<Listener> listeners_;
  uint64_t own_sequence_ = 0;  // Of the own record in the view.
  bool is_view_complete_ = false;
  bool has_table_changed_ = true;
  bool is_update_requested_ = false;
  TimePoint view_time_;
  TimePoint save_time_;
  uint64_t started_update_count_ = 0;
  uint64_t finished_update_count_ = 0;
  Result<> update_result_;
  Condition update_needed_;
  Condition update_finished_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
