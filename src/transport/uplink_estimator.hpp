#pragma once

#include <cstdint>
#include <optional>

#include "core/time.hpp"

namespace larkspur::transport {

// The kernel's totals for one TCP connection.
struct DeliveryCounters {
  uint64_t sent_bytes = 0;  // Retransmissions included.
  uint64_t retransmitted_bytes = 0;
  uint64_t acknowledged_bytes = 0;
};

// Finds the rate at which this host's uplink stops dropping packets.
//
// TCP alone does not: each connection keeps at least four packets in flight, so twenty of them
// overflow the queue of a slow link, and heartbeats and handshakes are lost with the payloads.
// Heavy loss on several connections at once is taken to be the uplink's; one lossy peer limits
// nothing.
class UplinkEstimator {
 public:
  // What the estimator remembers about one connection.
  struct Flow {
    DeliveryCounters counters;
    std::optional<TimePoint> lossy_interval_start;
  };

  // Returns whether get_rate() may have changed.
  bool record_counters(Flow& flow, const DeliveryCounters& counters, TimePoint now);
  // In bytes per second. Absent while there is no sign of congestion.
  std::optional<uint64_t> get_rate() const { return rate_; }

 private:
  void update_rate(Duration elapsed);

  std::optional<uint64_t> rate_;
  TimePoint interval_start_;
  DeliveryCounters interval_totals_;
  int lossy_flow_count_ = 0;
  int congested_interval_count_ = 0;
  int clear_interval_count_ = 0;
};

}  // namespace larkspur::transport
