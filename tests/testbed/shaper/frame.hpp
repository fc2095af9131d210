#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace testbed {

/// A virtio_net_hdr, whose kernel header is not valid C++, and then an IP packet.
using Frame = std::span<const std::uint8_t>;

inline constexpr std::size_t kVirtioHeaderSize = 10;
inline constexpr std::size_t kSourceOffset = kVirtioHeaderSize + 12;
inline constexpr std::size_t kDestinationOffset = kVirtioHeaderSize + 16;
inline constexpr std::size_t kMaxFrameSize = kVirtioHeaderSize + 65535;

/// The other functions require this of their frames.
bool is_ipv4(Frame frame);
bool is_syn(Frame frame);
std::size_t get_link_index(Frame frame, std::size_t address_offset);
/// Hashes the addresses and the ports.
std::uint64_t compute_flow_id(Frame frame);

/// Generic receive offload: appends the payload of `segment` if it is the next TCP segment after
/// `frame`, with otherwise equal headers. Returns whether it did.
bool append_segment(std::vector<std::uint8_t>& frame, Frame segment);

}  // namespace testbed
