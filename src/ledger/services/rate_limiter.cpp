#include "ledger/services/rate_limiter.hpp"

namespace larkspur::ledger {
namespace {

constexpr Duration kWindow = 1min;
constexpr int kMaxRequestsPerSubnet = 20;
constexpr size_t kMaxSubnetCount = 100'000;

}  // namespace

Result<> RateLimiter::admit_request(const IpAddress& address) {
  if (context_.get_parameters().failure_domain == FailureDomain::kNode) return {};
  const TimePoint now = context_.loop.get_time();
  if (now >= window_end_) {
    window_end_ = now + kWindow;
    request_counts_.clear();
  }
  if (request_counts_.size() < kMaxSubnetCount &&
      ++request_counts_[address.get_subnet()] <= kMaxRequestsPerSubnet) {
    return {};
  }
  return make_busy_error(fmt::format("subnet {} exceeds {} registrations per minute",
                                     address.get_subnet().to_text(), kMaxRequestsPerSubnet),
                         window_end_ - now);
}

}  // namespace larkspur::ledger
