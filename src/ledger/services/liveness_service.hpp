#pragma once

#include "ledger/services/census.hpp"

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
    bool has_answered = false;  // The last probe, whatever a census has found since.
    RecordPtr listed_record;  // Another node has listed it, with a newer route than the census has.
    TimePoint next_listing_time = TimePoint::min();
  };

  Task<Result<wire::CountLiveNodesResponse>> count_live_nodes(
      const wire::CountLiveNodesRequest& request, IncomingRequest& incoming);
  // Returns the requested nodes that any recent census has found.
  std::vector<RecordPtr> list_candidates(const wire::CountLiveNodesRequest& request);
  // Probes those of `records` whose last probe has expired, and waits for the results.
  Task<> probe_nodes(std::vector<RecordPtr> records);
  Task<> probe_node(RecordPtr record);
  // A partition makes relayed nodes change their relays, and the census may ask only the other
  // side. So this asks a node of `sample` that has answered, and probes the silent ones at their
  // new routes.
  void follow_new_routes(const std::vector<RecordPtr>& sample);
  Task<> probe_listed_routes(RecordPtr responder, std::vector<RecordPtr> sample);

  const Context& context_;
  NodeRegistry& registry_;
  Census& census_;
  std::map<NodeId, ProbeState> states_;
  Condition probe_ended_;
  TaskScope probes_;
};

}  // namespace larkspur::ledger
