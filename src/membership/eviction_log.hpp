#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "dht/records.hpp"

namespace larkspur::membership {

// The most recently evicted peers. Their ids are gossiped for a short time. Their records are kept
// without a time limit, to find the other side of a partition again.
class EvictionLog {
 public:
  static constexpr int kMaxGossipCount = 16;

  // The gossip starts at `gossip_time`, if there is one.
  void add_record(RecordPtr record, std::optional<TimePoint> gossip_time) {
    erase_node(record->id);
    if (entries_.size() == kCapacity) entries_.erase(entries_.begin());
    entries_.push_back({std::move(record), gossip_time});
  }

  // For a node that has shown that it runs. Gossip that has started or had no delay continues.
  void cancel_delayed_gossip(const NodeId& id, TimePoint now) {
    for (Entry& entry : entries_) {
      if (entry.gossip_time > now && entry.record->id == id) entry.gossip_time.reset();
    }
  }

  void erase_node(const NodeId& id) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.record->id == id; });
  }

  // Returns null if the log has only `excluded_ids`.
  RecordPtr sample_record(Random& random, const std::set<NodeId>& excluded_ids) const {
    std::vector<const Entry*> options;
    for (const Entry& entry : entries_) {
      if (!excluded_ids.contains(entry.record->id)) options.push_back(&entry);
    }
    return options.empty() ? nullptr : options[random.generate_below(options.size())]->record;
  }

  void add_to_gossip(wire::Gossip& gossip, TimePoint now, Random& random) const {
    std::vector<uint64_t> id_prefixes;
    for (const Entry& entry : entries_) {
      if (entry.gossip_time > now - kGossipLifetime && entry.gossip_time <= now) {
        id_prefixes.push_back(entry.record->id.get_prefix());
      }
    }
    std::sample(id_prefixes.begin(), id_prefixes.end(),
                RepeatedFieldBackInserter(gossip.mutable_evicted_id_prefixes()), kMaxGossipCount,
                random);
  }

 private:
  static constexpr size_t kCapacity = 256;
  // At least one heartbeat interval, so that every monitored peer hears of it.
  static constexpr Duration kGossipLifetime = 30s;

  struct Entry {
    RecordPtr record;
    std::optional<TimePoint> gossip_time;
  };
  std::vector<Entry> entries_;
};

}  // namespace larkspur::membership
