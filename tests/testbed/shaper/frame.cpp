#include "frame.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <bit>
#include <string>

namespace testbed {
namespace {

constexpr std::uint8_t kNeedsChecksumFlag = 1;
constexpr std::uint8_t kGsoTypeTcp = 1;
constexpr std::size_t kGsoTypeOffset = 1;
constexpr std::size_t kGsoSizeOffset = 4;
constexpr std::uint8_t kIpVersionAndLength = 0x45;
constexpr std::size_t kIpLengthOffset = kVirtioHeaderSize + 2;
constexpr std::size_t kProtocolOffset = kVirtioHeaderSize + 9;
constexpr std::size_t kIpChecksumOffset = kVirtioHeaderSize + 10;
constexpr std::size_t kTcpOffset = kVirtioHeaderSize + 20;
constexpr std::size_t kSequenceOffset = kTcpOffset + 4;
constexpr std::size_t kAcknowledgmentOffset = kTcpOffset + 8;
constexpr std::size_t kTcpLengthOffset = kTcpOffset + 12;
constexpr std::size_t kTcpFlagsOffset = kTcpOffset + 13;
constexpr std::size_t kTcpChecksumOffset = kTcpOffset + 16;
constexpr std::size_t kTcpOptionsOffset = kTcpOffset + 20;

static_assert(std::endian::native == std::endian::little, "gso_size is in the host's byte order");

std::uint32_t read_big_endian(Frame bytes) {
  std::uint32_t value = 0;
  for (const std::uint8_t byte : bytes) value = (value << 8) | byte;
  return value;
}

void write_big_endian(std::vector<std::uint8_t>& frame, std::size_t offset, std::size_t value) {
  frame[offset] = static_cast<std::uint8_t>(value >> 8);
  frame[offset + 1] = static_cast<std::uint8_t>(value);
}

// Is empty unless `frame` is a TCP segment whose checksum the kernel does not verify.
Frame get_tcp_payload(Frame frame) {
  if (frame.size() <= kTcpOptionsOffset || frame[0] != kNeedsChecksumFlag ||
      frame[kVirtioHeaderSize] != kIpVersionAndLength || frame[kProtocolOffset] != IPPROTO_TCP) {
    return {};
  }
  const std::size_t word_count = frame[kTcpLengthOffset] >> 4;
  return frame.subspan(std::min(frame.size(), kTcpOffset + (4 * word_count)));
}

void update_ip_header(std::vector<std::uint8_t>& frame) {
  write_big_endian(frame, kIpLengthOffset, frame.size() - kVirtioHeaderSize);
  write_big_endian(frame, kIpChecksumOffset, 0);
  std::uint32_t sum = 0;
  for (std::size_t offset = kVirtioHeaderSize; offset < kTcpOffset; offset += 2)
    sum += read_big_endian(Frame(frame).subspan(offset, 2));
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  write_big_endian(frame, kIpChecksumOffset, ~sum);
}

}  // namespace

bool is_ipv4(Frame frame) {
  return frame.size() >= kTcpOffset && frame[kVirtioHeaderSize] >> 4 == 4;
}

bool is_syn(Frame frame) {
  return frame[kProtocolOffset] == IPPROTO_TCP && frame.size() > kTcpFlagsOffset &&
         (frame[kTcpFlagsOffset] & (TH_SYN | TH_ACK)) == TH_SYN;
}

std::size_t get_link_index(Frame frame, std::size_t address_offset) {
  return read_big_endian(frame.subspan(address_offset + 2, 2));
}

std::uint64_t compute_flow_id(Frame frame) {
  const Frame bytes =
      frame.subspan(kSourceOffset, std::min<std::size_t>(12, frame.size() - kSourceOffset));
  return std::hash<std::string>()({bytes.begin(), bytes.end()});
}

bool append_segment(std::vector<std::uint8_t>& frame, Frame segment) {
  const Frame head = frame;
  const Frame payload = get_tcp_payload(segment);
  const std::size_t old_size = get_tcp_payload(head).size();
  const std::size_t header_size = head.size() - old_size;
  const std::size_t gso_size = head[kGsoTypeOffset] == kGsoTypeTcp
                                   ? head[kGsoSizeOffset] | (head[kGsoSizeOffset + 1] << 8)
                                   : old_size;
  if (payload.empty() || payload.size() > gso_size || old_size % gso_size != 0 ||
      segment.size() - payload.size() != header_size ||
      head.size() + payload.size() > kMaxFrameSize) {
    return false;
  }
  const auto has_equal_bytes = [&](std::size_t begin, std::size_t end) {
    return std::ranges::equal(head.subspan(begin, end - begin),
                              segment.subspan(begin, end - begin));
  };
  const auto read_sequence = [](Frame bytes) {
    return read_big_endian(bytes.subspan(kSequenceOffset, 4));
  };
  if (head[kTcpFlagsOffset] != TH_ACK || (segment[kTcpFlagsOffset] & ~TH_PUSH) != TH_ACK ||
      read_sequence(segment) - read_sequence(head) != old_size ||
      !has_equal_bytes(kVirtioHeaderSize, kIpLengthOffset) ||
      !has_equal_bytes(kSourceOffset, kSequenceOffset) ||
      !has_equal_bytes(kAcknowledgmentOffset, kTcpFlagsOffset) ||
      !has_equal_bytes(kTcpFlagsOffset + 1, kTcpChecksumOffset) ||
      !has_equal_bytes(kTcpOptionsOffset, header_size)) {
    return false;
  }
  frame.insert(frame.end(), payload.begin(), payload.end());
  frame[kTcpFlagsOffset] = segment[kTcpFlagsOffset];
  frame[kGsoTypeOffset] = kGsoTypeTcp;
  write_big_endian(frame, kGsoSizeOffset, std::byteswap(static_cast<std::uint16_t>(gso_size)));
  update_ip_header(frame);
  return true;
}

}  // namespace testbed
