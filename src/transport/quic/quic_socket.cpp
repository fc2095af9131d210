#include "quic_socket.hpp"

#include <netinet/udp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "quic_channel.hpp"

namespace larkspur::transport {
namespace {

constexpr size_t kMaxEarlyDatagramCount = 16;
constexpr int kSocketBufferSize = 4 * kMiB;

}  // namespace

sockaddr_in to_socket_address(const Endpoint& endpoint) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
  std::memcpy(&address.sin_addr, &endpoint.address.bytes[12], sizeof(address.sin_addr));
  return address;
}

Result<std::unique_ptr<PayloadChannelFactory>> open_quic_socket(AsioLoop& loop,
                                                                const Endpoint& local_endpoint) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const sockaddr_in address = to_socket_address(local_endpoint);
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    const auto error = make_system_error(errno, "cannot bind UDP " + local_endpoint.to_text());
    close(descriptor);
    return error;
  }
  for (const int name : {SO_RCVBUF, SO_SNDBUF})
    setsockopt(descriptor, SOL_SOCKET, name, &kSocketBufferSize, sizeof(kSocketBufferSize));
  const int segment_size = kDatagramSize;
  setsockopt(descriptor, SOL_UDP, UDP_SEGMENT, &segment_size, sizeof(segment_size));
  return std::make_unique<QuicSocket>(loop, descriptor);
}

QuicSocket::QuicSocket(AsioLoop& loop, int descriptor)
    : loop_(loop),
      socket_(
          loop, descriptor, [this] { receive_batch(); }, nullptr),
      receive_timer_(loop) {
  socket_.watch_readable();
}

std::unique_ptr<PayloadChannel> QuicSocket::create_channel(PayloadChannel::Options options) {
  auto channel = std::make_unique<QuicChannel>(*this, std::move(options));
  channels_[channel->get_id()] = channel.get();
  for (const auto& [peer, datagram] : std::exchange(early_datagrams_, {}))
    dispatch_datagram(peer, datagram);
  return channel;
}

void QuicSocket::send_datagrams(const sockaddr_in& peer, std::span<uint8_t> bytes) {
  sendto(socket_.get_descriptor(), bytes.data(), bytes.size(), 0,
         reinterpret_cast<const sockaddr*>(&peer), sizeof(peer));
}

void QuicSocket::receive_batch() {
  std::array<mmsghdr, kBatchSize> messages{};
  std::array<iovec, kBatchSize> vectors{};
  std::array<sockaddr_in, kBatchSize> peers{};
  for (size_t index = 0; index < kBatchSize; ++index) {
    vectors[index] = {buffers_[index].data(), kDatagramSize};
    messages[index].msg_hdr = {.msg_name = &peers[index],
                               .msg_namelen = sizeof(sockaddr_in),
                               .msg_iov = &vectors[index],
                               .msg_iovlen = 1};
  }
  const int count = recvmmsg(socket_.get_descriptor(), messages.data(), kBatchSize, 0, nullptr);
  if (count <= 0) return socket_.watch_readable();
  for (int index = 0; index < count; ++index)
    dispatch_datagram(peers[index], {buffers_[index].data(), messages[index].msg_len});
  const Duration tick_delay =
      kQuicTickInterval - loop_.get_time().time_since_epoch() % kQuicTickInterval;
  receive_timer_.schedule(count == kBatchSize ? 1us : tick_delay, [this] { receive_batch(); });
}

void QuicSocket::dispatch_datagram(const sockaddr_in& peer, std::string_view datagram) {
  ngtcp2_version_cid header{};
  if (datagram.empty() ||
      ngtcp2_pkt_decode_version_cid(&header, get_unsigned_data(datagram), datagram.size(),
                                    kConnectionIdSize) != 0 ||
      header.dcidlen != kConnectionIdSize) {
    return;
  }
  const auto entry =
      channels_.find(decode_big_endian<uint64_t>(reinterpret_cast<const char*>(header.dcid)));
  if (entry != channels_.end()) return entry->second->receive_datagram(peer, datagram, header);
  if (header.version == 0) return;
  if (early_datagrams_.size() == kMaxEarlyDatagramCount) early_datagrams_.pop_front();
  early_datagrams_.emplace_back(peer, datagram);
}

}  // namespace larkspur::transport
