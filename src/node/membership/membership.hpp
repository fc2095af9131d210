#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/core/task.hpp"
#include "common/protocol/placement.hpp"

namespace larkspur {

// A kReachable node is dialable, or has relays in its record.
enum class Reachability { kProbing, kReachable, kUnreachable };

// A node's view of itself and of the peers that it has verified by its own dial. Routing
// implements it; replication and the chunk services use it.
class Membership {
 public:
  virtual ~Membership() = default;

  virtual RecordPtr get_own_record() const = 0;
  virtual Reachability get_reachability() const = 0;
  // Returns the cause and the fix, for the operator, unless the node is dialable.
  virtual std::string get_reachability_reason() const = 0;

  // Fails, with the cause and the fix, while admission works in one direction only: many siblings
  // cannot dial this node, or it cannot dial most of them. It must then have no active positions.
  virtual Result<> check_mutual_admission() const = 0;

  // Signs a new own record and gossips it to the section. `state` is kSyncing,
  // kActive or kLeaving. While the node is not reachable, its record has the state kProbing or
  // kUnreachable and no positions instead, and the caller must publish again afterwards.
  virtual void publish_positions(NodeState state, const Bands& bands) = 0;

  // Returns the bands of `mask` that the node may now publish as active, which it must do at once.
  // For syncing ones, every sibling first acknowledges that it no longer signs in this node's
  // place. Until then the result is 0; the listeners are called when it is time to ask again.
  virtual BandMask announce_activation(BandMask mask) = 0;

  // Signs and gossips the own record with a new sequence alone. The nodes that hand off chunks then
  // offer them to this node again.
  virtual void renew_record() = 0;

  // Returns whether the node has dialled every listed node of get_known_range(), since it joined or
  // was last cut off, paused or suspended. It turns false without a call of the listeners.
  virtual bool has_complete_view() const = 0;
  // Returns the subtree of which the table has every reachable node: the own section, or an
  // ancestor while a half of that has too few nodes or a split is under way.
  virtual AddressRange get_known_range() const = 0;

  // Ranks the table with rank_nodes, and the own record if `target` is in get_known_range().
  virtual std::vector<RecordPtr> rank_nearest(Position target, size_t count,
                                              PositionSet set) const = 0;
  // Returns whether siblings that the table lacks, but that have called this node or that its peers
  // list, or announced activations, would take its rank in the group of `target`. Under overload,
  // up to two syncing siblings count too.
  virtual bool may_be_outranked(Position target) const = 0;
  // Looks up `target` in the network, as GroupFinder::find_nearest does. The result includes this
  // node if it ranks. It works in every state.
  virtual Task<Result<std::vector<RecordPtr>>> find_nearest(Position target, size_t count,
                                                            PositionSet set) = 0;
  // Lists the section of `target`, as GroupFinder::find_section does. It works in every state, and
  // a repetition transfers only the changed records.
  virtual Task<Result<std::vector<RecordPtr>>> find_section(Position target) = 0;
  // Returns the nodes to which a source of `section` announces itself. This node can be among them.
  virtual Task<Result<std::vector<RecordPtr>>> find_directories(AddressRange section) = 0;
  // Fills the table of a reachable node that has never had positions, so that it leads lookups to
  // the other nodes. Otherwise it has no effect.
  virtual void start_table() = 0;
  // Returns null unless the node is in the table.
  virtual RecordPtr find_peer(const NodeId& id) const = 0;
  // Returns the table, without the own record, in id order.
  virtual std::vector<RecordPtr> list_peers() const = 0;
  // While this node cannot dial most members, returns those that have recently called it. They are
  // not in the table, but need its chunks.
  virtual std::vector<RecordPtr> list_undialable_callers() const = 0;
  // Returns the nodes that a suspension has removed from all groups, which can include this one.
  virtual std::vector<NodeId> list_suspended() const = 0;
  // Returns the former siblings that have recently signed a record without positions, as at a
  // shutdown, in id order.
  virtual std::vector<NodeId> list_withdrawn() const = 0;

  // Reports that a call to a peer got no answer. Routing confirms that before it evicts the peer.
  virtual void report_failure(const NodeId& id) = 0;
  // Reports a request that only members send.
  virtual void report_caller(const PublicKey& key) = 0;

  // Adds a function that is called from the loop after a burst of changes to the table, a record,
  // the reachability or has_complete_view().
  virtual void add_change_listener(std::function<void()> listener) = 0;
};

}  // namespace larkspur
