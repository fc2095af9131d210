#include "forwarder.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <thread>
#include <tuple>

#include "frame.hpp"

namespace testbed {
namespace {

constexpr int kReadBatchSize = 4096;

// Waking for each packet costs more than forwarding it, so packets are handled once per tick.
constexpr std::chrono::microseconds kTick{500};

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
      deliver_packet(std::move(packet));
    } else {
      // The downlink is entered only now, so that it serves packets in order of arrival.
      packet.passed_downlink = true;
      Channel& downlink = links_[get_link_index(packet.frame, kDestinationOffset)].down;
      enqueue_packet(std::move(packet), downlink);
    }
  }
  for (const Delivery& delivery : deliveries_) write_frame(delivery);
  deliveries_.clear();
  delivery_indexes_.clear();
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

// The receiver's TCP runs inside `write`, and costs more for each frame than for its bytes. So the
// segments of a flow that are due in the same tick become one frame, as in a network card.
void Forwarder::deliver_packet(Packet packet) {
  const Clock::time_point due = packet.due - packet.read_delay;
  const auto [entry, is_new] = delivery_indexes_.try_emplace(compute_flow_id(packet.frame));
  if (!is_new && append_segment(deliveries_[entry->second].frame, packet.frame)) {
    Delivery& delivery = deliveries_[entry->second];
    delivery.due = std::min(delivery.due, due);
    ++delivery.packet_count;
  } else {
    entry->second = deliveries_.size();
    deliveries_.push_back({.frame = std::move(packet.frame), .due = due});
  }
}

void Forwarder::write_frame(const Delivery& delivery) {
  const bool is_late = Clock::now() - delivery.due > kLatenessLimit;
  const bool is_written = ::write(descriptor_, delivery.frame.data(), delivery.frame.size()) > 0;
  packet_count_ += delivery.packet_count;
  if (is_late || !is_written) {
    late_packet_count_ += delivery.packet_count;
  }
}

}  // namespace testbed
