#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <random>

namespace testbed {

using Clock = std::chrono::steady_clock;

/// One direction of an access link. The default adds no delay and loses nothing.
struct ChannelSettings {
  double bits_per_second = 0;  ///< 0 means unlimited.
  std::chrono::microseconds latency{};
  std::chrono::microseconds jitter{};
  std::chrono::microseconds queue_limit{};
  double loss_probability = 0;
};

struct ChannelCounters {
  std::uint64_t bytes = 0;
  std::uint64_t lost_packets = 0;
  std::uint64_t overflow_packets = 0;
  std::uint64_t syn_packets = 0;
};

/// A tail-drop queue, a transmitter and a delay line that never reorders. Thread-safe.
class Channel {
 public:
  void configure(const ChannelSettings& settings, std::uint32_t seed);

  /// Returns when a packet that enters at `arrival` leaves, or nothing if it is dropped.
  std::optional<Clock::time_point> schedule_packet(Clock::time_point arrival, std::size_t size,
                                                   bool is_syn);

  ChannelCounters get_counters() const;

 private:
  mutable std::mutex mutex_;
  ChannelSettings settings_;
  ChannelCounters counters_;
  std::minstd_rand random_;
  Clock::time_point transmitter_idle_;
  Clock::time_point last_departure_;
};

struct Link {
  Channel up;
  Channel down;
};

}  // namespace testbed
