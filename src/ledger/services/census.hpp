#pragma once

#include "common/rpc/network_file_exchange.hpp"
#include "ledger/services/node_crawl.hpp"
#include "ledger/services/node_registry.hpp"
#include "ledger/services/node_snapshot.hpp"
#include "wire/admin.pb.h"

namespace larkspur::ledger {

// Contacts every node: records its state and usage, exchanges the network file with it, confirms
// the new payments and counts the copies of a sample of chunks.
class Census {
 public:
  using PeerCacheWriter = std::function<void(std::string)>;

  Census(const Context& context, NodeRegistry& registry, NetworkFileExchange& network_files,
         PeerCacheWriter write_peer_cache);

  // Runs forever, at a rate that falls with the number of nodes and while nothing changes.
  Task<> run_periodically();
  // Starts a run unless one is in progress, and otherwise one more after it.
  void request_run();
  // Returns the result of a run that starts after this call.
  Task<Result<wire::Census>> get_fresh_result();
  // Starts a run unless the last is recent, waits briefly for it, and returns the latest result.
  Task<Result<wire::Census>> get_latest_result();

  bool is_running() const { return runs_.get_task_count() > 0; }
  // Returns null unless the last run has reached a node.
  SnapshotPtr get_snapshot() const { return snapshot_; }
  // Stands in for the snapshot during the minutes of a first run: the nodes that their sections
  // list, each at the ceiling price. Returns null at other times, or if a listing has failed.
  SnapshotPtr get_listing() const { return listing_; }
  // Returns the nodes that any run of the last days has reached, also in an earlier process.
  std::vector<RecordPtr> list_known_nodes() const;
  // Returns when a known node first failed a run or a probe since its last answer, if it has.
  std::optional<TimePoint> find_failure_time(const NodeId& id) const;
  // Returns whether the node has answered this process at `time` or before, and ever since. It is
  // false for a `time` of which list_known_nodes may have forgotten a node.
  bool is_online_since(const NodeId& id, TimePoint time) const;
  // Records the result of a request to a known node outside a run.
  void record_probe(const NodeId& id, bool has_answered);

 private:
  struct KnownNode {
    RecordPtr record;
    std::optional<TimePoint> failure_time = {};
    TimePoint online_time =
        TimePoint::max();  // Of its first answer to a run since its last failure.
  };

  // Applies the failure times of the ledger tables to the known nodes, once per process.
  Task<Result<>> load_failure_times();
  Task<> save_probe(NodeId id, bool has_answered);
  Task<> run_requested();
  Task<Result<wire::Census>> run_census();
  // Ends the departure of those of `departed_ids` that have positions in the snapshot.
  Task<Result<>> record_returned_nodes(std::vector<NodeId> departed_ids);
  // Covers `nodes`, and those of the snapshot whose certificate sequence in the database is not 0.
  Task<Result<>> exchange_certificates(NodeMap nodes);
  // `upgraded_ids` are those of the snapshot that speak kProtocolVersion.
  Task<Result<>> count_older_nodes(const std::set<NodeId>& upgraded_ids, wire::Census& census);
  void store_snapshot(std::vector<RecordPtr> records, std::map<NodeId, Amount> prices,
                      const std::map<NodeId, uint64_t>& chunk_counts);

  const Context& context_;
  const int64_t start_unix_time_s_ = context_.get_unix_seconds();
  NodeRegistry& registry_;
  NetworkFileExchange& network_files_;
  PeerCacheWriter write_peer_cache_;
  Result<wire::Census> latest_ =
      make_error(ErrorCode::kUnavailable, "the first count of the nodes is still running");
  SnapshotPtr snapshot_;
  SnapshotPtr listing_;
  std::map<NodeId, KnownNode> known_nodes_;
  bool has_loaded_failure_times_ = false;
  bool is_requested_ = false;
  bool has_warned_ = false;
  bool has_seen_change_ = true;  // Whether the last run confirmed a payment or found other nodes.
  TimePoint last_end_time_;
  TaskScope runs_;
  TaskScope probe_writes_;
};

}  // namespace larkspur::ledger
