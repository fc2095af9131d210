#pragma once

#include <functional>

#include "common/core/task_scope.hpp"
#include "node/membership/local_view.hpp"

namespace larkspur::membership {

struct PingOptions {
  bool use_fresh_connection = true;  // Only then does the answer admit the node.
  bool compares_tables = false;
  bool requests_probe = false;
  Duration timeout = kProbeTimeout;
};

// Both ends of the Ping exchange, in which two nodes swap their records and conditions.
class Pinger {
 public:
  Pinger(LocalView& view, RpcServer& server);

  // Is called with a record that a node sent of itself, and that no dial has verified.
  std::function<void(RecordPtr)> on_candidate = [](const RecordPtr&) {};
  // Is called for each ping and each answer.
  std::function<void(const RecordPtr&, const wire::NodeCondition&)> on_message = [](auto&&...) {};
  // Is called with the address at which a peer sees this node.
  std::function<void(const IpAddress&)> on_observed_address = [](const IpAddress&) {};
  // Is called with a subject whose sibling list differs from this node's.
  std::function<void(RecordPtr)> on_table_mismatch = [](const RecordPtr&) {};
  // Is called with a node whose answer says whether it has admitted this one.
  std::function<void(const RecordPtr&, bool)> on_admission_status = [](auto&&...) {};
  // Is called with the id prefix of a node that asks to be probed.
  std::function<void(uint64_t)> on_probe_request = [](uint64_t) {};
  // Is called with the depth of a subject's sibling list, or the own depth if that is greater.
  std::function<void(int)> on_subject_depth = [](int) {};
  // Returns whether only other siblings can dial the peer with this key.
  std::function<bool(const PublicKey&)> has_detour = [](const PublicKey&) { return false; };
  // Must succeed before a relayed node is admitted.
  std::function<Task<Result<>>(RecordPtr)> verify_subnet;

  // Pings the node over the route in `record`, and applies the answer to the table.
  Task<Result<>> ping_node(RecordPtr record, PingOptions options = {});

 private:
  // Returns the node's current record.
  Task<Result<RecordPtr>> send_ping(RecordPtr record, PingOptions options, bool is_record_obsolete);
  Task<Result<wire::PingResponse>> answer_ping(const wire::PingRequest& request,
                                               IncomingRequest& incoming);
  void compare_digest(const RecordPtr& peer, const wire::SectionDigest& digest);
  wire::NodeCondition get_own_condition() const;

  LocalView& view_;
  // By the id prefix of a subject. Until then, a difference in joining nodes is ignored.
  std::map<uint64_t, TimePoint> comparison_deadlines_;
};

}  // namespace larkspur::membership
