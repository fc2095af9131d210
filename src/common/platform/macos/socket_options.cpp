#include "common/platform/socket_options.hpp"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "native_socket.hpp"

namespace larkspur::platform {
namespace {

// The unsent bytes are only estimated, and a capacity of zero on a writable socket would spin.
constexpr int64_t kMinCapacity = 4096;

Socket set_descriptor_flags(Socket socket) {
  if (socket < 0) return socket;
  fcntl(socket, F_SETFL, O_NONBLOCK);
  fcntl(socket, F_SETFD, FD_CLOEXEC);
  return socket;
}

tcp_connection_info get_tcp_info(Socket socket) {
  tcp_connection_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_CONNECTION_INFO, &info, &size);
  return info;
}

}  // namespace

Socket create_socket(int family) {
  const Socket created = set_descriptor_flags(socket(family, SOCK_STREAM, 0));
  if (created < 0) return created;
  set_option(created, IPPROTO_TCP, TCP_RXT_CONNDROPTIME, kAcknowledgementTimeoutSeconds);
  return created;
}

Socket accept_non_blocking(Socket listener, void* address, size_t address_size) {
  socklen_t size = address_size;
  return set_descriptor_flags(accept(listener, static_cast<sockaddr*>(address), &size));
}

// macOS itself detects a path that drops large packets.
void configure_dialling_socket(Socket /*socket*/, const SocketAddress& /*peer*/) {}

// The timeout for acknowledgements does not apply to keepalives here.
void allow_lost_keepalives(Socket /*socket*/, int /*idle_seconds*/) {}

void leave_keepalive_mode(Socket /*socket*/) {}

// That is the default.
void delay_acknowledgements(Socket /*socket*/) {}

uint32_t count_retransmissions(Socket /*socket*/) { return 0; }

uint32_t get_accept_delay_ms(Socket /*socket*/) { return 0; }

size_t count_unacknowledged_bytes(Socket socket) {
  int byte_count = 0;
  socklen_t size = sizeof(byte_count);
  getsockopt(socket, SOL_SOCKET, SO_NWRITE, &byte_count, &size);
  return byte_count;
}

bool is_peer_window_closed(Socket socket) {
  const tcp_connection_info info = get_tcp_info(socket);
  return info.tcpi_snd_wnd < info.tcpi_maxseg;
}

size_t SendWindow::measure_capacity(Socket socket, bool is_bulk) {
  const tcp_connection_info info = get_tcp_info(socket);
  const size_t limit =
      compute_unsent_limit(is_bulk, info.tcpi_snd_cwnd, uint64_t{info.tcpi_srtt} * 1000, 0);
  if (std::exchange(applied_limit_, limit) != limit) {
    set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(limit));
  }
  const uint32_t in_flight_size =
      std::min({info.tcpi_snd_sbbytes, info.tcpi_snd_cwnd, info.tcpi_snd_wnd});
  const int64_t unsent_size = info.tcpi_snd_sbbytes - in_flight_size;
  return std::max(static_cast<int64_t>(limit) - unsent_size, kMinCapacity);
}

void SendWindow::lower_watermark(Socket /*socket*/) {}

}  // namespace larkspur::platform
