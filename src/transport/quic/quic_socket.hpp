#pragma once

#include <netinet/in.h>

#include <deque>
#include <unordered_map>

#include "transport/payload_channel.hpp"

namespace larkspur::transport {

class QuicChannel;

// With IPv4 this is the packet size of the TCP connections.
inline constexpr size_t kDatagramSize = 1372;
// A connection id is the id of the receiving channel, and then four random bytes.
inline constexpr size_t kConnectionIdSize = 12;
// Packets and timers are handled at most once in this interval, unless a batch is full.
inline constexpr Duration kQuicTickInterval = 4ms;

sockaddr_in to_socket_address(const Endpoint& endpoint);

// The UDP socket of all QUIC channels of one transport. Supports only Linux and IPv4.
class QuicSocket final : public PayloadChannelFactory {
 public:
  QuicSocket(AsioLoop& loop, int descriptor);

  std::unique_ptr<PayloadChannel> create_channel(PayloadChannel::Options options) override;
  void remove_channel(uint64_t channel_id) { channels_.erase(channel_id); }

  AsioLoop& get_loop() const { return loop_; }
  // Each datagram of `bytes` but the last has kDatagramSize bytes. A failure is packet loss.
  void send_datagrams(const sockaddr_in& peer, std::span<uint8_t> bytes);

 private:
  static constexpr size_t kBatchSize = 64;

  void receive_batch();
  void dispatch_datagram(const sockaddr_in& peer, std::string_view datagram);

  AsioLoop& loop_;
  WatchedSocket socket_;
  Timer receive_timer_;
  std::unordered_map<uint64_t, QuicChannel*> channels_;
  // A dialler's first packet can overtake the end of its TLS handshake.
  std::deque<std::pair<sockaddr_in, std::string>> early_datagrams_;
  std::array<std::array<char, kDatagramSize>, kBatchSize> buffers_{};
};

}  // namespace larkspur::transport
