#include "common/rpc/peer_health.hpp"

namespace larkspur {

void PeerHealth::record_success() {
  failure_count_ = 0;
  failure_backoff_.reset();
  busy_backoff_.reset();
  retry_time_ = {};
}

void PeerHealth::record_success(Duration rtt, TimePoint now) {
  record_success();
  rtt_.add_sample(rtt, now);
}

void PeerHealth::record_error(const Error& error, TimePoint now) {
  switch (classify_error(error)) {
    case ErrorClass::kLocal:
      return;
    case ErrorClass::kRejected:
    case ErrorClass::kUnsupported:
      return record_success();
    case ErrorClass::kBusy:
      if (failure_count_ > 0) record_success();
      if (is_backing_off(now)) return;
      retry_time_ = now + std::clamp(error.retry_delay, busy_backoff_.take_delay(), kMaxBusyDelay);
      return;
    case ErrorClass::kUnreachable:
    case ErrorClass::kSlow:
    case ErrorClass::kFaulty:
      if (failure_count_ > 0 && is_backing_off(now)) return;
      ++failure_count_;
      retry_time_ = now + failure_backoff_.take_delay();
  }
}

}  // namespace larkspur
