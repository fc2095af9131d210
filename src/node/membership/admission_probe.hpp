#pragma once

#include "common/core/condition.hpp"
#include "node/membership/pinger.hpp"

namespace larkspur::membership {

// Learns whether the siblings have admitted this node. The self-check cannot tell, because one
// witness inside a firewall passes it. Each answer to a ping says so for one sibling, and a
// negative one starts probes of random siblings, which repeat until one succeeds.
class AdmissionProbe {
 public:
  AdmissionProbe(LocalView& view, Pinger& pinger);

  // Is called with the siblings that cannot dial this node, after consecutive failed probes.
  std::function<void(const std::vector<RecordPtr>&)> on_rejection;

  void record_answer(const RecordPtr& sibling, bool is_admitted);
  // Starts a probe on a weak sign, unless there has just been one, or nodes are overloaded.
  void suggest_probe();
  // Returns whether the probes have failed for kMaxGracePeriod.
  bool is_rejected() const { return state_ == State::kRejected; }

 private:
  // A negative answer makes the node kSuspected until a probe succeeds.
  enum class State { kAdmitted, kSuspected, kRejected };

  Task<> run_probes();
  Task<> probe_new_routes();
  // Returns the siblings that cannot dial this node, or none if they are few. Returns nullopt if
  // too few siblings have a result.
  Task<std::optional<std::vector<RecordPtr>>> probe_siblings();
  Task<Result<>> ping_sibling(RecordPtr sibling, Duration delay, bool requests_probe);
  void set_state(State state);

  LocalView& view_;
  Pinger& pinger_;
  std::map<NodeId, std::optional<bool>> answers_;  // Of the running probe's sample.
  State state_ = State::kAdmitted;
  std::optional<TimePoint> probe_time_;
  RecordPtr probed_record_;
  Condition requested_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
