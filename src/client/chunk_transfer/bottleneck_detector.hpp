#pragma once

#include "client/chunk_transfer/stage_times.hpp"

namespace larkspur::chunk_transfer {

// Names what limits the rate of one direction. It does no I/O.
class BottleneckDetector {
 public:
  struct Sample {
    Duration interval;
    Duration timer_delay{};  // By how much the event loop has ended the interval late.
    StageTimes::Occupancy occupancy{};
    bool is_at_rate_limit = false;
    bool is_link_full = false;
    bool waits_for_slot = false;
    bool lacks_connections = false;  // The NAT entries permit no further flow.
    bool lacks_memory = false;       // The machine's memory permits no further chunk.
    bool lacks_input = false;        // More chunks are announced, and none waits for a window.
  };

  void add_sample(const Sample& sample);

  // Returns the one that has prevailed in the last seconds of transfers.
  std::optional<Bottleneck> get_present_bottleneck() const { return find_longest(recent_seconds_); }
  std::optional<Bottleneck> get_overall_bottleneck() const { return find_longest(total_seconds_); }

 private:
  using Seconds = std::array<double, kBottleneckCount>;

  static std::optional<Bottleneck> find_longest(const Seconds& seconds);

  Seconds recent_seconds_{};
  Seconds total_seconds_{};
};

}  // namespace larkspur::chunk_transfer
