#pragma once

#include <string_view>

#include "common/dht/expiring_set.hpp"
#include "common/dht/peer_table.hpp"
#include "common/dht/records.hpp"
#include "common/dht/revocation_list.hpp"
#include "node/membership/announced_activations.hpp"
#include "node/membership/change_notifier.hpp"
#include "node/membership/evicted_peers.hpp"
#include "node/membership/eviction_reason.hpp"
#include "node/membership/local_health.hpp"
#include "node/membership/own_record.hpp"
#include "node/membership/pending_siblings.hpp"
#include "node/membership/undialable_peers.hpp"

namespace larkspur::membership {

inline bool has_relay(const NodeRecord& record, const PublicKey& relay_key) {
  return std::ranges::count(record.route.relays, relay_key, &RelayAddress::key) > 0;
}

inline bool changes_only_positions(const NodeRecord& old_record, const NodeRecord& new_record) {
  return old_record.has_positions() && new_record.has_positions() &&
         old_record.get_bands() != new_record.get_bands() &&
         old_record.endpoint == new_record.endpoint && old_record.route == new_record.route;
}

// What a node knows of itself and its peers: the state that the membership protocols share, and the
// changes to the table that have side effects.
class LocalView {
 public:
  LocalView(NetworkContext network_context, NodeIdentity identity, Endpoint endpoint);
  ~LocalView() { context.transport.set_keep_policy(nullptr); }

  // Is called with a sibling's record that the rest of the section may lack.
  std::function<void(RecordPtr)> on_news = [](const RecordPtr&) {};
  std::function<void(const RecordPtr&)> on_admission = [](const RecordPtr&) {};
  std::function<void(const RecordPtr&)> on_readmission = [](const RecordPtr&) {};
  std::function<void(RecordPtr)> on_eviction = [](const RecordPtr&) {};
  // Is called with the last listed record of a peer that a newer record has removed.
  std::function<void(RecordPtr)> on_withdrawal = [](const RecordPtr&) {};

  const RecordPtr& get_own_record() const { return own.get_record(); }
  TimePoint get_time() const { return context.loop.get_time(); }
  RecordPtr find_peer(const NodeId& id) const { return table.get_index().find_record(id); }
  RecordPtr find_peer(uint64_t id_prefix) const { return table.get_index().find_record(id_prefix); }
  RecordPtr find_sibling(const PublicKey& key) const;
  // Changes with each change of the table.
  uint64_t get_table_version() const { return table_version_; }
  bool has_complete_view() const {
    return known_depth && !health.is_cut_off() && !is_outbound_blocked;
  }
  // See Membership::get_known_range.
  AddressRange get_known_range() const;
  // Both cover the nodes with an id in `range`: the peers, and this node if it has positions.
  std::vector<RecordPtr> list_members(AddressRange range) const;
  wire::SectionDigest compute_digest(AddressRange range) const;
  // See Membership::rank_nearest.
  std::vector<RecordPtr> rank_members(const dht::Query& request) const;
  // Omits the returning ones, which rank_members includes.
  std::vector<RecordPtr> list_pending_siblings() const;
  // See AnnouncedActivations::list_siblings.
  std::vector<RecordPtr> list_activating_siblings() const;
  // See Membership for both.
  bool may_be_outranked(Position target) const;
  std::vector<NodeId> list_withdrawn() const;
  double estimate_node_count() const;
  // Returns the record, or an error unless it is valid, belongs to `key` and is not revoked.
  Result<RecordPtr> identify_node(std::string_view encoded, const PublicKey& key) const;
  // The same for the record of a third node.
  Result<RecordPtr> verify_unrevoked_record(std::string_view encoded) const;

  // Returns whether the two nodes keep no idle connection, so that they can be each other's
  // witnesses. That takes a few dozen siblings, unless other sections have witnesses.
  bool is_reserved_witness(uint64_t id_prefix) const;
  // Is the transport's KeepPolicy.
  bool should_keep_connection(uint64_t key_prefix) const;

  // Empties the table. Until the first call, the node admits no peer.
  void reset_table(int depth);
  void set_table_depth(int depth);
  // Returns whether the table has a use for `record`, and only a dial can admit it.
  bool needs_dial(const NodeRecord& record) const;
  // Calls PendingSiblings::add_report if the table lacks the sibling.
  void report_sibling(const RecordPtr& record, std::optional<uint64_t> reporter = {});
  // Records a ping or an answer of `sender`, which is about to activate `mask`.
  void record_activation(const RecordPtr& sender, BandMask mask);
  // Returns whether a call to a running and dialable node can fail with `error`.
  bool may_be_late(const Error& error) const;
  // Returns whether a node that the table lacks has an open connection, or is pending and was never
  // evicted. A failure of this node's own dial does not refute that.
  bool has_sign_of_life(const NodeRecord& record) const;
  // Ends the rank of a pending sibling, unless a running one can cause `error`.
  void record_failed_dial(const NodeRecord& record, const Error& error);
  void admit_peer(const dht::VerifiedPeer& peer);
  bool was_admitted_recently(uint64_t id_prefix) const { return admissions_.contains(id_prefix); }
  // Returns whether overload at either end can explain a late answer of the peer.
  bool suspects_overload(uint64_t id_prefix) const {
    return health.is_delayed() || health.is_overload_widespread() ||
           overloaded_peers.contains(id_prefix);
  }
  // Applies a peer's newer record, unless it has another route. It is no evidence that the peer is
  // alive.
  void apply_record(const RecordPtr& record);
  void evict_peer(RecordPtr record, EvictionReason reason, std::string_view detail);

  NetworkContext context;
  ChangeNotifier changes;
  OwnRecord own;
  LocalHealth health;
  dht::ExpiringSet overloaded_peers;  // The id prefixes of those whose last message said so.
  dht::ExpiringSet unproven_peers;    // The same for those that lack a proof of their dialability.
  // The fingerprints of siblings' records with new positions. Each is passed on only once it
  // arrives by gossip, because its node may have told all siblings itself.
  dht::ExpiringSet new_positions;
  dht::RevocationList revocations;
  const dht::PeerTable& table = table_;
  UndialablePeers undialable_peers{context.loop, table};
  EvictedPeers evicted_peers;
  dht::ExpiringSet evicted_keys;     // The key prefixes of the recently evicted peers.
  bool is_outbound_blocked = false;  // The Router sets it, by `undialable_peers`.
  // Discovery sets both: the depth of the subtree whose nodes it has all dialled, and that of
  // NodeCondition::dense_depth.
  std::optional<int> known_depth;
  std::optional<int> dense_depth;
  BandMask activating_mask = 0;  // The ActivationAnnouncer sets it.
  // The self-check sets all three.
  bool lacks_proof = false;  // See Dialability::lacks_proof.
  wire::NatVerdict nat_state = wire::NAT_VERDICT_UNKNOWN;
  TimePoint self_check_pass_time;
  uint64_t admission_count = 0;
  uint64_t eviction_count = 0;

 private:
  bool is_member_of(AddressRange range) const;
  Result<RecordPtr> reject_if_revoked(Result<RecordPtr> record) const;
  void apply_withdrawal(const RecordPtr& record);
  void report_table_change();

  dht::PeerTable table_;
  // Covers all peers, and some former ones.
  boost::unordered_flat_map<uint64_t, uint64_t> id_prefixes_by_key_prefix_;
  uint64_t table_version_ = 0;
  // The last result of compute_digest, and all that it depends on.
  mutable wire::SectionDigest digest_;
  mutable std::optional<std::tuple<uint64_t, uint64_t, Position, int>> digest_key_;
  dht::ExpiringSet admissions_;
  PendingSiblings pending_siblings_;
  AnnouncedActivations activations_;
};

}  // namespace larkspur::membership
