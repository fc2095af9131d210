#include "transport/socket.hpp"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <memory>
#include <span>
#include <system_error>
#include <utility>

#include "core/bytes.hpp"

namespace larkspur::transport {
namespace {

constexpr int kListenBacklog = 4096;
// Bounds the work of one accept_socket call.
constexpr int kMaxSkippedConnectionCount = 64;
// The kernel closes a connection whose sent bytes stay unacknowledged for this long.
constexpr int kAcknowledgementTimeoutMs = 30'000;
constexpr uint64_t kUnsentMicroseconds = 20'000;
constexpr uint64_t kMinUnsentLimit = 16 * kKiB;
constexpr uint64_t kMaxUnsentLimit = 512 * kKiB;

union SocketAddress {
  sockaddr_in6 v6;
  sockaddr_in v4;
  sockaddr generic;
};

SocketAddress to_socket_address(const Endpoint& endpoint) {
  SocketAddress address{};
  if (endpoint.address.is_v4()) {
    address.v4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&address.v4.sin_addr, std::span(endpoint.address.bytes).last<4>().data(), 4);
  } else {
    address.v6 = {.sin6_family = AF_INET6,
                  .sin6_port = htons(endpoint.port),
                  .sin6_addr = std::bit_cast<in6_addr>(endpoint.address.bytes)};
  }
  return address;
}

Endpoint to_endpoint(const SocketAddress& address) {
  if (address.generic.sa_family == AF_INET) {
    return {IpAddress::from_v4(ntohl(address.v4.sin_addr.s_addr)), ntohs(address.v4.sin_port)};
  }
  return {std::bit_cast<IpAddress>(address.v6.sin6_addr), ntohs(address.v6.sin6_port)};
}

// An option only tunes the socket, so a kernel that refuses one is not an error.
void set_option(int descriptor, int level, int name, int value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

// Returns -1 and sets errno on failure. Accepted sockets inherit the options of their listener.
int open_socket(const IpAddress& address) {
  const int descriptor =
      socket(address.is_v4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return -1;
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, kAcknowledgementTimeoutMs);
  // BBR keeps its rate on lossy links. A kernel that does not permit it keeps its default.
  constexpr std::string_view kAlgorithm = "bbr";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  return descriptor;
}

// Each flight of a handshake or a call is answered at once, and the answer carries the
// acknowledgement. The kernel returns to immediate ones when a transfer or a pause needs them.
void delay_acknowledgements(int descriptor) {
  set_option(descriptor, IPPROTO_TCP, TCP_QUICKACK, 0);
}

// One packet instead of three, and no TIME_WAIT state. A dialler closes only when its calls have
// ended or failed, so the unsent bytes that this discards have no use.
void reset_on_close(int descriptor) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

bool bind_socket(int descriptor, const Endpoint& endpoint) {
  const SocketAddress address = to_socket_address(endpoint);
  return bind(descriptor, &address.generic, sizeof(address)) == 0;
}

bool bind_source_address(int descriptor, const IpAddress& address) {
  // Lets connect() choose the port, so that one port serves many destinations.
  set_option(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  return bind_socket(descriptor, {address, 0});
}

// Returns the errno from before the close.
int close_failed_socket(int descriptor) {
  const int error_number = errno;
  if (descriptor >= 0) close(descriptor);
  return error_number;
}

}  // namespace

Result<int> open_listening_socket(const Endpoint& endpoint) {
  const int descriptor = open_socket(endpoint.address);
  if (descriptor >= 0) {
    set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
    if (!endpoint.address.is_v4()) set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (bind_socket(descriptor, endpoint) && listen(descriptor, kListenBacklog) == 0) {
      delay_acknowledgements(descriptor);
      return descriptor;
    }
  }
  const int error_number = close_failed_socket(descriptor);
  return make_system_error(error_number, "cannot listen on " + endpoint.to_text());
}

Endpoint get_local_endpoint(int descriptor) {
  SocketAddress address{};
  socklen_t size = sizeof(address);
  getsockname(descriptor, &address.generic, &size);
  return to_endpoint(address);
}

Result<std::optional<AcceptedSocket>> accept_socket(int listening_descriptor) {
  for (int count = 0; count < kMaxSkippedConnectionCount; ++count) {
    SocketAddress address{};
    socklen_t size = sizeof(address);
    const int descriptor =
        accept4(listening_descriptor, &address.generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (descriptor < 0) {
      if (errno == EAGAIN || errno == ECONNABORTED) break;
      return make_system_error(errno, "cannot accept a connection");
    }
    if (is_established(descriptor)) return AcceptedSocket{descriptor, to_endpoint(address)};
    close(descriptor);
  }
  return std::nullopt;
}

Result<int> open_dialling_socket(const Endpoint& endpoint,
                                 std::optional<IpAddress> source_address) {
  const int descriptor = open_socket(endpoint.address);
  const bool has_source = source_address && source_address->is_v4() == endpoint.address.is_v4();
  if (descriptor >= 0 && (!has_source || bind_source_address(descriptor, *source_address))) {
    const SocketAddress address = to_socket_address(endpoint);
    delay_acknowledgements(descriptor);
    reset_on_close(descriptor);
    if (connect(descriptor, &address.generic, sizeof(address)) == 0 || errno == EINPROGRESS) {
      return descriptor;
    }
  }
  return make_socket_error(close_failed_socket(descriptor));
}

bool is_established(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLOUT | POLLRDHUP};
  return poll(&request, 1, 0) == 1 && request.revents == POLLOUT;
}

size_t count_unacknowledged_bytes(int descriptor) {
  int byte_count = 0;
  ioctl(descriptor, SIOCOUTQ, &byte_count);
  return byte_count;
}

Result<> take_socket_error(int descriptor) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) return make_socket_error(error_number);
  return {};
}

Result<> validate_source_address(const IpAddress& address) {
  const int descriptor = open_socket(address);
  if (descriptor >= 0 && bind_source_address(descriptor, address)) {
    close(descriptor);
    return {};
  }
  const int error_number = close_failed_socket(descriptor);
  return make_system_error(error_number, "cannot dial from " + address.to_text());
}

std::unexpected<Error> make_socket_error(int error_number) {
  const std::string text = std::generic_category().message(error_number);
  switch (error_number) {
    case ECONNREFUSED:
      return make_error(ErrorCode::kConnectionFailed, "connection refused");
    case ETIMEDOUT:
      return make_error(ErrorCode::kTimeout, "connection timed out");
    case ENETUNREACH:
    case EHOSTUNREACH:
    case EADDRNOTAVAIL:
    case EAFNOSUPPORT:
      return make_error(ErrorCode::kConnectionFailed, "address is unroutable ({})", text);
    case EMFILE:
    case ENFILE:
    case ENOBUFS:
    case ENOMEM:
      return make_error(ErrorCode::kBusy, "local socket resources are exhausted ({})", text);
    default:
      return make_error(ErrorCode::kConnectionFailed, "connection failed ({})", text);
  }
}

size_t SendWindow::measure_capacity(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  size = sizeof(memory);
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);

  const uint64_t window_size = uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss;
  const uint64_t unsent_limit =
      std::bit_floor(std::clamp(window_size * kUnsentMicroseconds / std::max(info.tcpi_rtt, 1U),
                                kMinUnsentLimit, kMaxUnsentLimit));
  if (std::exchange(unsent_limit_, unsent_limit) != unsent_limit) {
    set_option(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(unsent_limit));
  }
  // What the kernel would not take would have to be buffered in this process.
  const int64_t free_size = int64_t{memory[SK_MEMINFO_SNDBUF]} - memory[SK_MEMINFO_WMEM_QUEUED];
  const int64_t missing_size = static_cast<int64_t>(unsent_limit) - info.tcpi_notsent_bytes;
  return std::max<int64_t>(0, std::min(free_size * 7 / 8, missing_size));
}

Result<std::vector<Endpoint>> look_up_host(const HostPort& host_port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int status = getaddrinfo(host_port.host.c_str(), nullptr, &hints, &first)) {
    return make_error(ErrorCode::kConnectionFailed, "cannot resolve host '{}': {}", host_port.host,
                      gai_strerror(status));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  std::vector<Endpoint> endpoints;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    SocketAddress address{};
    std::memcpy(&address, entry->ai_addr, entry->ai_addrlen);
    endpoints.push_back({to_endpoint(address).address, host_port.port});
  }
  return endpoints;
}

void prepare_process() {
  std::signal(SIGPIPE, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace larkspur::transport
