#include "common/platform/socket.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

#include "common/platform/process.hpp"
#include "common/platform/socket_options.hpp"
#include "native_socket.hpp"

namespace larkspur::platform {
namespace {

constexpr int kListenBacklog = 4096;
constexpr size_t kV4Offset = 12;
constexpr AddressBytes kV4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr uint64_t kUnsentMicroseconds = 20'000;
constexpr uint64_t kShortUnsentMicroseconds = 100'000;
constexpr uint64_t kShortUnsentLimit = 64 * 1024;
constexpr uint64_t kBulkUnsentMicroseconds = 400'000;
constexpr uint64_t kBulkUnsentLimit = 256 * 1024;
constexpr uint64_t kMinUnsentLimit = 16 * 1024;
constexpr uint64_t kMaxUnsentLimit = 512 * 1024;

union NativeAddress {
  sockaddr_in6 v6;
  sockaddr_in v4;
  sockaddr generic;

  // macOS rejects a size that differs from that of the address family.
  socklen_t get_size() const { return generic.sa_family == AF_INET ? sizeof(v4) : sizeof(v6); }
};

int get_family(const AddressBytes& address) { return is_v4_address(address) ? AF_INET : AF_INET6; }

NativeAddress to_native_address(const SocketAddress& source) {
  NativeAddress native{};
  if (is_v4_address(source.address)) {
    native.v4 = {.sin_family = AF_INET, .sin_port = htons(source.port)};
    std::memcpy(&native.v4.sin_addr, &source.address[kV4Offset], sizeof(in_addr));
  } else {
    native.v6 = {.sin6_family = AF_INET6,
                 .sin6_port = htons(source.port),
                 .sin6_addr = std::bit_cast<in6_addr>(source.address)};
  }
  return native;
}

SocketAddress from_native_address(const NativeAddress& native) {
  if (native.generic.sa_family == AF_INET) {
    return {make_v4_address(ntohl(native.v4.sin_addr.s_addr)), ntohs(native.v4.sin_port)};
  }
  return {std::bit_cast<AddressBytes>(native.v6.sin6_addr), ntohs(native.v6.sin6_port)};
}

SystemResult<> check_status(int status) {
  if (status < 0) return std::unexpected(get_last_socket_error());
  return {};
}

SystemResult<size_t> check_count(int64_t count) {
  if (count < 0) return std::unexpected(get_last_socket_error());
  return count;
}

SystemResult<> bind_socket(Socket socket, const SocketAddress& local) {
  const NativeAddress native = to_native_address(local);
  return check_status(bind(socket, &native.generic, native.get_size()));
}

// Closes the new socket if `set_up(socket)` fails.
template <typename SetUp>
SystemResult<Socket> open_socket(const AddressBytes& address, SetUp set_up) {
  const Socket socket = create_socket(get_family(address));
  if (socket < 0) return std::unexpected(get_last_socket_error());
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  const SystemResult<> result = set_up(socket);
  if (result) return socket;
  close_socket(socket);
  return std::unexpected(result.error());
}

}  // namespace

AddressBytes make_v4_address(uint32_t address) {
  AddressBytes bytes = kV4Prefix;
  const uint32_t big_endian = htonl(address);
  std::memcpy(&bytes[kV4Offset], &big_endian, sizeof(big_endian));
  return bytes;
}

bool is_v4_address(const AddressBytes& address) {
  return std::equal(address.begin(), address.begin() + kV4Offset, kV4Prefix.begin());
}

std::optional<AddressBytes> parse_address(const std::string& text) {
  AddressBytes address = kV4Prefix;
  if (!text.contains('\0') && (inet_pton(AF_INET, text.c_str(), &address[kV4Offset]) == 1 ||
                               inet_pton(AF_INET6, text.c_str(), address.data()) == 1)) {
    return address;
  }
  return std::nullopt;
}

std::string format_address(const AddressBytes& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(get_family(address), &address[is_v4_address(address) ? kV4Offset : 0], text.data(),
            text.size());
  return text.data();
}

std::expected<std::vector<AddressBytes>, std::string> look_up_host(const std::string& host) {
  prepare_process();
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, &first)) {
    return std::unexpected(describe_lookup_error(status));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  std::vector<AddressBytes> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    NativeAddress native{};
    std::memcpy(&native, entry->ai_addr, entry->ai_addrlen);
    addresses.push_back(from_native_address(native).address);
  }
  return addresses;
}

// Accepted sockets inherit the options of their listener.
SystemResult<Socket> open_listening_socket(const SocketAddress& local) {
  return open_socket(local.address, [&](Socket socket) {
    configure_listening_socket(socket);
    if (!is_v4_address(local.address)) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    SystemResult<> result = bind_socket(socket, local);
    if (result) result = check_status(listen(socket, kListenBacklog));
    delay_acknowledgements(socket);
    return result;
  });
}

SystemResult<Socket> open_dialling_socket(const SocketAddress& peer,
                                          const std::optional<SocketAddress>& source) {
  return open_socket(peer.address, [&](Socket socket) {
    configure_dialling_socket(socket, peer);
    delay_acknowledgements(socket);
    // A close resets the connection: one packet instead of three, and no TIME_WAIT state. A dialler
    // closes only when its calls have ended or failed, so the discarded bytes have no use.
    const linger option{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket, SOL_SOCKET, SO_LINGER, reinterpret_cast<const char*>(&option),
               sizeof(option));
    if (source && source->port != 0) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    const SystemResult<> bound = source ? bind_socket(socket, *source) : SystemResult<>();
    return bound ? connect_socket(socket, peer) : bound;
  });
}

SystemResult<> connect_socket(Socket socket, const SocketAddress& peer) {
  const NativeAddress native = to_native_address(peer);
  const SystemResult<> result = check_status(connect(socket, &native.generic, native.get_size()));
  return !result && result.error() == kDialInProgress ? SystemResult<>() : result;
}

SystemResult<> validate_source_address(const AddressBytes& address) {
  const auto socket =
      open_socket(address, [&](Socket opened) { return bind_socket(opened, {address, 0}); });
  if (!socket) return std::unexpected(socket.error());
  close_socket(*socket);
  return {};
}

SystemResult<Socket> accept_socket(Socket listener, SocketAddress& peer) {
  NativeAddress native{};
  const Socket socket = accept_non_blocking(listener, &native, sizeof(native));
  if (socket < 0) return std::unexpected(get_last_socket_error());
  peer = from_native_address(native);
  return socket;
}

SystemResult<size_t> receive_bytes(Socket socket, std::span<char> buffer) {
  return check_count(recv(socket, buffer.data(), buffer.size(), 0));
}

SystemResult<size_t> send_bytes(Socket socket, std::string_view bytes) {
  return check_count(send(socket, bytes.data(), bytes.size(), kSendFlags));
}

SystemResult<size_t> peek_bytes(Socket socket, std::span<char> buffer) {
  return check_count(recv(socket, buffer.data(), buffer.size(), MSG_PEEK));
}

SystemResult<size_t> send_final_bytes(Socket socket, std::string_view bytes) {
  return check_count(send(socket, bytes.data(), bytes.size(), kSendFlags | kCorkFlag));
}

void enter_keepalive_mode(Socket socket, int idle_seconds) {
  allow_lost_keepalives(socket, idle_seconds);
  set_option(socket, IPPROTO_TCP, kKeepaliveIdleOption, idle_seconds);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

SocketAddress get_local_address(Socket socket) {
  NativeAddress native{};
  socklen_t size = sizeof(native);
  getsockname(socket, &native.generic, &size);
  return from_native_address(native);
}

SystemResult<> take_socket_error(Socket socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket, SOL_SOCKET, SO_ERROR, reinterpret_cast<char*>(&error_number), &size);
  if (error_number != 0) return std::unexpected(convert_socket_error(error_number));
  return {};
}

bool is_established(Socket socket) {
  return poll_socket(socket, POLLOUT | kPeerClosedEvent, 0) == POLLOUT;
}

bool has_peer_closed(Socket socket) {
  return (poll_socket(socket, POLLOUT | kPeerClosedEvent, 0) & ~POLLOUT) != 0;
}

bool wait_for_socket(Socket socket, Readiness readiness, int timeout_ms) {
  return poll_socket(socket, readiness == Readiness::kReadable ? POLLIN : POLLIN | POLLOUT,
                     timeout_ms) != 0;
}

void set_option(Socket socket, int level, int name, int value) {
  setsockopt(socket, level, name, reinterpret_cast<const char*>(&value), sizeof(value));
}

void set_receive_low_watermark(Socket socket, size_t byte_count) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(byte_count));
}

size_t reserve_receive_buffer(Socket socket, size_t max_size) {
  // Linux grows the buffer to fit a watermark. Half of the buffer is its overhead.
  set_receive_low_watermark(socket, 4 * max_size);
  set_receive_low_watermark(socket, 1);
  int buffer_size = 0;
  socklen_t size = sizeof(buffer_size);
  getsockopt(socket, SOL_SOCKET, SO_RCVBUF, reinterpret_cast<char*>(&buffer_size), &size);
  return std::min<size_t>(buffer_size / 4, max_size);
}

size_t compute_unsent_watermark(uint64_t window_size, uint64_t round_trip_us) {
  const uint64_t size = window_size * kUnsentMicroseconds / std::max<uint64_t>(round_trip_us, 1);
  return std::bit_floor(std::clamp(size, kMinUnsentLimit, kMaxUnsentLimit));
}

size_t compute_unsent_limit(bool is_bulk, uint64_t window_size, uint64_t round_trip_us,
                            uint64_t acknowledged_size) {
  const uint64_t size = window_size *
                        (is_bulk ? kBulkUnsentMicroseconds : kShortUnsentMicroseconds) /
                        std::max<uint64_t>(round_trip_us, 1);
  const uint64_t max_size = is_bulk
                                ? std::clamp(acknowledged_size, kShortUnsentLimit, kBulkUnsentLimit)
                                : std::min(acknowledged_size, kShortUnsentLimit);
  return std::max<uint64_t>(compute_unsent_watermark(window_size, round_trip_us),
                            std::min(size, max_size));
}

}  // namespace larkspur::platform
