#include "forwarder.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <thread>
#include <tuple>

namespace testbed {
namespace {

// A frame is a virtio_net_hdr, whose kernel header is not valid C++, and then an IP packet.
constexpr std::size_t kVirtioHeaderSize = 10;
constexpr std::size_t kIpHeaderSize = 20;
constexpr std::size_t kProtocolOffset = kVirtioHeaderSize + 9;
constexpr std::size_t kSourceOffset = kVirtioHeaderSize + 12;
constexpr std::size_t kDestinationOffset = kVirtioHeaderSize + 16;
constexpr std::size_t kTcpFlagsOffset = kVirtioHeaderSize + kIpHeaderSize + 13;
constexpr std::size_t kMaxFrameSize = kVirtioHeaderSize + 65535;
constexpr int kReadBatchSize = 4096;

// Waking for each packet costs more than forwarding it, so packets are handled once per tick.
constexpr std::chrono::microseconds kTick{500};

using Frame = std::span<const std::uint8_t>;

bool is_ipv4(Frame frame) {
  return frame.size() >= kVirtioHeaderSize + kIpHeaderSize && frame[kVirtioHeaderSize] >> 4 == 4;
}

bool is_syn(Frame frame) {
  return frame[kProtocolOffset] == IPPROTO_TCP && frame.size() > kTcpFlagsOffset &&
         (frame[kTcpFlagsOffset] & (TH_SYN | TH_ACK)) == TH_SYN;
}

std::size_t get_link_index(Frame frame, std::size_t address_offset) {
  return (std::size_t{frame[address_offset + 2]} << 8) | frame[address_offset + 3];
}

// Hashes the addresses and the ports.
std::uint64_t compute_flow_id(Frame frame) {
  const Frame bytes =
      frame.subspan(kSourceOffset, std::min<std::size_t>(12, frame.size() - kSourceOffset));
  return std::hash<std::string>()({bytes.begin(), bytes.end()});
}

int open_queue(const std::string& device_name) {
  ifreq request{};
  device_name.copy(std::data(request.ifr_name), IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE | IFF_VNET_HDR;
  const int descriptor = ::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  // No segmentation offload: loss and queueing must apply to packets of the size of the MTU.
  if (descriptor < 0 || ::ioctl(descriptor, TUNSETIFF, &request) != 0 ||
      ::ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot attach to " + device_name);
  }
  return descriptor;
}

}  // namespace

Forwarder::Forwarder(const std::string& device_name, std::span<Link> links)
    : descriptor_(open_queue(device_name)), links_(links), read_buffer_(kMaxFrameSize) {}

Forwarder::~Forwarder() { ::close(descriptor_); }

void Forwarder::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const auto next_tick = Clock::now() + kTick;
    read_packets();
    forward_due_packets();
    std::erase_if(fair_channels_, [this](Channel* channel) {
      serve_fair_queue(*channel, Clock::now());
      return !channel->has_fair_packet();
    });
    std::this_thread::sleep_until(next_tick);
  }
}

bool Forwarder::is_due_later(const Packet& left, const Packet& right) {
  return std::tie(left.due, left.sequence) > std::tie(right.due, right.sequence);
}

void Forwarder::read_packets() {
  for (int count = 0; count < kReadBatchSize; ++count) {
    const auto now = Clock::now();
    const auto size = ::read(descriptor_, read_buffer_.data(), read_buffer_.size());
    if (size < 0) {
      last_empty_read_ = now;
      return;
    }
    const Frame frame(read_buffer_.data(), static_cast<std::size_t>(size));
    if (is_ipv4(frame)) {
      enqueue_packet({.due = now,
                      .sequence = next_sequence_++,
                      .read_delay = now - last_empty_read_,
                      .frame = {frame.begin(), frame.end()}},
                     links_[get_link_index(frame, kSourceOffset)].up);
    }
  }
}

void Forwarder::forward_due_packets() {
  const auto now = Clock::now();
  while (!heap_.empty() && heap_.front().due <= now) {
    std::ranges::pop_heap(heap_, is_due_later);
    Packet packet = std::move(heap_.back());
    heap_.pop_back();
    if (packet.passed_downlink) {
      deliver_packet(packet);
    } else {
      // The downlink is entered only now, so that it serves packets in order of arrival.
      packet.passed_downlink = true;
      Channel& downlink = links_[get_link_index(packet.frame, kDestinationOffset)].down;
      enqueue_packet(std::move(packet), downlink);
    }
  }
}

void Forwarder::enqueue_packet(Packet packet, Channel& channel) {
  if (!channel.has_fair_queueing()) {
    transmit_packet(std::move(packet), channel);
    return;
  }
  serve_fair_queue(channel, packet.due);
  const std::size_t size = packet.frame.size() - kVirtioHeaderSize;
  const std::uint64_t flow_id = compute_flow_id(packet.frame);
  channel.add_fair_packet(std::move(packet), size, flow_id);
  fair_channels_.insert(&channel);
}

void Forwarder::serve_fair_queue(Channel& channel, Clock::time_point now) {
  while (auto packet = channel.take_fair_packet(now)) {
    packet->sequence = next_sequence_++;
    transmit_packet(*std::move(packet), channel);
  }
}

void Forwarder::transmit_packet(Packet packet, Channel& channel) {
  const auto departure = channel.schedule_packet(
      packet.due, packet.frame.size() - kVirtioHeaderSize, is_syn(packet.frame));
  if (departure) {
    packet.due = *departure;
    heap_.push_back(std::move(packet));
    std::ranges::push_heap(heap_, is_due_later);
  }
}

void Forwarder::deliver_packet(const Packet& packet) {
  const bool is_late = packet.read_delay + (Clock::now() - packet.due) > kLatenessLimit;
  const bool is_written = ::write(descriptor_, packet.frame.data(), packet.frame.size()) > 0;
  ++packet_count_;
  if (is_late || !is_written) {
    ++late_packet_count_;
  }
}

}  // namespace testbed
