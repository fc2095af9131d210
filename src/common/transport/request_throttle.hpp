#pragma once

#include <array>
#include <map>
#include <set>

#include "common/core/bytes.hpp"
#include "common/core/endpoint.hpp"
#include "common/transport/rate_limiter.hpp"

namespace larkspur::transport {

// Keeps a flood of requests within the rate limits, which delay only payloads. While a limit is
// exceeded, each subnet has an allowance for its handshakes, request bodies and response bodies.
//
// Subnets are too many for that alone. So those that have never answered a call of this process
// also share one allowance, at the rate of the upload limit. A node has called all its peers, so a
// flood fails none of their probes.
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
  // Records that `address` has answered a call.
  void record_answer(const IpAddress& address);

 private:
  bool try_charge_unknown_subnet(size_t byte_count, uint64_t upload_rate, bool may_use_reserve);

  EventLoop& loop_;
  const RateLimiter& upload_limiter_;
  const RateLimiter& download_limiter_;
  std::map<std::pair<IpAddress, TrafficClass>, TokenBucket> buckets_;
  TimePoint cleanup_time_;
  std::array<std::set<IpAddress>, 2>
      known_subnets_;  // The current generation, and the previous one.
  TokenBucket shared_bucket_{1, 2, loop_.get_time()};  // In seconds of the upload limit.
};

}  // namespace larkspur::transport
