#pragma once

#include <vector>

#include "common/dht/timers.hpp"
#include "common/protocol/node_record.hpp"

namespace larkspur::dht {

// The nodes without positions that have recently answered a query. No table has them, but they may
// have chunks, and they are the only directory nodes of a network in which no node has positions.
class UnrankedResponders {
 public:
  // The node may not know its address yet, so the kept record has the `endpoint` that answered.
  void add_responder(NodeRecord record, const Endpoint& endpoint, TimePoint now) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.record->id == record.id; });
    if (entries_.size() == kCapacity) entries_.erase(entries_.begin());
    record.endpoint = endpoint;
    record.route = {};
    entries_.emplace_back(std::make_shared<const NodeRecord>(std::move(record)), now);
  }

  std::vector<RecordPtr> list_records(TimePoint now) const {
    std::vector<RecordPtr> records;
    for (const Entry& entry : entries_) {
      if (now - entry.answer_time < 2 * kLookupTimeout) records.push_back(entry.record);
    }
    return records;
  }

 private:
  static constexpr size_t kCapacity = 64;

  struct Entry {
    RecordPtr record;
    TimePoint answer_time;
  };

  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace larkspur::dht
