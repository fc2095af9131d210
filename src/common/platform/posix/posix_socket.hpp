#pragma once

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>

#include "common/platform/socket.hpp"

// The part of native_socket.hpp that Linux and macOS share.
namespace larkspur::platform {

inline constexpr std::errc kDialInProgress = std::errc::operation_in_progress;
inline constexpr int kSendFlags = MSG_NOSIGNAL;

inline std::error_code convert_socket_error(int error_number) {
  return {error_number, std::generic_category()};
}
inline std::error_code get_last_socket_error() { return convert_socket_error(errno); }
inline std::string describe_lookup_error(int status) { return gai_strerror(status); }

// Returns the events that occurred: none after the timeout, and POLLERR if the call itself fails.
inline int poll_socket(Socket socket, short events, int timeout_ms) {
  pollfd request{.fd = socket, .events = events};
  return poll(&request, 1, timeout_ms) < 0 ? POLLERR : request.revents;
}

}  // namespace larkspur::platform
