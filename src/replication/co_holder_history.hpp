#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/node_record.hpp"

namespace larkspur::replication {

// Remembers recent co-holders, to tell a partition or a mass restart from a real change of the
// network, and a peer that restarted with its disk from an empty joiner.
class CoHolderHistory {
 public:
  using PeerFinder = std::function<RecordPtr(const NodeId&)>;

  // An absent co-holder is forgotten, and isolation ends, after this time.
  static constexpr Duration kMaxAbsence = 5min;
  // A co-holder that is catching up after a restart keeps its rank for this time.
  static constexpr Duration kMaxReturnDuration = 45s;

  // Adds the co-holders of the previous run.
  void restore_ids(std::span<const NodeId> ids);
  // Notes which co-holders are absent or returning, and returns whether that changed.
  bool update_presence(TimePoint now, const PeerFinder& find_peer);
  // Adds `co_holders`, which are in id order, and forgets the other peers that are active.
  void set_co_holders(std::span<const RecordPtr> co_holders);

  std::vector<NodeId> list_ids() const;  // In id order.
  // Returns whether the syncing positions of `peer` keep their rank in the holder map.
  bool is_returning(const NodeRecord& peer) const;

  // Returns whether over 40% of the co-holders and this node are absent.
  bool is_isolated() const { return isolation_start_.has_value(); }
  // Returns whether repair should wait, because more of the absent peers may be about to appear.
  bool is_settling(TimePoint now) const;
  size_t get_absent_count() const;
  size_t get_count() const { return entries_.size(); }

 private:
  enum class Presence : uint8_t { kActive, kAbsent, kReturning, kSyncing };
  struct Entry {
    NodeId id;
    TimePoint change_time;
    Presence presence = Presence::kActive;
  };

  void update_entry(Entry& entry, TimePoint now, const NodeRecord* record);
  void update_isolation(TimePoint now);

  std::vector<Entry> entries_;  // In id order.
  size_t returning_count_ = 0;
  std::optional<TimePoint> isolation_start_;
  // Set from the first update after a restart until the absent peers stop appearing.
  bool is_restarting_ = false;
  std::optional<TimePoint> last_arrival_time_;
};

}  // namespace larkspur::replication
