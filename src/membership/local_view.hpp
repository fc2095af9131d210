#pragma once

#include <string_view>

#include "dht/peer_table.hpp"
#include "membership/change_notifier.hpp"
#include "membership/dial_window.hpp"
#include "membership/eviction_log.hpp"
#include "membership/local_health.hpp"
#include "membership/own_record.hpp"

namespace larkspur::membership {

// What a node knows of itself and its peers: the state that the routing protocols share, and the
// changes to the table that have side effects.
class LocalView {
 public:
  LocalView(NetworkContext network_context, NodeIdentity identity, Endpoint endpoint);

  const RecordPtr& get_own_record() const { return own.get_record(); }
  TimePoint get_time() const { return context.loop.get_time(); }
  RecordPtr find_peer(const NodeId& id) const { return table.get_index().find_record(id); }
  // Returns the peers nearest to `target`, syncing ones too, whatever their failure domain.
  std::vector<RecordPtr> list_nearest_peers(Position target, size_t count) const;
  double estimate_node_count() const;
  // Returns by how much the sender of a heartbeat postpones its next one.
  Duration get_extra_heartbeat_delay(bool has_overloaded_side) const;

  // Adds or refreshes a peer, or removes it if it has no positions. `is_new_connection` tells
  // whether the answer proves that the peer is still dialable, and `has_announced_overload` what
  // the ping said about this node.
  void apply_answer(const dht::VerifiedPeer& peer, bool is_new_connection,
                    bool has_announced_overload);
  // Applies a peer's newer record, which is no evidence that it is alive. Returns false if the
  // record has another endpoint, which needs a dial.
  bool apply_record(RecordPtr record);
  // Removes a peer, and gossips that after `gossip_delay`, if there is one.
  void evict_peer(const RecordPtr& record, std::string_view reason,
                  std::optional<Duration> gossip_delay = 0s);
  void prune_peers_if_changed();

  NetworkContext context;
  ChangeNotifier changes;
  OwnRecord own;
  dht::PeerTable table;
  LocalHealth health;
  DialWindow dial_window;
  EvictionLog evictions;
  uint64_t admission_count = 0;
  uint64_t eviction_count = 0;

 private:
  void remove_peer(const RecordPtr& record, std::optional<Duration> gossip_delay = 0s);

  size_t unpruned_change_count_ = 0;
};

}  // namespace larkspur::membership
