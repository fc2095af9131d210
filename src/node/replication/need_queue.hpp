#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <set>

#include "node/replication/catch_up.hpp"
#include "node/replication/remote_lists.hpp"

namespace larkspur::replication {

// A chunk that this node lacks and should fetch.
struct Need {
  ChunkEntry entry;
  boost::container::small_vector<uint64_t, 7> sources;  // Ascending id prefixes.
  AddressRange reach;                                   // Of its Assignment.
  BandMask catch_up_mask = 0;                           // The own band that waits for it, if any.
  bool is_resumption = false;                           // The node has held that band before.
  bool is_member = false;
  bool is_active_member = false;  // It is a member by a band that is active already.
  bool is_next_member = false;
  // Several peers say so. A part-time node cannot see which other nodes are off at night.
  bool is_night_member = false;
  bool replaces_stored_copy = false;
  int deferral_count = 0;        // The attempts that have yielded to another transfer of the chunk.
  TimePoint forward_deadline{};  // Until then the chunk may be an upload that is being forwarded.
  TimePoint queue_time{};

  bool is_endangered() const { return sources.size() <= 2; }
  Urgency get_urgency() const;
  // Lower values are fetched and served first.
  uint8_t get_priority() const;
};

// The needs in the order of their fetching: endangered chunks, a resumption, and the chunks of a
// member, a member's new band, the next member and a further standby; in each, fewest copies first,
// then band by band. It does no I/O.
class NeedQueue {
  struct Entry {
    explicit Entry(const Need& queued);

    const Need* need;
    // Of its sources and urgency. With it, a search skips similar needs without reading them.
    size_t source_hash;
  };
  struct Order {
    uint64_t own_id_prefix;
    bool operator()(const Entry& left, const Entry& right) const;
  };

 public:
  // Equal needs are ordered by XOR distance from `own_id_prefix`. So the nodes that lack the same
  // chunks fetch different ones first, and can then supply each other.
  explicit NeedQueue(uint64_t own_id_prefix) : order_(Order{own_id_prefix}) {}

  // `listener` gets each need that leaves the queue, except by complete_need. It must not change
  // the queue.
  void set_drop_listener(std::function<void(const Need&)> listener) {
    on_drop_ = std::move(listener);
  }

  // Merges `need` with one of the same address. Returns false if the queue is full.
  bool add_need(Need need);
  // Removes the need of a chunk that is stored now.
  void complete_need(const ChunkAddress& address);
  // Calls `update` for a need if it exists, or for all, and removes those for which it returns
  // false.
  void update_need(const ChunkAddress& address, const std::function<bool(Need&)>& update);
  void update_needs(const std::function<bool(Need&)>& update);

  const boost::container::flat_set<Entry, Order>& get_needs() const { return order_; }
  Backlog get_backlog() const { return {needs_.size(), byte_count_}; }
  // Returns whether further lists of `urgency` should be read.
  bool has_room(Urgency urgency) const;
  // The same for the lists of `peer`.
  bool has_room(uint64_t peer) const { return !limited_peers_.contains(peer); }
  // Keeps false lists from filling the queue. A need is unconfirmed if it has one source, or only
  // stalled ones. A full queue keeps a few of those per peer, and returns the addresses of the
  // others. Their sources have no room until a later call finds no unconfirmed need of theirs.
  std::vector<ChunkAddress> evict_unconfirmed(const RemoteLists::PeerFilter& is_stalled);
  // Both visit the needs in address order.
  bool has_need(const std::function<bool(const Need&)>& predicate) const;
  void add_to_remainder(TimePoint now, CatchUp::Remainder& remainder,
                        const std::function<bool(const Need&)>& is_corroborated) const;

 private:
  using NeedMap = std::map<ChunkAddress, Need>;

  void update_entry(NeedMap::iterator entry, const std::function<bool(Need&)>& update);
  void erase_entry(NeedMap::iterator entry);
  // `factor` is 1 or -1.
  void add_to_totals(const Need& need, int64_t factor);

  NeedMap needs_;
  boost::container::flat_set<Entry, Order> order_;
  uint64_t byte_count_ = 0;
  std::array<size_t, kUrgencyCount> counts_by_urgency_{};
  std::set<uint64_t> limited_peers_;
  std::function<void(const Need&)> on_drop_ = [](const Need&) {};
};

}  // namespace larkspur::replication
