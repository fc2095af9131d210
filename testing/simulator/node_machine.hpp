#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "testing/cluster/cluster.hpp"
#include "testing/simulator/client_machine.hpp"
#include "testing/simulator/transfer_observer.hpp"
#include "testing/simulator/violation.hpp"

namespace larkspur::simulator {

// What happened on one machine since the previous take_events.
struct NodeEvents {
  // The chunks whose copy on this machine a fault destroyed or took out of service.
  std::vector<ChunkAddress> removed_addresses;
  Violations violations;
};

// Holds the prefixes of node ids.
using NodeIdSet = boost::unordered_flat_set<uint64_t>;

// A NodeHost with faults and observation. Call its methods, and change `host` and
// `options`, only while the world is not running. A method that does not apply has no effect.
class NodeMachine final : public TransferObserver {
 public:
  // The node's table may hold one of `undialable_ids` only as a relayed sibling.
  NodeMachine(sim::NodeHost& node_host, const NodeIdSet& undialable_ids, bool allows_relayed_nodes);

  void start_process();
  // As SIGKILL: peers see their requests reset and their dials refused.
  void kill_process();
  // Peers see only timeouts, until the next start_process.
  void cut_power();
  // Kills the process and replaces its disk's content: by an earlier copy, or by {} to wipe it.
  void replace_disk(sim::DiskContent content);
  void corrupt_replica(const ChunkAddress& address);
  // The process accepts connections and never answers, until it is restarted.
  void ignore_requests();
  // Takes effect at the next start_process.
  void wrap_transport(sim::TransportWrapper wrapper) { node_host_.wrapper = std::move(wrapper); }
  // The same, but checks expect nothing of a dishonest node.
  void make_dishonest(sim::TransportWrapper wrapper);

  bool is_running() const { return node_host_.get_node() != nullptr; }
  bool is_honest() const { return is_honest_; }
  bool is_dialable() const;
  // Returns whether the node is dialable, or can get relays.
  bool is_reachable() const { return is_dialable() || has_relay_access; }
  // Returns whether the node's record names a path that works. Requires is_running().
  bool advertises_true_path() const;
  // Returns whether the node runs, can be reached and answers.
  bool is_responsive() const;
  // Returns whether the node can pass its chunks on, if only over its own connections.
  bool is_alive() const;
  bool has_replica(const ChunkAddress& address) const { return node_host_.has_chunk(address); }
  bool has_intact_replica(const ChunkAddress& address) const;
  // Returns whether an intact replica was written before `read` ended and, unless that was over 20
  // s earlier, before its last request to this node.
  bool could_serve_read(const Outcome<Payload>& read) const;
  std::string get_name() const;

  // These three require is_running().
  Node& get_node() const { return *node_host_.get_node(); }
  sim::Process& get_process() const { return node_host_.get_process(); }
  RecordPtr get_record() const { return get_node().get_membership().get_own_record(); }

  NodeEvents take_events() { return std::exchange(events_, {}); }

  sim::Host& host;
  const NodeIdentity& identity;
  NodeOptions& options;       // Read by start_process.
  bool has_relay_access;      // A scenario that blocks the node's relays clears it.
  bool is_part_time = false;  // A scenario that has switched it off for hours sets it.
  // Maintained by GroundTruth: since when the node is responsive, with a working disk and the
  // positions of `stable_bands`.
  TimePoint stable_since;
  Bands stable_bands;
  std::optional<TimePoint> last_parent_time;  // When it last had bands of an earlier depth.
  TimePoint last_reachable_time;

 private:
  void observe_request(const IncomingRequest& request) override;
  void observe_answer(const AnsweredCall& call) override;
  void check_receipt(const wire::Signed& envelope);
  void check_table();
  void record_removal();

  sim::NodeHost& node_host_;
  const NodeIdSet& undialable_ids_;
  bool allows_relayed_peers_;
  NodeEvents events_;
  // When each client asked for a chunk, from the first time at which this node lacked it.
  std::map<std::pair<ChunkAddress, IpAddress>, std::vector<TimePoint>> fetch_times_;
  bool is_silent_ = false;
  bool is_honest_ = true;
};

}  // namespace larkspur::simulator
