#include "common/platform/socket_options.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "common/platform/server_process.hpp"
#include "native_socket.hpp"

namespace larkspur::platform {
namespace {

constexpr std::string_view kAlgorithm = "bbr";
constexpr int kEthernetMtu = 1500;
// Fits PPPoE, WireGuard and IPsec, and costs 0.25% of the link compared with kEthernetMtu.
constexpr int kMaxPacketSize = 1400;

// Returns 0 if there is no route. Connecting a UDP socket sends no packet.
int get_route_mtu(const SocketAddress& peer) {
  const bool is_v4 = is_v4_address(peer.address);
  const Socket probe = socket(is_v4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (probe < 0) return 0;
  int mtu = 0;
  socklen_t size = sizeof(mtu);
  if (connect_socket(probe, peer)) {
    getsockopt(probe, is_v4 ? SOL_IP : SOL_IPV6, is_v4 ? IP_MTU : IPV6_MTU, &mtu, &size);
  }
  close(probe);
  return mtu;
}

// A tunnel on the path may drop full-size packets silently, and by default Linux never detects that
// (RFC 2923). The handshake announces this limit, so it holds in both directions. A route with
// larger frames is loopback or a network that an administrator has tuned.
void limit_segment_size(Socket socket, const SocketAddress& peer) {
  if (get_route_mtu(peer) > kEthernetMtu) return;
  const int header_size = is_v4_address(peer.address) ? 40 : 60;
  set_option(socket, IPPROTO_TCP, TCP_MAXSEG, kMaxPacketSize - header_size);
}

// The fields that the kernel lacks are zero, except the peer's window, which Linux reports
// since 5.4.
tcp_info get_tcp_info(Socket socket) {
  tcp_info info{};
  info.tcpi_snd_wnd = UINT32_MAX;
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

void set_unsent_watermark(Socket socket, size_t size, size_t& current_size) {
  if (std::exchange(current_size, size) != size)
    set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(size));
}

}  // namespace

Socket create_socket(int family) {
  const Socket created = socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (created < 0) return created;
  leave_keepalive_mode(created);
  // BBR keeps its rate on lossy links. A kernel that does not permit it keeps its default.
  setsockopt(created, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  return created;
}

// TCP_USER_TIMEOUT replaces the count of keepalives, and runs from the last received packet. Its
// usual value would therefore reset the connection after one lost probe.
void allow_lost_keepalives(Socket socket, int idle_seconds) {
  constexpr int kProbeIntervalSeconds = 10;
  constexpr int kProbeCount = 6;
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kProbeIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
             (idle_seconds + (kProbeCount * kProbeIntervalSeconds)) * 1000);
}

void leave_keepalive_mode(Socket socket) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kAcknowledgementTimeoutSeconds * 1000);
}

bool has_bbr() {
  const Socket probe = create_socket(AF_INET);
  std::array<char, 16> name{};
  socklen_t size = name.size() - 1;
  const bool is_known = getsockopt(probe, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) == 0;
  if (probe >= 0) close(probe);
  return !is_known || name.data() == kAlgorithm;
}

Socket accept_non_blocking(Socket listener, void* address, size_t address_size) {
  socklen_t size = address_size;
  return accept4(listener, static_cast<sockaddr*>(address), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
}

void configure_dialling_socket(Socket socket, const SocketAddress& peer) {
  // Lets connect() choose the port of a source address, so that one port serves many destinations.
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  // A hole punch can bind this socket's port only if all sockets on that port have the option.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  limit_segment_size(socket, peer);
}

// The kernel returns to immediate acknowledgements when a transfer or a pause needs them.
void delay_acknowledgements(Socket socket) { set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0); }

size_t count_unacknowledged_bytes(Socket socket) {
  int byte_count = 0;
  ioctl(socket, SIOCOUTQ, &byte_count);
  return byte_count;
}

bool is_peer_window_closed(Socket socket) {
  const tcp_info info = get_tcp_info(socket);
  return info.tcpi_snd_wnd < info.tcpi_snd_mss;
}

uint32_t count_retransmissions(Socket socket) {
  // The first timeout is 1 s, so on a longer path every SYN is sent again although none was lost.
  constexpr uint32_t kMaxRoundTripMicroseconds = 800'000;
  const tcp_info info = get_tcp_info(socket);
  return info.tcpi_rtt < kMaxRoundTripMicroseconds ? info.tcpi_total_retrans : 0;
}

uint32_t get_accept_delay_ms(Socket socket) {
  // Until the first send, this counts from the end of the TCP handshake.
  return get_tcp_info(socket).tcpi_last_data_sent;
}

size_t SendWindow::measure_capacity(Socket socket, bool is_bulk) {
  const tcp_info info = get_tcp_info(socket);
  const uint64_t window_size = uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss;
  const size_t limit =
      compute_unsent_limit(is_bulk, window_size, info.tcpi_rtt, info.tcpi_bytes_acked);
  low_watermark_ = compute_unsent_watermark(window_size, info.tcpi_rtt);
  // Linux also refuses a write beyond the watermark. The margin is for the framing.
  set_unsent_watermark(socket, limit > low_watermark_ ? 2 * limit : limit, applied_limit_);
  int64_t capacity = static_cast<int64_t>(limit) - info.tcpi_notsent_bytes;

  // What the kernel would not take would have to be buffered in this process. Emulators such as
  // qemu-user leave these counters at zero.
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof(memory);
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  if (const int64_t buffer_size = memory[SK_MEMINFO_SNDBUF]; buffer_size > 0) {
    capacity = std::min(capacity, (buffer_size - memory[SK_MEMINFO_WMEM_QUEUED]) * 7 / 8);
  }
  return std::max<int64_t>(capacity, 0);
}

void SendWindow::lower_watermark(Socket socket) {
  set_unsent_watermark(socket, low_watermark_, applied_limit_);
}

}  // namespace larkspur::platform
