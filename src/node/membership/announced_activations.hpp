#pragma once

#include <map>

#include "common/dht/peer_table.hpp"

namespace larkspur::membership {

// The activations that siblings have announced, and that the table does not show yet. This node has
// acknowledged them, so it must rank those bands as active. It does no I/O.
class AnnouncedActivations {
 public:
  // Records a message of the sibling, which is about to activate `mask`, or with 0 no band.
  void record_message(const RecordPtr& record, BandMask mask, TimePoint now);
  // Replaces an older record of the sibling.
  void apply_record(const RecordPtr& record);
  // Forgets the sibling if `record`, which the table now has, shows all that it announced.
  void confirm_record(const NodeRecord& record);
  // Forgets the sibling, unless a newer record of it is known.
  void remove_sibling(const NodeRecord& record);

  // Returns copies of the siblings' records in which the announced bands are active. `encoded` and
  // `sequence` are those of the signed record.
  std::vector<RecordPtr> list_siblings(TimePoint now) const;

 private:
  struct Entry {
    RecordPtr record;  // With `mask` active.
    BandMask mask;     // Syncing in the signed record.
    TimePoint message_time;
  };

  static Entry make_entry(const RecordPtr& record, BandMask mask, TimePoint message_time);

  std::map<NodeId, Entry> entries_;
};

}  // namespace larkspur::membership
