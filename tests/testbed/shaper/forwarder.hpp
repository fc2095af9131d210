#pragma once

#include <atomic>
#include <cstdint>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <unordered_map>
#include <vector>

#include "link.hpp"

namespace testbed {

/// The links of one /16 network, indexed by the last two bytes of the address.
inline constexpr std::size_t kLinkCount = 65536;

/// A packet is late if the shaper itself may have delayed it by more than this.
inline constexpr std::chrono::milliseconds kLatenessLimit{20};

/// Reads packets from one TUN queue, passes them through the sender's uplink and the receiver's
/// downlink, and writes them back. One thread calls `run`; any thread may read the counters.
class Forwarder {
 public:
  /// Throws std::system_error if it cannot attach to `device_name`.
  Forwarder(const std::string& device_name, std::span<Link> links);
  ~Forwarder();
  Forwarder(const Forwarder&) = delete;
  Forwarder(Forwarder&&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;
  Forwarder& operator=(Forwarder&&) = delete;

  void run(const std::stop_token& stop);

  [[nodiscard]] std::uint64_t get_packet_count() const { return packet_count_; }
  [[nodiscard]] std::uint64_t get_late_packet_count() const { return late_packet_count_; }

 private:
  struct Delivery {
    std::vector<std::uint8_t> frame;
    Clock::time_point due;  ///< Of its earliest packet, had the shaper read that without delay.
    std::uint64_t packet_count = 1;
  };

  static bool is_due_later(const Packet& left, const Packet& right);
  void read_packets();
  void forward_due_packets();
  void enqueue_packet(Packet packet, Channel& channel);
  void serve_fair_queue(Channel& channel, Clock::time_point now);
  void transmit_packet(Packet packet, Channel& channel);
  void deliver_packet(Packet packet);
  void write_frame(const Delivery& delivery);

  int descriptor_;
  std::span<Link> links_;
  std::vector<Packet> heap_;
  std::set<Channel*> fair_channels_;  ///< Those in which a packet of this thread may wait.
  std::vector<Delivery> deliveries_;
  std::unordered_map<std::uint64_t, std::size_t> delivery_indexes_;  ///< The last, by flow id.
  std::vector<std::uint8_t> read_buffer_;
  std::uint64_t next_sequence_ = 0;
  Clock::time_point last_empty_read_ = Clock::now();
  std::atomic<std::uint64_t> packet_count_ = 0;
  std::atomic<std::uint64_t> late_packet_count_ = 0;
};

}  // namespace testbed
