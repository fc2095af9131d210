#pragma once

#include <string>

#include "common/core/task_scope.hpp"
#include "node/membership/dialability.hpp"
#include "node/membership/router.hpp"
#include "node/membership/seed_list.hpp"

namespace larkspur::membership {

// Does the I/O of Dialability and WitnessRound, to learn whether other nodes can dial this one, and
// at which address.
class SelfCheck {
 public:
  SelfCheck(LocalView& view, SeedList& seeds, RpcServer& server, RouterOptions options);

  // Is called after each round.
  std::function<void()> on_round;
  // Is called after a round in which one witness passed, but an earlier one did not.
  std::function<void()> on_partial_pass = [] {};

  // Checks now and then periodically. The arguments are those of the previous process.
  void start_checks(wire::NatVerdict stored_nat, bool lacks_proof);
  // Cancels a running check, and checks now. Has no effect unless the checks have started.
  void restart_checks();
  void stop_checks() { scope_.reset(); }
  // Checks soon, unless a check ran a moment ago.
  void expedite_check();
  void set_advertised_endpoint(std::optional<Endpoint> endpoint);
  void add_failed_witnesses(const std::vector<RecordPtr>& witnesses) {
    state_.add_failed_witnesses(witnesses);
  }

  // Where all other nodes have been contacted, only a newcomer can reveal a stateful NAT, and only
  // until this node dials it. Returns once it has had that chance, or is not needed.
  Task<> use_newcomer_as_witness(RecordPtr candidate);
  // Records the sender of a ping.
  void record_caller(const NodeRecord& caller);

  const Dialability& get_state() const { return state_; }
  // Returns the endpoint at which the node is dialable, if it is.
  std::optional<Endpoint> get_endpoint() const;
  // Returns the cause and the fix, for the operator, unless the node is dialable.
  std::string get_reason() const;

  // Is called when `caller` asks this node to dial `target`. Returns false if that dial would open
  // a NAT mapping for a witness that the self-check needs.
  bool permit_witness_dial(const IpAddress& caller, const IpAddress& target);
  // Returns whether this node may recently have had a connection with `address`. The previous
  // process's contacts are not stored.
  bool may_have_contacted(const IpAddress& address) const;

 private:
  struct RunningRound {
    WitnessRound state;
    uint64_t nonce;
    Condition changed;
    std::set<IpAddress> reserved_addresses{};  // Of the witnesses whose dials are pending.
  };

  // Returns whether the node is a dialable sibling, and has never been in the complete table.
  bool is_newcomer(const NodeRecord& node) const;
  // Returns whether a node that lacks a proof keeps silent toward `address`, to get one from there.
  bool reserve_witness(const IpAddress& address);
  Task<> run_checks();
  Task<> wait_for_next_check(Duration delay);
  Task<RoundResult> run_check();
  // Contacts `witnesses`, which opens a stateful NAT to them, and has them dial this node again.
  // Returns whether they still fail, so that a NAT is not the cause.
  Task<bool> is_filtered_after_contact(std::vector<RecordPtr> servers,
                                       std::vector<RecordPtr> witnesses);
  // Returns whether a filter, which may have ended since, explains the failures of `result`.
  Task<bool> is_caused_by_filter(std::vector<RecordPtr> servers, RoundResult result);
  Task<RoundPlan> prepare_plan();
  RoundPlan make_plan() const;
  Task<RoundResult> run_round(RoundPlan plan, RoundOptions options);
  Task<> run_attempt(WitnessRound::Attempt attempt);
  Task<Result<wire::DeliverNonceResponse>> receive_nonce(const wire::DeliverNonceRequest& request,
                                                         IncomingRequest& incoming);
  // Returns whether a second node, or the configuration, supports the address of a nonce.
  Task<bool> confirm_address(IpAddress address);
  Dialability::Evidence get_evidence() const;
  // Returns the endpoint to check. Its address is a wildcard unless the operator named one.
  Endpoint get_checked_endpoint() const;

  LocalView& view_;
  SeedList& seeds_;
  RouterOptions options_;
  Dialability state_;
  RunningRound* round_ = nullptr;
  std::optional<Endpoint> confirmed_endpoint_;
  RoundResult last_failure_;
  Result<> last_fetch_;
  TimePoint check_time_;
  // Until then a joining node does not dial its last uncontacted witness. Set once a node answers.
  std::optional<TimePoint> reservation_end_time_;
  dht::ExpiringSet witnessed_addresses_;  // Hashes of those dialled for the checks of other nodes.
  dht::ExpiringSet declined_addresses_;   // Hashes of those that reserve_witness has kept.
  RoundOutcome last_outcome_ = RoundOutcome::kInconclusive;
  Condition expedited_;
  Condition finished_;
  std::optional<TaskScope> scope_;
};

}  // namespace larkspur::membership
