#include "transport/request_throttle.hpp"

namespace larkspur::transport {
namespace {

// Many times the pings and gossip of a peer.
constexpr double kBytesPerSecond = 4 * kKiB;
constexpr Duration kCleanupInterval = 1min;

}  // namespace

bool RequestThrottle::try_charge_bytes(const IpAddress& address, TrafficClass traffic_class,
                                       size_t byte_count) {
  if (!upload_limiter_.is_exceeded() && !download_limiter_.is_exceeded()) return true;
  const TimePoint now = loop_.get_time();
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kCleanupInterval;
    std::erase_if(buckets_,
                  [&](const auto& entry) { return entry.second.count_tokens(now) >= kBurstSize; });
  }
  TokenBucket& bucket =
      buckets_.try_emplace({address.get_subnet(), traffic_class}, kBytesPerSecond, kBurstSize, now)
          .first->second;
  if (bucket.count_tokens(now) < static_cast<double>(byte_count)) return false;
  bucket.remove_tokens(static_cast<double>(byte_count), now);
  return true;
}

}  // namespace larkspur::transport
