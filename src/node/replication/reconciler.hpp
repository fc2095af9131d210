#pragma once

#include "node/replication/attestation_gate.hpp"
#include "node/replication/comparer.hpp"
#include "node/replication/fetcher.hpp"
#include "node/replication/monitored_store.hpp"

namespace larkspur::replication {

// Finds what this node lacks: it reads the lists that its peers keep for it, and queues each
// missing chunk that its own view assigns to it too. A list counts as read only while each of its
// chunks is stored, queued or declined, so it is read again after any loss of a chunk, any drop of
// a need, and any change of the reason for a decline.
class Reconciler {
 public:
  Reconciler(ReplicationContext context, MonitoredStore& store, SectionTracker& section,
             AttestationGate& gate, SourceTracker& sources, Fetcher& fetcher);

  // Compares with all peers, and has the bands wait for what they list.
  void start_catch_up();
  // Returns the bands that have not caught up since start_catch_up.
  BandMask compute_pending_mask() const;
  void end_catch_up();
  // Call after the store has lost or regained chunks by itself. Has all lists read again, and all
  // peers told of the own ones, which may have the last copies.
  void handle_store_recovery();
  // See Fetcher::is_failing.
  bool can_fetch() const { return !fetcher_.is_failing(); }
  bool has_overdue_member_copy(bool excludes_forwards = false) const {
    return fetcher_.has_overdue_member_copy(excludes_forwards);
  }
  // Returns the size of the queued member copies that a majority of a group has listed.
  uint64_t count_missing_member_bytes() const;

  void set_standby_enabled(bool is_enabled);
  bool is_standby_enabled() const { return is_standby_enabled_; }

  // Handles the comparison of `peer`. The two fingerprints are the sums over its lists for this
  // node, or 0, and over the own lists for it.
  void handle_comparison(uint64_t peer, uint64_t peer_fingerprint, uint64_t own_fingerprint);
  // Makes sure that the node gets a chunk that it did not store, now or once it must hold it.
  void expect_chunk(const ChunkAddress& address);
  // Fetches another copy of a chunk that is corrupt or unreadable, or that an audit has missed. An
  // unreadable one is not removed first, because the error may be transient and the copy may be the
  // last one.
  void replace_chunk(const ChunkAddress& address);

 private:
  void apply_change(const placement::ViewChange& change, const std::set<uint64_t>& gaining_peers);
  void update_peers(const placement::ViewChange& change);
  void reconsider_declined_ranges(const placement::ViewChange& change);
  bool may_lack_peers() const;
  void await_peer(uint64_t peer);
  void compare_peers_in(AddressRange range);
  Task<> run_anti_entropy();
  void record_dropped_need(const Need& need);
  void retry_failed_ranges();
  Task<> retry_replacements();
  void add_to_catch_up(Need& need) const;
  void requeue_unconfirmed_needs();
  Task<> dispatch_rounds();
  Task<> run_round(ListingRound round);
  // `listings` has one result per peer of `round`. Returns false if the queue was full.
  bool queue_needs(const ListingRound& round,
                   std::span<const Result<ListClient::Listing>> listings);
  bool has_prefetch_space() const;
  // Sets the role of `need`. Returns null if the node does not take the chunk now.
  std::optional<placement::Reason> assess_need(Need& need, placement::SlotRanking& ranking);

  ReplicationContext context_;
  MonitoredStore& store_;
  SectionTracker& section_;
  AttestationGate& gate_;
  SourceTracker& sources_;
  Fetcher& fetcher_;
  ListClient client_;
  RemoteLists lists_;
  Comparer comparer_;
  std::optional<CatchUp> catch_up_;
  bool awaits_new_peers_ = false;  // The catch-up does, until the view is complete.
  bool is_standby_enabled_ = true;
  bool had_prefetch_space_ = true;  // At the last round of anti-entropy.
  // The reaches of chunks that the node did not take.
  std::set<AddressRange> declined_ranges_;
  std::set<AddressRange> failed_ranges_;  // The slots of missing chunks that are not queued.
  // Of the dropped needs of replace_chunk. No list shows an unreadable copy as missing.
  std::set<ChunkAddress> unreplaced_addresses_;
  std::optional<TimePoint> refill_time_;  // When the unread lists of a refill are due.
  Condition lists_changed_;
  TaskScope rounds_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
