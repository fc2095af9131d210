#pragma once

#include <functional>
#include <optional>

#include "common/core/task_scope.hpp"
#include "common/protocol/types.hpp"

namespace larkspur::node_app {

struct Earnings {
  Amount earned_amount;
  uint64_t passed_audit_count = 0;
  uint64_t failed_audit_count = 0;
  AccountId payout_account;
  std::string suspension_reason;  // Empty unless the ledger has suspended the node.
  bool is_revoked = false;
  std::optional<bool> is_log_replica{};  // Absent while the log has no majority.
};

inline constexpr std::string_view kRevocationMessage =
    "the network's administrator has revoked this node's identity. A new one needs a new "
    "invitation, "
    "an empty data directory, and a configuration without the old node_id";

// The ledger's last answer about this node. It asks on demand, so a node that nobody watches never
// calls the ledger.
class EarningsCache {
 public:
  using FetchFunction = std::function<Task<Result<Earnings>>()>;

  // A status page must not wait for a ledger that is down.
  static constexpr Duration kDefaultTimeout = 1s;

  EarningsCache(EventLoop& loop, FetchFunction fetch)
      : loop_(loop), fetch_(std::move(fetch)), refreshed_(loop), tasks_(loop) {}

  // Returns an answer that is at most `max_age` old, or nothing. If it has none, it asks the
  // ledger, and waits up to `timeout` unless the previous request failed.
  Task<std::optional<Earnings>> get_earnings(Duration max_age, Duration timeout = kDefaultTimeout);
  // Returns the amount in the last answer, of any age.
  std::optional<Amount> get_last_amount() const { return last_amount_; }

 private:
  Task<> refresh_earnings();

  EventLoop& loop_;
  FetchFunction fetch_;
  // The result and the end of the last request.
  std::optional<Earnings> earnings_;
  std::optional<TimePoint> refresh_time_;
  std::optional<Amount> last_amount_;
  Condition refreshed_;
  TaskScope tasks_;
};

}  // namespace larkspur::node_app
