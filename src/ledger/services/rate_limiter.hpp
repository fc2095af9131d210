#pragma once

#include <map>

#include "common/rpc/network_context.hpp"

namespace larkspur::ledger {

// Limits the requests of each subnet in each minute. A test network has no limit.
class RateLimiter {
 public:
  explicit RateLimiter(NetworkContext context) : context_(context) {}

  // Counts a request, or returns kBusy.
  Result<> admit_request(const IpAddress& address);

 private:
  NetworkContext context_;
  TimePoint window_end_;
  std::map<IpAddress, int> request_counts_;
};

}  // namespace larkspur::ledger
