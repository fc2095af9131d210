#pragma once

#include <set>

#include "replication/reconciler.hpp"

namespace larkspur::replication {

// Compares the settled cells with one co-holder at a time, and invalidates those in which it may
// have more. It checks each new holder of a cell, and otherwise one co-holder per interval, so that
// idle traffic does not depend on the number of co-holders or chunks.
class AntiEntropy {
 public:
  AntiEntropy(RepairServices services, Reconciler& reconciler);

  // Call after Reconciler::replace_map.
  void check_new_holders(const placement::HolderMap& previous);
  // Has no effect unless `key` is that of a co-holder.
  void check_peer(const PublicKey& key);

 private:
  enum class Reason { kEvent, kRoutine };

  Task<> run_checks();
  NodeId select_routine_peer(std::span<const RecordPtr> co_holders);
  Task<> check_co_holders(std::set<NodeId> ids, Reason reason);
  void invalidate_pattern(placement::KeyPattern pattern, const std::vector<NodeId>& peer_ids);

  RepairServices services_;
  Reconciler& reconciler_;
  std::set<NodeId> pending_ids_;
  uint32_t turn_ = 0;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
