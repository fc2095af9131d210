#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/platform/system_result.hpp"

// Non-blocking TCP sockets, tuned for the node protocol. The caller owns each returned socket.
namespace larkspur::platform {

// Windows guarantees that a socket's handle has 32 significant bits.
using Socket = int;

// An IPv6 address, or an IPv4 address in its mapped form ::ffff:a.b.c.d.
using AddressBytes = std::array<unsigned char, 16>;

struct SocketAddress {
  AddressBytes address{};
  uint16_t port = 0;
};

AddressBytes make_v4_address(uint32_t address);
bool is_v4_address(const AddressBytes& address);
std::optional<AddressBytes> parse_address(const std::string& text);
std::string format_address(const AddressBytes& address);
// Blocks. Returns the addresses in the order in which they should be tried, or the resolver's
// message.
std::expected<std::vector<AddressBytes>, std::string> look_up_host(const std::string& host);

SystemResult<Socket> open_listening_socket(const SocketAddress& local);
// Starts to connect. The socket becomes writable when that has succeeded or failed. The port of
// `source` is 0, or that of another socket from this function.
SystemResult<Socket> open_dialling_socket(const SocketAddress& peer,
                                          const std::optional<SocketAddress>& source);
// Fails if `address` is not an address of this host.
SystemResult<> validate_source_address(const AddressBytes& address);
// Fails with operation_would_block if no connection is waiting.
SystemResult<Socket> accept_socket(Socket listener, SocketAddress& peer);
void close_socket(Socket socket);

// Both fail with operation_would_block if the socket is not ready. A result of 0 received bytes
// means that the peer has closed its side.
SystemResult<size_t> receive_bytes(Socket socket, std::span<char> buffer);
SystemResult<size_t> send_bytes(Socket socket, std::string_view bytes);
// As receive_bytes, but the bytes stay in the socket.
SystemResult<size_t> peek_bytes(Socket socket, std::span<char> buffer);
// As send_bytes, for a socket that is closed next. The bytes may share a packet with its end.
SystemResult<size_t> send_final_bytes(Socket socket, std::string_view bytes);

// Makes the kernel probe the peer whenever the connection has been idle for `idle_seconds`. So
// that it repeats a lost probe, unacknowledged bytes time out later too, until
// leave_keepalive_mode.
void enter_keepalive_mode(Socket socket, int idle_seconds);
void leave_keepalive_mode(Socket socket);

// Makes the socket readable only once `byte_count` bytes have arrived, or it has failed or ended. A
// system may report it earlier.
void set_receive_low_watermark(Socket socket, size_t byte_count);

// Enlarges the receive buffer where the system can do that without ending its automatic tuning.
// Returns the largest low watermark, up to `max_size`, that leaves the peer's window open.
// Resets the watermark to one byte.
size_t reserve_receive_buffer(Socket socket, size_t max_size);

SocketAddress get_local_address(Socket socket);
// Returns and clears the socket's pending error, such as that of a refused dial.
SystemResult<> take_socket_error(Socket socket);
// Returns whether a failed dial is reported as an exceptional condition instead of as writable.
bool is_failed_dial_exceptional();
// Returns whether the TCP handshake has finished and the peer has not closed its side. The kernel
// knows that even if neither process has run since the dial.
bool is_established(Socket socket);
// Returns whether the connection has failed or, where the system tells, the peer has closed its
// side.
bool has_peer_closed(Socket socket);
// Returns how many bytes that the socket took await the peer's acknowledgement.
size_t count_unacknowledged_bytes(Socket socket);
// Returns whether the peer's kernel has no room for a further segment.
bool is_peer_window_closed(Socket socket);
// Returns how many segments, SYNs included, were sent again. Returns 0 where the round trip alone
// can cause that, and on a system that runs no nodes.
uint32_t count_retransmissions(Socket socket);
// Returns how long a socket that was just accepted has waited in the kernel's queue, or 0 where the
// system does not tell.
uint32_t get_accept_delay_ms(Socket socket);

enum class Readiness { kReadable, kReadableOrWritable };

// Blocks. Returns false if the socket has neither become ready nor failed within `timeout_ms`.
bool wait_for_socket(Socket socket, Readiness readiness, int timeout_ms);

// Keeps the unsent bytes in one socket's kernel buffer to what fills the link. That bounds how long
// a heartbeat waits behind a payload.
class SendWindow {
 public:
  // Returns how many bytes the socket should be given now. After zero, wait until it is writable.
  // A kernel that hides its counters makes the result less exact, but never zero.
  // With `is_bulk` the result is larger on a slow path, which saves wake-ups.
  size_t measure_capacity(Socket socket, bool is_bulk = false);
  // Is called after the write. The socket then becomes writable only when few bytes are unsent.
  void lower_watermark(Socket socket);

 private:
  size_t applied_limit_ = 0;
  [[maybe_unused]] size_t low_watermark_ = 0;
};

}  // namespace larkspur::platform
