#pragma once

#include "common/core/token_bucket.hpp"
#include "node/replication/catch_up.hpp"
#include "node/replication/list_client.hpp"
#include "node/replication/remote_lists.hpp"
#include "node/replication/section_tracker.hpp"

namespace larkspur::replication {

// Keeps RemoteLists current, and has the peers keep theirs. One comparison serves both: it returns
// the summaries of the peer's lists, and can carry the fingerprint of the own lists for that peer.
// Peers are named by their id prefix.
class Comparer {
 public:
  // `report` is that of the answer, or the error of the comparison.
  using Listener = std::function<void(uint64_t peer, const Result<PeerReport>& report)>;

  Comparer(ReplicationContext context, SectionTracker& section, SourceTracker& sources,
           ListClient& client, RemoteLists& lists, Listener on_comparison);

  void request_comparison(uint64_t peer);
  // The same, but at once, and a comparison that is running does not call on_comparison.
  void restart_comparison(uint64_t peer);
  // Has `peer` compare in turn, unless it has seen the current lists for it.
  void announce_lists(uint64_t peer);
  // The same, whatever it has seen. The peer compares only if it knows other lists.
  void force_announcement(uint64_t peer);
  // Records that `peer` has asked for its lists, whose fingerprints sum to `fingerprint`.
  void record_announcement(uint64_t peer, uint64_t fingerprint);
  // Compares with the next peer in turn whose lists have changed since it saw them. Without such a
  // peer, announces to the next that has lists if `is_forced`.
  void compare_next_peer(bool is_forced);
  void remove_peer(uint64_t peer);

 private:
  Task<> dispatch_comparisons();
  void start_due_comparisons();
  Task<> run_comparison(RecordPtr peer, bool should_announce);
  Task<Result<PeerReport>> compare_lists(RecordPtr peer, bool should_announce);
  bool is_announced(uint64_t peer) const;

  ReplicationContext context_;
  SectionTracker& section_;
  SourceTracker& sources_;
  ListClient& client_;
  RemoteLists& lists_;
  Listener on_comparison_;
  std::map<uint64_t, bool> due_peers_;      // The value tells whether to announce the own lists.
  std::map<uint64_t, bool> running_peers_;  // The value tells whether to call on_comparison_.
  placement::Fingerprints announced_fingerprints_;
  // Until when the peers that were just compared wait, so that a burst of changes costs little.
  std::map<uint64_t, TimePoint> resume_times_;
  uint64_t routine_peer_;
  TokenBucket dials_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace larkspur::replication
