#pragma once

#include <winsock2.h>
#include <ws2tcpip.h>

#include "common/platform/socket.hpp"

// Winsock's names for what socket.cpp uses.
namespace larkspur::platform {

inline constexpr std::errc kDialInProgress = std::errc::operation_would_block;
inline constexpr int kSendFlags = 0;
// WSAPoll always reports POLLHUP, and rejects a request for it.
inline constexpr short kPeerClosedEvent = 0;
inline constexpr int kCorkFlag = 0;
inline constexpr int kKeepaliveIdleOption = 3;  // TCP_KEEPIDLE, which older headers lack.

std::error_code convert_socket_error(int error_number);
inline std::error_code get_last_socket_error() { return convert_socket_error(WSAGetLastError()); }
inline std::string describe_lookup_error(int status) {
  return std::system_category().message(status);
}

// Returns the events that occurred: none after the timeout, and POLLERR if the call itself fails.
inline int poll_socket(Socket socket, short events, int timeout_ms) {
  WSAPOLLFD request{.fd = static_cast<SOCKET>(socket), .events = events};
  return WSAPoll(&request, 1, timeout_ms) < 0 ? POLLERR : request.revents;
}

}  // namespace larkspur::platform
