#pragma once

#include "ledger/census.hpp"

namespace larkspur::ledger {

// Tells a node how many of the nodes that it cannot reach still run, and so whether it is in the
// minority of a partition.
class LivenessService {
 public:
  LivenessService(const Context& context, RpcServer& server, NodeRegistry& registry,
                  Census& census);

 private:
  // Shared by all requests, which bounds the rate of probes to each node.
  struct ProbeState {
    std::optional<uint64_t> record_sequence;  // Of the record that `is_active` is from.
    bool is_running = false;
    bool is_active = true;
    TimePoint expiry_time = TimePoint::min();
  };

  Task<Result<wire::CountLiveNodesResponse>> count_live_nodes(
      const wire::CountLiveNodesRequest& request, IncomingRequest& incoming);
  // Returns the requested nodes that any recent census has found.
  std::vector<RecordPtr> list_candidates(const wire::CountLiveNodesRequest& request);
  Task<> probe_node(RecordPtr record);

  const Context& context_;
  NodeRegistry& registry_;
  Census& census_;
  std::map<NodeId, ProbeState> states_;
  Condition probe_ended_;
  TaskScope probes_;
};

}  // namespace larkspur::ledger
