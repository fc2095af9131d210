#pragma once

#include <functional>
#include <map>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/task_scope.hpp"
#include "common/transport/proxy.hpp"
#include "common/transport/socket.hpp"

namespace larkspur::transport {

// Implements Transport::resolve_host with a stale-while-revalidate cache, because each lookup takes
// seconds while a name server is down. Lookups run on a worker thread, one at a time for a name.
class HostResolver {
 public:
  using Lookup = std::function<Result<std::vector<Endpoint>>(const HostPort&)>;

  // An older answer is still returned, while a lookup renews it.
  static constexpr Duration kRefreshAge = 30s;
  // An older answer is returned only after the lookup has failed.
  static constexpr Duration kMaxAge = 2min;

  // `proxy` may be null.
  HostResolver(EventLoop& loop, std::shared_ptr<Proxy> proxy, Lookup lookup = look_up_host)
      : loop_(loop),
        proxy_(std::move(proxy)),
        lookup_(std::move(lookup)),
        lookup_finished_(loop),
        lookups_(loop) {}

  Task<Result<std::vector<Endpoint>>> resolve_host(HostPort host_port);

 private:
  struct Entry {
    Result<std::vector<Endpoint>> answer;
    std::optional<TimePoint> lookup_time;
    bool is_lookup_running = false;
  };

  Task<> refresh_entry(HostPort host_port, Entry& entry);

  EventLoop& loop_;
  std::shared_ptr<Proxy> proxy_;
  Lookup lookup_;
  // Names come only from the network file and the options, so entries are never removed.
  std::map<HostPort, Entry> entries_;
  Condition lookup_finished_;
  TaskScope lookups_;
};

}  // namespace larkspur::transport
