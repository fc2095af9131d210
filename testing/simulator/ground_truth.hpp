#pragma once

#include <set>
#include <span>

#include "testing/simulator/fleet.hpp"

namespace larkspur::simulator {

// How long a node's view of a peer may lag: 60 s of detection and 30 s for a running operation.
inline constexpr Duration kViewDelay = 90s;
// How long a signer may count after it became unreachable.
inline constexpr Duration kDetectionDelay = 60s;
// How long after the last fault a chunk may be unreadable if its live signers are unreachable.
inline constexpr Duration kHandoffDelay = 180s;

// What is true in a Fleet, read from its machines and disks and from no node's view. Its ranking
// shares only the distance of one node with rank_nodes.
class GroundTruth {
 public:
  explicit GroundTruth(Fleet& fleet) : fleet_(fleet) {}

  // Call after the world has run and after a fault, with the removed_addresses of NodeEvents.
  void update_state(std::span<const ChunkAddress> removed_addresses);

  // Returns the nearest nodes by their active positions, among the responsive ones.
  NodeList rank_responsive(Position target, size_t count) const;
  NodeList get_group(const ChunkAddress& address) const;
  // Returns the group and its standbys.
  NodeList get_holders(const ChunkAddress& address) const;
  // Returns whether `count` nodes are nearer to `address` than every position of `node`, although
  // they have been stable since kViewDelay before `time`. No correct view then ranks `node` within
  // `count`.
  bool is_outranked(const NodeMachine& node, const ChunkAddress& address, size_t count,
                    TimePoint time, bool ignores_part_time_nodes = false) const;
  // Returns whether a member or standby could serve `read`, and has been stable since kViewDelay
  // before it.
  bool has_stable_holder(const Outcome<Payload>& read) const;
  // Returns whether `signer` could serve `read`, whatever its rank. It must have been stable since
  // kViewDelay before it, or be alive in a network without a change since kHandoffDelay before it.
  bool is_live_holder(const NodeMachine& signer, const Outcome<Payload>& read) const;

  // Returns whether a fault removed the last intact copy on a running node, and none has returned.
  // P1 and P3 apply to every other saved chunk.
  bool is_lost(const ChunkAddress& address) const { return lost_addresses_.contains(address); }
  size_t get_lost_count() const { return lost_addresses_.size(); }

 private:
  using Filter = std::function<bool(const NodeMachine&)>;
  using Ranking = std::vector<std::pair<uint64_t, NodeMachine*>>;  // With the distances.

  void update_stability();
  bool has_working_path(const NodeMachine& node) const;
  bool has_running_copy(const ChunkAddress& address) const;
  Ranking rank_active(Position target, size_t count, const Filter& filter) const;

  Fleet& fleet_;
  NodeList active_nodes_;      // In id order.
  int min_section_depth_ = 0;  // Of their active bands.
  std::set<ChunkAddress> lost_addresses_;
  size_t alive_count_ = 0;
  TimePoint last_change_time_;
};

}  // namespace larkspur::simulator
