#pragma once

#include "ledger/accounting/payments.hpp"
#include "ledger/services/beacon_service.hpp"
#include "ledger/services/census.hpp"
#include "ledger/services/challenge.hpp"
#include "ledger/services/ledger.hpp"

namespace larkspur::ledger {

// Samples paid chunks uniformly, challenges their holders, and records who passed. It repeats the
// challenges that were not passed, and suspends the nodes whose challenges stay open.
class Auditor {
 public:
  Auditor(const Context& context, const LedgerOptions& options, NodeRegistry& registry,
          const BeaconService& beacons, const Census& census)
      : context_(context),
        interval_(options.audit_interval),
        grace_period_(options.suspension_grace_period),
        registry_(registry),
        beacons_(beacons),
        census_(census) {}

  // These run forever.
  Task<> run_audits();
  Task<> repeat_challenges();
  Task<> expire_suspensions();

 private:
  enum class Repetition {
    kSettled,         // The node has proved the chunk, or need not hold it.
    kInconclusive,    // The node is absent, or no holder sent a copy.
    kAwaitingRefill,  // The node is a standby without a copy.
    kUnproved,
  };

  Task<Duration> compute_interval();
  Task<> audit_sample();
  Task<Result<>> audit_payment(accounting::StoredPayment payment);

  // Returns the time from one repetition to the next, for a challenge of `age`.
  Duration compute_repeat_delay(Duration age) const;
  Task<> repeat_challenge(accounting::OpenChallenge challenge);
  Task<Repetition> judge_repetition(const accounting::OpenChallenge& challenge,
                                    const std::vector<Holder>& holders);

  const Context& context_;
  std::optional<Duration> interval_;
  Duration grace_period_;
  NodeRegistry& registry_;
  const BeaconService& beacons_;
  const Census& census_;
};

}  // namespace larkspur::ledger
