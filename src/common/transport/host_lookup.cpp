#include "common/transport/host_lookup.hpp"

#include "common/core/async.hpp"

namespace larkspur::transport {
namespace {

constexpr Duration kHostLookupTimeout = 10s;

}  // namespace

Task<Result<std::vector<Endpoint>>> HostResolver::resolve_host(HostPort host_port) {
  std::optional<IpAddress> address = IpAddress::from_text(host_port.host);
  if (!address && proxy_) address = proxy_->assign_placeholder(host_port.host);
  if (address) co_return std::vector<Endpoint>{{*address, host_port.port}};

  Entry& entry = entries_[host_port];
  const Duration age =
      entry.lookup_time && entry.answer ? loop_.get_time() - *entry.lookup_time : Duration::max();
  if (age >= kRefreshAge && !std::exchange(entry.is_lookup_running, true)) {
    lookups_.spawn(refresh_entry(host_port, entry));
  }
  if (age >= kMaxAge) {
    co_await wait_until(loop_, lookup_finished_, kHostLookupTimeout,
                        [&] { return !entry.is_lookup_running; });
  }
  if (entry.lookup_time) co_return entry.answer;
  co_return make_error(ErrorCode::kConnectionFailed,
                       "cannot resolve host '{}': no name server answered within {} s",
                       host_port.host, kHostLookupTimeout / 1s);
}

Task<> HostResolver::refresh_entry(HostPort host_port, Entry& entry) {
  auto answer = co_await run_offloaded(loop_, WorkKind::kHostLookup,
                                       [lookup = lookup_, host_port] { return lookup(host_port); });
  if (answer && proxy_) {
    for (const Endpoint& endpoint : *answer)
      proxy_->record_resolution(host_port.host, endpoint.address);
  }
  // Peers prove their keys, so an outdated address is harmless and more useful than none.
  if (answer || !entry.lookup_time || !entry.answer) entry.answer = std::move(answer);
  entry.lookup_time = loop_.get_time();
  entry.is_lookup_running = false;
  lookup_finished_.notify_all();
}

}  // namespace larkspur::transport
