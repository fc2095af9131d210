#pragma once

#include <map>

#include "common/core/endpoint.hpp"
#include "common/core/token_bucket.hpp"

namespace larkspur::transport {

// The time for which each subnet may occupy contended handshake slots without finishing.
class HandshakeBudget {
 public:
  void record_failure(const IpAddress& subnet, Duration handshake_duration, TimePoint now);
  bool is_exhausted(const IpAddress& subnet, TimePoint now) const;

 private:
  std::map<IpAddress, TokenBucket> buckets_;  // A token is one second.
  TimePoint cleanup_time_;
};

}  // namespace larkspur::transport
