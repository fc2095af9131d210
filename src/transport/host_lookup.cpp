#include "transport/host_lookup.hpp"

#include "core/async.hpp"
#include "transport/socket.hpp"

namespace larkspur::transport {
namespace {

constexpr Duration kHostLookupTimeout = 10s;

}  // namespace

Task<Result<std::vector<Endpoint>>> resolve_host(EventLoop& loop, HostPort host_port) {
  if (const auto address = IpAddress::from_text(host_port.host)) {
    co_return std::vector<Endpoint>{{*address, host_port.port}};
  }
  auto lookup =
      run_offloaded(loop, WorkKind::kBlockingIo, [host_port] { return look_up_host(host_port); });
  auto endpoints = co_await run_with_timeout(loop, kHostLookupTimeout, std::move(lookup));
  if (endpoints || endpoints.error().code != ErrorCode::kTimeout) co_return endpoints;
  co_return make_error(ErrorCode::kConnectionFailed, "cannot resolve host '{}': {}", host_port.host,
                       endpoints.error().message);
}

}  // namespace larkspur::transport
