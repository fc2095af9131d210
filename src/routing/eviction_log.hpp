#pragma once

#include <algorithm>
#include <vector>

#include "routing/records.hpp"

namespace larkspur::routing {

// Gossip makes hundreds of nodes dial the peer, so an eviction that load can explain stays private.
enum class Publicity { kGossiped, kPrivate };

// The most recently evicted peers. Their ids are gossiped for a short time. Their records are kept
// without a time limit, to find the other side of a partition again.
class EvictionLog {
 public:
  static constexpr int kMaxGossipCount = 16;

  void add_record(RecordPtr record, TimePoint time, Publicity publicity) {
    erase_node(record->id);
    if (entries_.size() == kCapacity) entries_.erase(entries_.begin());
    entries_.push_back({std::move(record), time, publicity});
  }

  void erase_node(const NodeId& id) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.record->id == id; });
  }

  // Returns null if the log is empty.
  RecordPtr sample_record(Random& random) const {
    return entries_.empty() ? nullptr : entries_[random.generate_below(entries_.size())].record;
  }

  void add_to_gossip(wire::Gossip& gossip, TimePoint now, Random& random) const {
    const auto first = std::ranges::lower_bound(entries_, now - kGossipLifetime, {}, &Entry::time);
    std::vector<uint64_t> id_prefixes;
    for (const Entry& entry : std::span(first, entries_.end())) {
      if (entry.publicity == Publicity::kGossiped)
        id_prefixes.push_back(entry.record->id.get_prefix());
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
    TimePoint time;
    Publicity publicity;
  };
  std::vector<Entry> entries_;
};

}  // namespace larkspur::routing
