#include "common/transport/handshake_budget.hpp"

namespace larkspur::transport {
namespace {

constexpr double kCapacitySeconds = 24;
// The rest pays for the handshakes that are running when the budget becomes exhausted.
constexpr double kReserveSeconds = 8;
// The mean number of slots that one subnet can occupy with failing handshakes.
constexpr double kRefillRate = 0.1;
constexpr size_t kMaxSubnetCount = 4096;
constexpr Duration kCleanupInterval = 10s;

}  // namespace

void HandshakeBudget::record_failure(const IpAddress& subnet, Duration handshake_duration,
                                     TimePoint now) {
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kCleanupInterval;
    std::erase_if(buckets_, [&](const auto& entry) {
      return entry.second.count_tokens(now) >= kCapacitySeconds;
    });
  }
  if (buckets_.size() >= kMaxSubnetCount && !buckets_.contains(subnet)) return;
  buckets_.try_emplace(subnet, kRefillRate, kCapacitySeconds, now)
      .first->second.remove_tokens(to_seconds(handshake_duration), now);
}

bool HandshakeBudget::is_exhausted(const IpAddress& subnet, TimePoint now) const {
  const auto entry = buckets_.find(subnet);
  return entry != buckets_.end() && entry->second.count_tokens(now) < kReserveSeconds;
}

}  // namespace larkspur::transport
