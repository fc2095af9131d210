#pragma once

#include <string>

#include "core/task_scope.hpp"
#include "membership/dial_back.hpp"
#include "membership/router.hpp"

namespace larkspur::membership {

// Decides whether other nodes can dial this one, and at which address, and keeps the own record in
// line with that.
class SelfCheck {
 public:
  SelfCheck(LocalView& view, SeedList& contacts, DialBack& dial_back, RouterOptions options);

  // Checks now and then periodically. Calling it again cancels a running check.
  void restart_checks();
  // Checks soon, unless a check ran a moment ago.
  void expedite_check();
  void set_advertised_endpoint(std::optional<Endpoint> endpoint);
  // Withdraws the node for good, because no peer will admit it.
  void withdraw_revoked_node();

  Reachability get_reachability() const { return reachability_; }
  const std::string& get_reason() const { return reason_; }

  // Is called when `caller` asks this node to dial `target`. Returns false if that dial would open
  // a NAT mapping for a witness that the self-check needs.
  bool permit_witness_dial(const IpAddress& caller, const IpAddress& target);

 private:
  enum class CheckResult { kPassed, kFailed, kInconclusive };

  Task<> run_checks();
  Task<CheckResult> run_check();
  Task<DialBackPlan> prepare_plan();
  // After uncontacted witnesses were dropped, finds out whether contacted ones would pass.
  Task<CheckResult> detect_stateful_nat(DialBackPlan plan);
  bool may_use_contacted_witnesses(const DialBackPlan& plan) const;
  size_t get_failure_limit(const DialBackPlan& plan) const;
  // Returns whether load can explain the failures of `result`, and they have not lasted too long.
  bool defer_failure(const DialBackResult& result, bool has_few_reports);
  void apply_pass(const IpAddress& address);
  void apply_failure(const DialBackResult& result);
  void withdraw_node(std::string reason);
  // Returns the endpoint to check. Its address is a wildcard unless the operator named one.
  Endpoint get_checked_endpoint() const;
  std::string describe_failure(const DialBackResult& result) const;

  LocalView& view_;
  SeedList& contacts_;
  DialBack& dial_back_;
  RouterOptions options_;
  Reachability reachability_ = Reachability::kProbing;
  std::string reason_;
  bool is_revoked_ = false;
  int failed_round_count_ = 0;
  int inconclusive_count_ = 0;
  TimePoint check_time_;
  TimePoint reservation_end_time_;
  // The first failed round since the last pass or the last sign of overload.
  std::optional<TimePoint> deferral_time_;
  std::optional<TimePoint> first_plan_time_;
  bool has_tested_for_nat_ = false;
  // When the node last had a reason to suspect a NAT.
  std::optional<TimePoint> nat_suspicion_time_;
  // When the node last found that it admits contacted addresses and no others.
  std::optional<TimePoint> nat_detection_time_;
  Condition expedited_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
