#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace larkspur::simulator {

// docs/testing/simulator.md defines each check and when it applies.
enum class Check {
  kSaved,         // P1
  kCorrectReads,  // P2
  kRepair,        // P3
  kPaidOnce,      // P4
  kNoHang,        // P5
  kDurableReceipts,
  kAdmission,
  kRecipients,
  kRepairTraffic,
  kLookups,
  kConvergence,
  kScenario,
};

std::string_view get_check_name(Check check);

struct Violation {
  Check check;
  std::string message;
};

using Violations = std::vector<Violation>;

}  // namespace larkspur::simulator
