#pragma once

#include "core/condition.hpp"
#include "membership/pinger.hpp"

namespace larkspur::membership {

// Learns whether the siblings have admitted this node. The self-check cannot tell, because one
// witness inside a firewall passes it. Each answer to a ping says so for one sibling, and a
// negative one starts surveys of random siblings, which repeat until one succeeds.
class AdmissionSurvey {
 public:
  AdmissionSurvey(LocalView& view, Pinger& pinger);

  // Is called with the siblings that cannot dial this node, after consecutive failed surveys.
  std::function<void(const std::vector<RecordPtr>&)> on_rejection;

  void record_answer(const RecordPtr& sibling, bool is_admitted);
  // Starts a survey on a weak sign, unless there has just been one, or nodes are overloaded.
  void suggest_survey();
  // Returns whether the surveys have failed for kMaxGracePeriod.
  bool is_rejected() const { return is_rejected_; }

 private:
  Task<> run_surveys();
  Task<> survey_new_routes();
  // Returns the siblings that cannot dial this node, or none if they are few. Returns nullopt if
  // too few siblings have a verdict.
  Task<std::optional<std::vector<RecordPtr>>> survey_siblings();
  Task<Result<>> ping_sibling(RecordPtr sibling, Duration delay, bool requests_probe);
  void set_rejected(bool is_rejected);

  LocalView& view_;
  Pinger& pinger_;
  std::map<NodeId, std::optional<bool>> answers_;  // Of the running survey's sample.
  bool has_negative_answer_ = false;               // Since the last survey that did not fail.
  bool is_rejected_ = false;
  std::optional<TimePoint> survey_time_;
  RecordPtr surveyed_record_;
  Condition requested_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
