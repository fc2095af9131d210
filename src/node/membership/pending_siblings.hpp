#pragma once

#include <map>
#include <optional>

#include "common/dht/peer_table.hpp"

namespace larkspur::membership {

// The siblings that the table lacks although they probably run. On saturated cores their dials
// wait for minutes or time out, and meanwhile this node must not sign in their place. Nothing has
// verified their routes, so they are in no answer. It does no I/O.
//
// A sibling is pending once it has called this node, or two peers have listed it. One peer's list
// could replay the records of all nodes that have ever stopped.
class PendingSiblings {
 public:
  // Records that the peer with the id prefix `reporter` lists the sibling, or without one, evidence
  // that needs no second report. Returns whether `record` replaces that of a pending sibling.
  bool add_report(const RecordPtr& record, std::optional<uint64_t> reporter, TimePoint now,
                  Duration lifetime);
  // Forgets the sibling, unless a newer record of it is known.
  void remove_sibling(const NodeRecord& record);

  bool is_pending(const NodeId& id, TimePoint now) const;
  std::vector<RecordPtr> list_siblings(TimePoint now) const;

 private:
  struct Entry {
    RecordPtr record;
    std::optional<uint64_t> last_reporter;
    TimePoint expiry_time;
    bool is_pending;
  };

  std::map<NodeId, Entry> entries_;
};

}  // namespace larkspur::membership
