#include "common/transport/port_probe.hpp"

#include "common/core/bytes.hpp"
#include "common/core/condition.hpp"
#include "common/transport/socket.hpp"

namespace larkspur::transport {
namespace {

PortProbe classify_failure(std::error_code error) {
  if (is_unroutable(error)) return {PortState::kNoRoute};
  return {error == std::errc::connection_refused ? PortState::kRefused : PortState::kSilent};
}

}  // namespace

Task<PortProbe> probe_port(AsioLoop& loop, Endpoint endpoint,
                           std::optional<IpAddress> source_address, Duration timeout,
                           std::string request) {
  const TimePoint deadline = loop.get_time() + timeout;
  const auto descriptor = start_dial(endpoint, source_address);
  if (!descriptor) co_return classify_failure(descriptor.error());
  Condition is_ready(loop);
  const auto notify = [&] { is_ready.notify_all(); };
  WatchedSocket socket(loop, *descriptor, notify, notify);
  // An event is only a hint: Asio can deliver one of a closed socket to the next that is opened.
  do {
    socket.watch_writable();
    if (!co_await is_ready.wait_for(deadline - loop.get_time()))
      co_return PortProbe{is_established(*descriptor) ? PortState::kOpen : PortState::kSilent};
    if (const auto result = platform::take_socket_error(*descriptor); !result) {
      co_return classify_failure(result.error());
    }
  } while (!platform::wait_for_socket(*descriptor, platform::Readiness::kReadableOrWritable, 0));
  PortProbe probe{PortState::kOpen};
  if (request.empty() || !platform::send_bytes(*descriptor, request)) co_return probe;
  do {
    socket.watch_readable();
  } while (co_await is_ready.wait_for(deadline - loop.get_time()) &&
           !platform::wait_for_socket(*descriptor, platform::Readiness::kReadable, 0));
  probe.response.resize(4 * kKiB);
  probe.response.resize(platform::receive_bytes(*descriptor, probe.response).value_or(0));
  co_return probe;
}

}  // namespace larkspur::transport
