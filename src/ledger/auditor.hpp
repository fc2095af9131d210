#pragma once

#include <optional>

#include "ledger/accounting/payments.hpp"
#include "ledger/node_registry.hpp"

namespace larkspur::ledger {

// Samples paid chunks uniformly, challenges their holders, and records who passed.
class Auditor {
 public:
  Auditor(const Context& context, std::optional<Duration> interval, NodeRegistry& registry)
      : context_(context), interval_(interval), registry_(registry) {}

  // Runs forever.
  Task<> run_audits();

 private:
  Task<Duration> compute_interval();
  Task<> audit_sample();
  Task<Result<>> audit_payment(accounting::Payment payment);

  const Context& context_;
  std::optional<Duration> interval_;
  NodeRegistry& registry_;
};

}  // namespace larkspur::ledger
