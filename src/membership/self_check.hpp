#pragma once

#include <string>

#include "core/task_scope.hpp"
#include "membership/router.hpp"
#include "membership/witness_round.hpp"

namespace larkspur::membership {

// Runs the rounds that Dialability asks for, to learn whether other nodes can dial this one, and at
// which address.
class SelfCheck {
 public:
  SelfCheck(LocalView& view, SeedList& seeds, WitnessRounds& rounds, RouterOptions options);

  // Is called after each round.
  std::function<void()> on_round;
  // Is called after a round in which one witness passed, but an earlier one did not.
  std::function<void()> on_partial_pass = [] {};

  // Checks now and then periodically. `stored_verdict` is that of the previous process.
  void start_checks(wire::NatVerdict stored_verdict);
  // Cancels a running check, and checks now.
  void restart_checks();
  void stop_checks();
  // Checks soon, unless a check ran a moment ago.
  void expedite_check();
  void set_advertised_endpoint(std::optional<Endpoint> endpoint);
  // Names nodes that have failed to dial this one. No pass counts while they all still fail.
  void add_failed_witnesses(const std::vector<RecordPtr>& witnesses);

  const Dialability& get_state() const { return state_; }
  // Returns the endpoint at which the node is dialable, if it is.
  std::optional<Endpoint> get_endpoint() const;
  // Returns the cause and the fix, for the operator, unless the node is dialable.
  const std::string& get_reason() const { return reason_; }

  // Is called when `caller` asks this node to dial `target`. Returns false if that dial would open
  // a NAT mapping for a witness that the self-check needs.
  bool permit_witness_dial(const IpAddress& caller, const IpAddress& target);
  // Returns whether this node may recently have had a connection with `address`. The previous
  // process's contacts are not stored.
  bool may_have_contacted(const IpAddress& address) const;

 private:
  Task<> run_checks();
  Task<RoundReport> run_round();
  void update_retry_state(const RoundResult& result, size_t failure_limit);
  // Checks the pass in `result` with neighbors. If they refute it, the arguments describe their
  // round.
  Task<> run_neighbor_round(RoundPlan& plan, size_t& failure_limit, RoundResult& result,
                            RoundReport& report);
  Task<RoundResult> run_plan(RoundPlan plan, size_t failure_limit);
  // Completes the `report` of a round whose nonce has arrived.
  Task<RoundReport> judge_pass(const RoundResult& result, uint16_t port, RoundReport report);
  bool prefers_v4() const;
  Task<RoundPlan> prepare_plan();
  // Returns whether a joining node should still wait for an uncontacted witness.
  bool awaits_witness(const RoundPlan& plan) const;
  // Returns whether to count a pass that may have come through an earlier process's NAT mapping.
  bool accept_unproven_pass(const RoundResult& result);
  size_t get_failure_limit(const RoundPlan& plan) const;
  // Returns whether a second node, or the configuration, supports the address of a passed round.
  Task<bool> confirm_address(const RoundResult& result);
  // Asks the failed witnesses again. Returns their failure, or nullopt if the pass at `endpoint`
  // counts.
  Task<std::optional<RoundResult>> recheck_failed_witnesses(Endpoint endpoint);
  bool is_dialable_after(const RoundReport& report) const;
  // Returns the endpoint to check. Its address is a wildcard unless the operator named one.
  Endpoint get_checked_endpoint() const;
  void update_reason();

  LocalView& view_;
  SeedList& seeds_;
  WitnessRounds& rounds_;
  RouterOptions options_;
  Dialability state_;
  std::vector<RecordPtr> failed_witnesses_;  // The most recent first.
  bool is_running_ = false;
  bool has_earlier_process_ = false;  // Whether one is known to have run at this endpoint.
  bool has_fetched_contacts_ = false;
  // Both describe the rounds of a dialable node since its last nonce arrived.
  bool needs_recent_contacts_ = false;  // One was inconclusive, or failed under overload.
  bool has_failure_report_ = false;     // A server reported a dropped or refused dial.
  int unproven_round_count_ = 0;        // Since the last failure.
  std::optional<Endpoint> confirmed_endpoint_;
  RoundResult last_failure_;
  std::string reason_;
  int inconclusive_count_ = 0;  // Consecutive.
  TimePoint check_time_;
  std::optional<TimePoint> first_plan_time_;
  TimePoint reservation_end_time_;
  Condition expedited_;
  TaskScope scope_;
};

}  // namespace larkspur::membership
