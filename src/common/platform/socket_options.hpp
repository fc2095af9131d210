#pragma once

#include "common/platform/socket.hpp"

// What socket.cpp needs from each system besides the BSD socket calls. Internal to this module.
namespace larkspur::platform {

// The kernel closes a connection whose sent bytes stay unacknowledged for this long.
inline constexpr int kAcknowledgementTimeoutSeconds = 30;

// Both return a non-blocking socket that child processes do not inherit, or a negative value.
Socket create_socket(int family);
Socket accept_non_blocking(Socket listener, void* address, size_t address_size);

// Each is called before the socket is bound.
void configure_listening_socket(Socket socket);
void configure_dialling_socket(Socket socket, const SocketAddress& peer);
// Lets the answer to a handshake or a call carry its acknowledgement.
void delay_acknowledgements(Socket socket);
// Lets a connection survive lost keepalives until leave_keepalive_mode.
void allow_lost_keepalives(Socket socket, int idle_seconds);

// An option only tunes the socket, so a kernel that refuses one is not an error.
void set_option(Socket socket, int level, int name, int value);
// Returns about 20 ms of the rate that a congestion window of `window_size` bytes permits.
size_t compute_unsent_watermark(uint64_t window_size, uint64_t round_trip_us);
// Returns at least that, and up to 100 ms of the rate, or 400 ms with `is_bulk`. The window of a
// new connection says little about its path, so `acknowledged_size` also bounds the result.
size_t compute_unsent_limit(bool is_bulk, uint64_t window_size, uint64_t round_trip_us,
                            uint64_t acknowledged_size);
// Sets the peer of `socket`.
SystemResult<> connect_socket(Socket socket, const SocketAddress& peer);

}  // namespace larkspur::platform
