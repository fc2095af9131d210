#pragma once

#include <array>
#include <functional>

#include "common/core/result.hpp"
#include "common/core/task.hpp"
#include "wire/admin.pb.h"

// The conditions of a node that its volunteer must learn of.
namespace larkspur::ledger {

// The major, minor and patch number.
using ReleaseNumber = std::array<uint32_t, 3>;

// Parses a text such as "0.4.0". Fails with kInvalidArgument.
Result<ReleaseNumber> parse_release_number(std::string_view text);
std::string format_release_number(const ReleaseNumber& number);
ReleaseNumber get_own_release_number();

// Returns false if the node has named no valid release.
bool is_older_than(const wire::NodeSummary& node, const ReleaseNumber& number);
// Returns whether the node is suspended, or has failed its last three audits.
bool is_failing_audits(const wire::NodeSummary& node);
// Returns whether the node, which has neither left nor been revoked, has been offline since that
// time or longer.
bool is_absent_since(const wire::NodeSummary& node, int64_t unix_time_s);

// The ledger stores these numbers.
enum class AlertKind { kAbsent = 0, kFailingAudits = 1, kOutdated = 2 };
inline constexpr std::array kAlertKinds = {AlertKind::kAbsent, AlertKind::kFailingAudits,
                                           AlertKind::kOutdated};

std::string_view get_alert_name(AlertKind kind);

struct NodeAlert {
  std::string id;  // The same in each attempt to deliver it.
  AlertKind kind = AlertKind::kAbsent;
  wire::NodeSummary node;
};

struct AlertOptions {
  // Without it, the ledger raises no alert. The Task is cancelled after `delivery_timeout`, and
  // repeated later if it fails.
  std::function<Task<Result<>>(NodeAlert)> deliver_alert{};
  Duration delivery_timeout = 1min;
  // Longer than a night, in which three nodes of ten are off.
  Duration min_absence = 18h;
  ReleaseNumber min_release = get_own_release_number();
};

}  // namespace larkspur::ledger
