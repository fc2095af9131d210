#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

namespace testbed {

using Clock = std::chrono::steady_clock;

/// One direction of an access link. The default adds no delay and loses nothing.
struct ChannelSettings {
  double bits_per_second = 0;  ///< 0 means unlimited.
  std::chrono::microseconds latency{};
  std::chrono::microseconds jitter{};
  std::chrono::microseconds queue_limit{};
  double loss_probability = 0;
  bool has_fair_queueing = false;
};

struct ChannelCounters {
  std::uint64_t bytes = 0;
  std::uint64_t lost_packets = 0;
  std::uint64_t overflow_packets = 0;
  std::uint64_t syn_packets = 0;
};

struct Packet {
  Clock::time_point due;
  std::uint64_t sequence = 0;
  Clock::duration read_delay{};  ///< An upper bound on its time in the kernel's queue.
  bool passed_downlink = false;
  std::vector<std::uint8_t> frame;
};

/// A tail-drop or fair queue, a transmitter and a delay line that never reorders. Thread-safe.
class Channel {
 public:
  void configure(const ChannelSettings& settings, std::uint32_t seed);

  /// Returns when a packet that enters at `arrival` leaves, or nothing if it is dropped.
  std::optional<Clock::time_point> schedule_packet(Clock::time_point arrival, std::size_t size,
                                                   bool is_syn);

  bool has_fair_queueing() const { return has_fair_queueing_; }
  /// Self-clocked fair queueing. A full queue drops the last packet of its longest flow.
  void add_fair_packet(Packet packet, std::size_t size, std::uint64_t flow_id);
  /// Returns the packet for `schedule_packet` if the transmitter has become idle by `now`.
  std::optional<Packet> take_fair_packet(Clock::time_point now);
  bool has_fair_packet() const;

  ChannelCounters get_counters() const;

 private:
  struct QueuedPacket {
    Packet packet;
    std::size_t size;
    std::uint64_t flow_id;
  };

  std::atomic<bool> has_fair_queueing_ = false;
  mutable std::mutex mutex_;
  ChannelSettings settings_;
  ChannelCounters counters_;
  std::minstd_rand random_;
  Clock::time_point transmitter_idle_;
  Clock::time_point last_departure_;
  std::multimap<std::uint64_t, QueuedPacket> fair_queue_;  ///< By finish tag, in bytes.
  std::map<std::uint64_t, std::uint64_t> last_tags_;       ///< Of the queued flows.
  std::uint64_t served_tag_ = 0;
  std::size_t queued_bytes_ = 0;
};

struct Link {
  Channel up;
  Channel down;
};

}  // namespace testbed
