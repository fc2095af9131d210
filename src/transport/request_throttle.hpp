#pragma once

#include <map>

#include "core/bytes.hpp"
#include "core/endpoint.hpp"
#include "transport/rate_limiter.hpp"

namespace larkspur::transport {

// Keeps a flood of requests within the rate limits, which delay only payloads. While a limit is
// exceeded, each subnet has an allowance for its handshakes, request bodies and response bodies.
class RequestThrottle {
 public:
  static constexpr size_t kBurstSize = kMiB;
  // Each class has its own allowance, so that transfers cannot make a peer's probes fail.
  enum class TrafficClass : uint8_t { kHandshake, kControl, kTransfer };

  // The references outlive this object.
  RequestThrottle(EventLoop& loop, const RateLimiter& upload_limiter,
                  const RateLimiter& download_limiter)
      : loop_(loop), upload_limiter_(upload_limiter), download_limiter_(download_limiter) {}

  // Returns false, and charges nothing, if the subnet of `address` has used its allowance.
  bool try_charge_bytes(const IpAddress& address, TrafficClass traffic_class, size_t byte_count);

 private:
  EventLoop& loop_;
  const RateLimiter& upload_limiter_;
  const RateLimiter& download_limiter_;
  std::map<std::pair<IpAddress, TrafficClass>, TokenBucket> buckets_;
  TimePoint cleanup_time_;
};

}  // namespace larkspur::transport
