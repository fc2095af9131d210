#include "common/platform/socket_options.hpp"

#include <algorithm>
#include <utility>

#include "common/platform/process.hpp"
#include "native_socket.hpp"

// mstcpip.h needs winsock2.h first.
#include <mstcpip.h>

namespace larkspur::platform {
namespace {

// Winsock takes a whole write while its buffer has any room, and otherwise nothing. So this is how
// far the backlog can exceed the buffer, in the kernel and again in this process.
constexpr size_t kWriteSize = 64 * 1024;

// The standard library maps none of Winsock's errors to std::errc.
class SocketErrorCategory final : public std::error_category {
 public:
  const char* name() const noexcept override { return "winsock"; }
  std::string message(int code) const override { return std::system_category().message(code); }

  std::error_condition default_error_condition(int code) const noexcept override {
    using enum std::errc;
    constexpr std::pair<int, std::errc> kConditions[] = {
        {WSAEACCES, permission_denied},
        {WSAEADDRINUSE, address_in_use},
        {WSAEADDRNOTAVAIL, address_not_available},
        {WSAEAFNOSUPPORT, address_family_not_supported},
        {WSAECONNABORTED, connection_aborted},
        {WSAECONNREFUSED, connection_refused},
        {WSAECONNRESET, connection_reset},
        {WSAEHOSTUNREACH, host_unreachable},
        {WSAEMFILE, too_many_files_open},
        {WSAENETDOWN, network_down},
        {WSAENETUNREACH, network_unreachable},
        {WSAENOBUFS, no_buffer_space},
        {WSAETIMEDOUT, timed_out},
        {WSAEWOULDBLOCK, operation_would_block}};
    for (const auto& [known_code, condition] : kConditions) {
      if (known_code == code) return condition;
    }
    return {code, *this};
  }
};

TCP_INFO_v0 get_tcp_info(Socket socket) {
  DWORD version = 0;
  TCP_INFO_v0 info{};
  DWORD size = 0;
  WSAIoctl(socket, SIO_TCP_INFO, &version, sizeof(version), &info, sizeof(info), &size, nullptr,
           nullptr);
  return info;
}

}  // namespace

std::error_code convert_socket_error(int error_number) {
  static const SocketErrorCategory kCategory;
  return {error_number, kCategory};
}

Socket create_socket(int family) {
  prepare_process();
  const auto created = static_cast<Socket>(WSASocketW(
      family, SOCK_STREAM, 0, nullptr, 0, WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT));
  if (created < 0) return created;
  u_long is_non_blocking = 1;
  ioctlsocket(created, FIONBIO, &is_non_blocking);
  set_option(created, IPPROTO_TCP, TCP_MAXRT, kAcknowledgementTimeoutSeconds);
  return created;
}

// The new socket has the properties of `listener`.
Socket accept_non_blocking(Socket listener, void* address, size_t address_size) {
  int size = static_cast<int>(address_size);
  return static_cast<Socket>(accept(listener, static_cast<sockaddr*>(address), &size));
}

void close_socket(Socket socket) { closesocket(socket); }

// Otherwise another process could bind the same port, and receive its connections.
void configure_listening_socket(Socket socket) {
  set_option(socket, SOL_SOCKET, SO_EXCLUSIVEADDRUSE, 1);
}

// Windows itself detects a path that drops large packets.
void configure_dialling_socket(Socket /*socket*/, const SocketAddress& /*peer*/) {}

// The timeout for acknowledgements does not apply to keepalives here.
void allow_lost_keepalives(Socket /*socket*/, int /*idle_seconds*/) {}

void leave_keepalive_mode(Socket /*socket*/) {}

// That is the default.
void delay_acknowledgements(Socket /*socket*/) {}

uint32_t count_retransmissions(Socket /*socket*/) { return 0; }

uint32_t get_accept_delay_ms(Socket /*socket*/) { return 0; }

bool is_failed_dial_exceptional() { return true; }

// Windows does not report the unsent bytes, but there are none unless some are in flight or the
// peer's window is closed.
size_t count_unacknowledged_bytes(Socket socket) { return get_tcp_info(socket).BytesInFlight; }

bool is_peer_window_closed(Socket socket) {
  const TCP_INFO_v0 info = get_tcp_info(socket);
  return info.SndWnd < info.Mss;
}

// The send buffer bounds the bytes in flight, so it follows the kernel's estimate of the path's
// bandwidth-delay product.
size_t SendWindow::measure_capacity(Socket socket, bool /*is_bulk*/) {
  ULONG backlog = 0;
  DWORD size = 0;
  WSAIoctl(socket, SIO_IDEAL_SEND_BACKLOG_QUERY, nullptr, 0, &backlog, sizeof(backlog), &size,
           nullptr, nullptr);
  if (backlog > 0 && std::exchange(applied_limit_, backlog) != backlog) {
    set_option(socket, SOL_SOCKET, SO_SNDBUF, static_cast<int>(backlog));
  }
  return kWriteSize;
}

void SendWindow::lower_watermark(Socket /*socket*/) {}

}  // namespace larkspur::platform
